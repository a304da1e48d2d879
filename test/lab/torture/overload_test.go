package torture

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternway/logitx/test/knownbug"
	"github.com/lanternway/logitx/test/lab/bench"
	"github.com/lanternway/logitx/test/lab/load"
	"github.com/lanternway/logitx/test/lab/virtual"
	"github.com/lanternway/logitx/test/lab/workload"
)

// These tests hold the waits in overload to their limits. Their modelled disks are so slow that they set the pace, and processors would
// be nearly idle. So virtual time shows all that matters.

// runOverloaded plays eight seconds of a workload. However long the waits, no promise of safety may break, and receipts must go on.
func runOverloaded(t *testing.T, file string, scale float64, change func(*workload.Workload)) *bench.Result {
	const leastPerS = 400 // about half of what the slowest of these disks takes
	w, err := workload.Load(filepath.Join("..", "..", "..", "workloads", file))
	if err != nil {
		t.Fatal(err)
	}
	w.Duration, w.Drain = 8*time.Second, 4*time.Second
	change(w)
	r, err := bench.Run(t.Context(), w, bench.Options{Scale: scale})
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range r.Violations {
		t.Error(v)
	}
	if float64(r.Counted) < leastPerS*w.Duration.Seconds() {
		t.Errorf("only %d uploads were counted", r.Counted)
	}
	t.Logf("%d uploads were counted, and the longest gap was %.2f s", r.Counted, r.LongestGapS)
	return r
}

// floodSlowDisks keeps only the flood and the light sites of overload.toml.
func floodSlowDisks(w *workload.Workload) {
	w.Cluster.DiskMBPerS = 5
	w.Exchange.Prefill = 0
	w.Sites = w.Sites[:2]
	w.Sites[1].Rate *= 10 // which the scale of 0.05 takes back to one upload in four seconds
	w.Readers = nil
}

var killOfTheLeader = []workload.Event{{At: 3 * time.Second, For: 3 * time.Second, Do: workload.Kill, Target: workload.Leader}}

func TestVirtualOverloadHoldsUpNoLightSite(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := runOverloaded(t, "overload.toml", 0.05, floodSlowDisks)
		limitWait(t, "the p99 of light sites", r.Groups["light"].P99Ms/1000, load.Target)
	})
}

func TestVirtualOverloadAndAKillHoldUpNoSite(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		r := runOverloaded(t, "overload.toml", 0.05, func(w *workload.Workload) {
			floodSlowDisks(w)
			w.Events = killOfTheLeader
		})
		limitWait(t, "the longest wait for a receipt", r.LongestGapS, gapLimit)
	})
}

func TestVirtualOverloadOfAStoreLargerThanMemoryAndAKillHoldUpNoReader(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	if knownbug.Expect(t, "L-32", asKnown) {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		r := runOverloaded(t, "small-full.toml", 0.2, func(w *workload.Workload) {
			w.Cluster.DiskMBPerS, w.Cluster.DiskOperationsPerS = 26, 600
			w.Exchange.Shards, w.Cluster.CacheMB = 8, 10
			w.Exchange.ValidationItems = 0
			w.Readers = w.Readers[:1]
			w.Readers[0].Rate = 25
			w.Events = killOfTheLeader
		})
		t.Logf("the rate of reads was %.1f a second", r.ReadsPerS)
		if r.ReadP99Ms > bench.Figure(load.Target.Milliseconds()) {
			t.Errorf("%s: readers waited for a p99 of %.0f ms", asKnown, r.ReadP99Ms)
		}
		// Over a hundredth of the reads get no answer before the end, so their p99 can have no ceiling. These stand in for one.
		const leastReadsPerS, longestGapS = 2, 9
		if r.ReadsPerS < leastReadsPerS || r.LongestGapS > longestGapS {
			t.Errorf("there are fewer than %d reads a second, or a site has waited over %d s", leastReadsPerS, longestGapS)
		}
	})
}
