package torture

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/test/lab/bench"
	"github.com/lanternway/logitx/test/lab/virtual"
	"github.com/lanternway/logitx/test/lab/workload"
)

// The links have no limit, but probes and receipts are late, because every node keeps losing its processors.
// The readers fetch ten times as many bytes as the sites send, so any limit on reads would leave them far behind.
func TestVirtualReadsDoNotGiveWayToNeighboursThatTakeTheProcessors(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		w := briefly(8 * time.Second).Workload
		w.Cluster.Link = workload.Link{RTT: 10 * time.Millisecond}
		w.Exchange.ItemsPerShard = 500
		anyShard := workload.Pick{Order: workload.Uniform}
		w.Sites = []workload.Sites{{Name: "steady", Count: 10, Rate: 3, Pick: anyShard}}
		w.Readers = []workload.Readers{{Name: "students", Count: 3, Rate: 50, Pick: anyShard}}
		w.Events = []workload.Event{
			{For: w.Duration, Do: workload.Steal, Target: workload.All, Percent: 60},
			{For: w.Duration, Do: workload.Slow, Target: workload.All, By: 20 * time.Millisecond},
		}
		r, err := bench.Run(t.Context(), w, bench.Options{Scale: 1})
		if err != nil {
			t.Fatal(err)
		}
		var o Outcome
		o.takeVerdict(r)
		o.limitGap(gapLimit)
		judgeOutcome(t, o, noSymptom)
		t.Logf("the slowest hundredth of the reads took %.0f ms", r.ReadP99Ms)
		if !(r.ReadP99Ms <= 1500) {
			t.Error("reads waited beside idle links")
		}
	})
}
