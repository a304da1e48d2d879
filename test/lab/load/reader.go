package load

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/workload"
)

// reader fetches newest versions with their lists, for a student or an auditor, or for a site.
type reader struct {
	caller
	site   *site // nil unless it is a site's
	rate   float64
	peers  int // the size of its group
	picker picker
	turn   int

	mu     sync.Mutex
	waits  []Wait
	dues   []time.Duration // of the waits
	inTime int             // answered within the run's duration
}

func (l *Load) newReader(c caller, peers int, rate float64, pick workload.Pick, curve curve, random *rand.Rand) *reader {
	return &reader{caller: c, peers: peers, rate: rate, picker: picker{order: pick.Order, curve: curve, ranks: l.ranks, random: random}}
}

// read makes the fetches that fall due from now to the end of the run's duration, and waits for them.
// A site calls it for each spell online, and fetches nothing in between.
func (r *reader) read(ctx context.Context) {
	l := r.l
	if !l.awaitStart(ctx) || r.rate == 0 {
		return
	}
	closedLoop, atOnce := math.IsInf(r.rate, 1), 256
	switch {
	case r.limited:
		atOnce = 2
	case closedLoop:
		atOnce = max(2, 64/r.peers) // each fetch waits for a read barrier, so a few would measure only that
	}
	if r.site != nil && !closedLoop {
		r.turn = max(r.turn, int(l.now().Seconds()*r.rate))
	}
	slots := make(chan struct{}, atOnce)
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for ; ; r.turn++ {
		due, ok := dueAt(r.turn, r.rate, l.w.Duration, r.picker.random)
		if !ok || !pace.Sleep(ctx, due-l.now()) && (r.site != nil || closedLoop || due > l.now()) {
			return
		}
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			r.count(due, never)
			continue
		}
		if closedLoop {
			if due = l.now(); due >= l.w.Duration {
				return
			}
		}
		shard, turn := r.picker.next(), r.turn
		fetches.Go(func() {
			r.fetchOne(ctx, shard, turn, due)
			<-slots
		})
	}
}

func (r *reader) fetchOne(ctx context.Context, shard uint32, turn int, due time.Duration) {
	// A reader takes the nodes in turn, which is when a version going back would show.
	q, node := client.Query{Shard: shard, Labels: wire.ExactLabels, List: true}, turn
	if r.site != nil {
		if node = r.site.home; r.site.group.path.BytesPerS > 0 {
			q.Labels = wire.CompactLabels
		}
		if r.site.frugal {
			defer r.client.Close()
		}
	}
	f, err := r.fetch(ctx, r.client.ShardRoute(shard, node, client.NoNode), q, 0)
	if unanswered(err) != nil {
		r.count(due, never)
	} else {
		r.count(due, f.at.Sub(r.l.start))
	}
}

func (r *reader) count(due, done time.Duration) {
	if done == never && r.site != nil && !r.site.online.Load() {
		return // the site's own absence cut it short
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waits = append(r.waits, waited(due, done, 1))
	r.dues = append(r.dues, due)
	if done <= r.l.w.Duration {
		r.inTime++
	}
}
