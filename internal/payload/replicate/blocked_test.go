package replicate_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/link"
)

// In these tests there are 6 nodes in 3 zones. Nodes 1 to 3 vote, own the even shards and stay healthy.
// Nodes 4 to 6 own the odd shards, and two of them fail.

// slowDisk makes each of a node's syncs take so much longer.
func (l *lab) slowDisk(node int, by time.Duration) *cluster.Active {
	a, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.Slow, Target: fmt.Sprint(node), By: by})
	l.must(err)
	return a
}

// keepCatchingUp leaves node 5 unable to catch up, since the only other copy of an upload is on node 4, which is dead.
func (l *lab) keepCatchingUp() {
	l.newFrame() // the next is for an odd shard
	full := l.begin(cluster.FullDisk, 6)
	l.awaitStatus(1, 0)
	l.awaitReceipt(1, l.newFrame())
	l.begin(cluster.Kill, 4)
	l.must(l.begin(cluster.Wipe, 5).End())
	l.must(full.End())
	l.awaitStatus(0, 2)
}

func TestAnUploadThatCannotBeStoredDelaysNoOtherShard(t *testing.T) {
	t.Parallel()
	for name, secondFailure := range map[string]func(*lab){
		"catching up": (*lab).keepCatchingUp,
		"stalled":     func(l *lab) { l.slowDisk(5, time.Hour) },
		"dead":        func(l *lab) { l.begin(cluster.Kill, 5) },
		"full": func(l *lab) {
			l.begin(cluster.FullDisk, 5)
			l.awaitStatus(1, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLabInZones(t, 6, 3)
			secondFailure(l)
			l.begin(cluster.Kill, 4)
			// Each request has more frames than a node reads ahead of its answers, and they alternate between
			// the two kinds of shard. A node that waited for the blocked ones would take 8 s for every 512.
			for range 3 {
				frames := make([]wire.Frame, 1100)
				for i := range frames {
					frames[i] = l.newFrame()
				}
				l.eventually("receipts for the even shards", func() error { return l.sendBesideBlocked(frames) })
			}
		})
	}
}

// sendBesideBlocked returns an error if a busy machine made the healthy owners seem blocked too.
func (l *lab) sendBesideBlocked(frames []wire.Frame) error {
	began := time.Now()
	answers, err := l.send(1, frames...)
	l.t.Logf("%d answers after %v", len(answers), time.Since(began))
	for _, a := range answers {
		switch refusal := a.Refusal; {
		case refusal != nil && (refusal.Final || refusal.Reason == wire.Unavailable):
			l.t.Fatalf("shard %d, after %v: %v", a.Shard, time.Since(began), refusal)
		case a.Shard%2 == 0 && refusal != nil:
			err = refusal
		case a.Shard%2 == 1 && refusal == nil:
			l.t.Fatalf("shard %d has a receipt, with only one of its owners able to store it", a.Shard)
		}
	}
	return err
}

// Refusing early must not take away what waiting gave: a receipt from owners that are very slow.
func TestAnUploadWhoseOwnerIsVerySlowCountsOnARetry(t *testing.T) {
	l := startLabInZones(t, 6, 3)
	l.begin(cluster.Kill, 4)
	slow := l.slowDisk(5, 1500*time.Millisecond)
	l.newFrame()
	odd := l.newFrame()
	l.awaitReceipt(1, odd)
	l.eventually("a read", func() error { return l.read(1, odd.Shard) })

	l.must(slow.End())
	l.eventually("receipts at the first try again", func() error { return errors.Join(l.upload(1), l.upload(1)) })
}

// Refusing uploads on crowded links would have the sites send them again, and crowd the links further.
func TestOwnersBehindCrowdedLinksAreWaitedFor(t *testing.T) {
	l := startLabWith(t, cluster.Options{Nodes: 6, Zones: 3, Link: link.Spec{Kbit: 2000}})
	// Each request takes a link for a tenth of a second, and they come five times as fast, so the last waits for seconds.
	var requests sync.WaitGroup
	var refused atomic.Int64
	for range 30 {
		var frames []wire.Frame
		for range 16 {
			frames = append(frames, l.newFrame())
		}
		requests.Go(func() {
			answers, _ := l.send(1, frames...)
			for _, a := range answers {
				if a.Refusal != nil && a.Refusal.Numbers["shard"] != 0 {
					refused.Add(1)
				}
			}
		})
		time.Sleep(20 * time.Millisecond)
	}
	requests.Wait()
	if refused.Load() > 0 {
		t.Errorf("%d uploads were refused as blocked", refused.Load())
	}
}
