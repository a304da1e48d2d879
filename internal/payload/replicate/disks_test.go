package replicate_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

func TestAFlippedBitIsRepairedAndNeverServed(t *testing.T) {
	l := startLab(t, 3)
	l.uploadSome(1, 10)
	for node := 1; node <= 3; node++ {
		l.awaitCopies(node)
	}
	for shard := range l.receipted {
		l.corrupt(2, shard)
	}
	l.readAll(2)
	l.awaitCopies(2)

	// The repaired copies are now the only intact ones.
	for shard := range l.receipted {
		l.corrupt(1, shard)
		l.corrupt(3, shard)
	}
	l.readAll(1)
	l.readAll(3)
}

func TestAPayloadDamagedEverywhereIsNotServedAndStopsNothingElse(t *testing.T) {
	l := startLab(t, 3)
	l.uploadSome(1, 1)
	lost := l.shards - 1
	for node := 1; node <= 3; node++ {
		l.awaitCopies(node)
	}
	for node := 1; node <= 3; node++ {
		l.corrupt(node, lost)
	}
	for node := 1; node <= 3; node++ {
		t.Log(l.read(node, lost)) // a refusal or errEmpty, unless an intact copy was still on its way
	}
	delete(l.receipted, lost)
	l.uploadSome(1, 3)
	l.must(l.begin(cluster.Wipe, 2).End())
	l.must(l.WaitHealthy(l.ctx))
	l.readAll(2)
}

// With one node there is no peer to hide a loss.
func TestATornTailLosesNoReceipt(t *testing.T) {
	l := startLab(t, 1)
	for range 3 {
		l.uploadSome(1, 1)
		var receipts atomic.Int64
		var sites sync.WaitGroup
		for range 8 {
			sites.Go(func() {
				for l.upload(1) == nil {
					receipts.Add(1)
				}
			})
		}
		enough := make(chan struct{})
		go func() { sites.Wait(); close(enough) }()
		l.eventually("uploads in flight", func() error {
			select {
			case <-enough:
			default:
				if receipts.Load() < 20 {
					return errors.New("too few")
				}
			}
			return nil
		})
		cut := l.begin(cluster.PowerCut, 1)
		<-enough
		// Whatever the cut happened to tear, every file now ends in the first half of a record.
		l.eachSegment(1, func(f *os.File, data []byte) {
			_, err := f.WriteAt(data[:min(len(data), shape.Values()/2)], int64(len(data)))
			l.must(err)
		})
		l.must(cut.End())
	}
	l.uploadSome(1, 1)
	l.readAll(1)
}

func TestAFailedSyncStopsTheNode(t *testing.T) {
	l := startLab(t, 3)
	l.uploadSome(2, 3)
	failing := l.begin(cluster.FailSync, 2)
	l.eventually("the node to stop", func() error {
		if l.uploadSome(1, 1); l.Running(2) {
			return errors.New("it runs")
		}
		return nil
	})
	l.uploadSome(3, 3)
	l.must(failing.End())
	l.must(l.WaitHealthy(l.ctx))
	l.awaitCopies(2)
	l.readAll(2)
}

func TestNearlyFullDisksRefuseUploadsServeReadsAndRecover(t *testing.T) {
	l := startLab(t, 3)
	fill := func(node int) *cluster.Active {
		full := l.begin(cluster.FullDisk, node)
		l.eventually("status to say so", func() error {
			status, err := l.admin.StatusAt(l.ctx, node-1)
			if !slices.ContainsFunc(status.Nodes, func(n wire.NodeStatus) bool { return n.Name == status.Node && n.DiskFull }) {
				return fmt.Errorf("%+v, %w", status, err)
			}
			return nil
		})
		return full
	}
	first := fill(1)
	l.uploadSome(1, 5)
	second := fill(2)
	for node := 1; node <= 3; node++ {
		l.eventually("a refusal", func() error {
			err := l.upload(node)
			if refusal, ok := errors.AsType[*wire.Refusal](err); err == nil || ok && refusal.Final {
				t.Fatalf("node %d, with a majority of disks full: %v", node, err)
			} else if ok && refusal.Reason == wire.DiskFull {
				return nil
			}
			return err
		})
		l.readAll(node)
	}
	l.must(second.End())
	l.uploadSome(2, 1)
	l.must(first.End())
	l.awaitCopies(1)
}

// This is the second half of the limit L-11.
func TestStatusDoesNotKnowOfDamageThatNothingHasRead(t *testing.T) {
	l := startLab(t, 3)
	l.uploadSome(1, 1)
	for node := 1; node <= 3; node++ {
		l.awaitCopies(node)
	}
	l.corrupt(2, l.shards-1)
	l.corrupt(3, l.shards-1)
	l.eventually("status to say that any disk may be lost, although only node1's has the payload", func() error {
		status, err := l.admin.Status(l.ctx)
		if err != nil || !status.Healthy || status.Tolerates.DiskLosses != 1 {
			return fmt.Errorf("%+v, %w", status, err)
		}
		return nil
	})
	for node := 2; node <= 3; node++ {
		l.eachSegment(node, func(_ *os.File, data []byte) {
			if bytes.Contains(data, l.receipted[l.shards-1]) {
				t.Errorf("node %d has repaired its copy before any read", node)
			}
		})
	}
	for node := 2; node <= 3; node++ {
		l.readAll(node)
		l.awaitCopies(node)
	}
}
