package replicate_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// awaitWords waits until the status has all of these.
func (l *lab) awaitWords(words ...string) (summary string) {
	l.eventually("the status", func() error {
		status, err := l.admin.Status(l.ctx)
		summary = strings.Join(status.Summary, "\n")
		for _, word := range words {
			if err == nil && !strings.Contains(summary, word) {
				err = fmt.Errorf("%q is not in %q", word, summary)
			}
		}
		return err
	})
	return summary
}

func TestNothingAgesWhileSomethingElseFillsTheDisks(t *testing.T) {
	settings := quickGenerations()
	settings.ParticipationPercent = new(uint32(100))
	l := startLabFor(t, cluster.Options{Nodes: 3, AllFaults: true}, settings)
	l.enrolAbsent("absent")
	l.uploadSome(1, 8)
	l.fillDisks(l.DiskBudget().RepairFloor)
	l.awaitStatus(3, 0)

	// This is long enough for every shard to go stale and be emptied.
	for end := time.Now().Add(30 * time.Duration(settings.GenerationPeriod)); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if l.upload(1) == nil {
			t.Fatal("a full disk took an upload")
		}
	}
	if generation := l.generation(); generation != 2 {
		t.Errorf("the generation is %d, though no expiry could have made room", generation)
	}
	l.readAll(1)
	l.awaitWords("Waiting will not help")
}

func TestStatusNamesTheUnreadableFileThatHasTheLastCopyOfAnUpload(t *testing.T) {
	l := startLabWith(t, cluster.Options{Nodes: 3, AllFaults: true, ScrubEvery: quickScrub, SegmentBytes: 1})
	frame := l.newFrame()
	id := l.receiptOf(1, frame)
	for node := 1; node <= 3; node++ {
		l.awaitCopies(node)
	}
	var file string
	l.eachSegment(1, func(f *os.File, data []byte) {
		if bytes.Contains(data, frame.Content) {
			file = f.Name()
		}
	})
	stopped, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.Kill, Target: cluster.Several(2, 3), Reboot: true})
	l.must(err)
	l.corrupt(2, id.Shard)
	l.corrupt(3, id.Shard)
	failing, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.FailRead, Target: "1", In: server.PayloadDir, Percent: 100})
	l.must(err)
	l.must(l.WaitNode(l.ctx, 1, func(n wire.NodeStatus) bool { return n.UnreadablePayloads > 0 }))
	l.must(stopped.End())
	t.Log(l.awaitWords("node2 lacks it", "node3 lacks it", "node1 cannot read", filepath.Base(file), "ddrescue"))

	// That tool leaves a file that can be read, and has other bytes where the bad sector was.
	rescue := l.begin(cluster.Kill, 1)
	l.corrupt(1, id.Shard)
	l.must(errors.Join(failing.End(), rescue.End()))
	l.awaitLoss(2, id)
	l.uploadSome(2, 1)
}
