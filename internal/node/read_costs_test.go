package node_test

import (
	"flag"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

var readsOfEachKind = flag.Int("reads", 3, "how often TestEachKindOfReadKeepsToItsPermits makes each read; with -v it prints their costs")

// countedPermits checks that one read keeps to the terms of node.Permit.
type countedPermits struct {
	t           *testing.T
	taken, held int
}

func (p *countedPermits) take(again bool) (func(), error) {
	if p.held != 0 || again != (p.taken > 0) {
		p.t.Errorf("a read that has had %d permits, and holds %d, asks for one with again = %v", p.taken, p.held, again)
	}
	p.taken++
	p.held++
	return func() { p.held-- }, nil
}

func TestEachKindOfReadKeepsToItsPermits(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills three shards")
	}
	const sites = 300
	shape := wire.Shape{Classes: 14, Items: 500} // 74 payloads make a batch, so the whole list makes five
	labels := node.Query{Labels: wire.ExactLabels}
	type kind struct {
		name string
		// changed is the number of sites that upload before each read.
		changed int
		query   node.Query
		// byNumber asks for the version that was the newest before those uploads.
		byNumber bool
		// permits is 0 where it depends on how long the disk takes.
		permits int
	}
	for _, group := range []struct {
		lists node.ListThresholds
		kinds []kind
	}{
		{node.ListThresholds{}, []kind{
			{name: "cached labels", query: labels, permits: 1},
			{name: "a list alone", changed: 1, query: node.Query{List: true}, permits: 1},
			{name: "labels from nothing", changed: sites, query: labels, permits: 5},
			{name: "an earlier version", changed: 1, query: labels, byNumber: true},
		}},
		{node.ListThresholds{Followed: sites}, []kind{
			{name: "followed labels", changed: 1, query: labels, permits: 1},
			{name: "a followed list", changed: 1, query: node.Query{List: true}, permits: 1},
			{name: "an earlier long list", changed: 1, query: labels, byNumber: true},
		}},
		{node.ListThresholds{PageCacheBytes: 1}, []kind{
			{name: "a divided shard", changed: 1, query: labels},
		}},
	} {
		c := newCrowd(startNodes(t, 1, group.lists)[0], sites, 1, shape)
		revision := uint64(1)
		c.upload(c.sites, revision, 1)
		c.BlendAheadOnce(t.Context()) // which finds out whether the store is cold
		for _, k := range group.kinds {
			var took []time.Duration
			var allocations []uint64
			var permits []int
			for i := range 2 + *readsOfEachKind { // the first two leave the cache as this kind finds it
				q := k.query
				if k.byNumber {
					q.Number = c.mustRead(node.Query{}).Number
				}
				revision++
				c.upload(c.sites[:k.changed], revision, byte(revision))
				counted := countedPermits{t: t}
				q.Permit = counted.take
				barrier := c.barrier()
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				began := time.Now()
				err := c.Version(barrier, node.Caller{Principal: c.sites[0], Of: crowdExchange}, q, func(*wire.Version) {
					if counted.held != 1 {
						t.Errorf("%s: the answer is used under %d permits", k.name, counted.held)
					}
				})
				elapsed := time.Since(began)
				runtime.ReadMemStats(&after)
				require(t, err)
				if counted.held != 0 {
					t.Errorf("%s: the read has ended with %d permits", k.name, counted.held)
				}
				if i < 2 {
					continue
				}
				if k.permits != 0 && counted.taken != k.permits {
					t.Errorf("%s: the read took %d permits, want %d", k.name, counted.taken, k.permits)
				}
				took, allocations, permits = append(took, elapsed), append(allocations, after.Mallocs-before.Mallocs), append(permits, counted.taken)
			}
			t.Logf("%-22s %d permits, %3d allocations, %v", k.name, median(permits), slices.Min(allocations), median(took)) // the node's other work allocates too
		}
	}
}

func median[T int | time.Duration](values []T) T {
	slices.Sort(values)
	return values[len(values)/2]
}
