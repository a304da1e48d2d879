package load

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

// playSite makes models at random times. Site n has a share of the load in proportion to 1/(n+2), and
// several of its models may be under way at once, so that revisions overtake each other.
func (l *Load) playSite(ctx context.Context, site int) {
	random := l.random(site)
	rate := float64(l.options.Rate) / float64(site+2) / math.Log(float64(l.options.Sites)/1.5)
	size := max(1, min(int(rate/4), l.options.Shards/2))
	room := make(chan struct{}, 6)
	var past [][]record.Upload
	for revision := l.firstRevision() + 2; rest(ctx, time.Duration(random.ExpFloat64()*float64(size)/rate*1e9)); revision += 2 {
		batch := l.model(random, site, revision, size)
		past = append(past, batch)
		old := past[max(0, len(past)-1-int(random.ExpFloat64()*20))]
		node, other := random.IntN(l.Record.Nodes), random.IntN(l.Record.Nodes)
		var mischief []record.Upload
		damage := ""
		switch random.IntN(24) {
		case 0, 1: // the same at two nodes at once
			mischief = batch
		case 2: // other content at two nodes at once
			mischief = altered(batch, func(u *record.Upload) { u.Variant = 1 + random.IntN(2) })
		case 3: // one identity three times in a request
			batch = slices.Concat(batch, batch[:1], altered(batch[:1], func(u *record.Upload) { u.Variant = 1 }))
		case 4, 5: // a late retry
			mischief = old
		case 6: // an old identity, passed off as fresh
			mischief = altered(old, func(u *record.Upload) { u.Generation = int(l.clocks[record.Busy].Load()) })
		case 7: // an older revision that was never sent, from a fresh model
			mischief = l.model(random, site, old[0].Revision-1, size)
		case 8, 9:
			damage = []string{"header", "body", "cut", "short"}[random.IntN(4)]
		case 10, 11:
			l.work.Go(func() { l.lookUp(record.Busy, other, slices.Concat(old, batch)) })
		}
		room <- struct{}{}
		l.work.Go(func() {
			if revision%10 != 0 { // the others send no predictions, and inherit
				l.scoreFirst(record.Busy, other, batch[0])
			}
			l.deliver(ctx, node, batch, damage)
			<-room
		})
		if mischief != nil {
			l.work.Go(func() { l.send(record.Busy, other, mischief, "") })
		}
	}
}

// model picks a generation at or around the bounds, and shards of which the last are hardly ever chosen.
func (l *Load) model(random *rand.Rand, site, revision, size int) (batch []record.Upload) {
	bound := l.Record.Exchanges[record.Busy].Bound
	age := []int{0, 0, 0, 0, 0, 0, 0, 1, 1, 2, bound - 1, bound, bound, bound + 1, -1, -3}[random.IntN(16)]
	u := record.Upload{Site: site, Revision: revision, Generation: max(1, int(l.clocks[record.Busy].Load())-age)}
	for len(batch) < size {
		u.Shard = int(random.ExpFloat64()*float64(l.options.Shards)/10) % l.options.Shards
		for slices.Contains(batch, u) {
			u.Shard = (u.Shard + 1) % l.options.Shards
		}
		batch = append(batch, u)
	}
	return batch
}

func altered(batch []record.Upload, change func(*record.Upload)) []record.Upload {
	batch = slices.Clone(batch)
	for i := range batch {
		change(&batch[i])
	}
	return batch
}

// deliver goes on to the next node after a refusal or a silent second, leaving the first request open.
// After three tries it gives up, so that some uploads are left with no answer.
func (l *Load) deliver(ctx context.Context, node int, batch []record.Upload, damage string) {
	for try := range 3 {
		left, sent, harm := make(chan []record.Upload, 1), batch, damage
		l.work.Go(func() { left <- l.send(record.Busy, (node+try)%l.Record.Nodes, sent, harm) })
		select {
		case batch = <-left:
			damage = ""
		case <-time.After(time.Second):
		}
		if len(batch) == 0 || !rest(ctx, 20*time.Millisecond) {
			return
		}
	}
}

// A node's pulse takes turns among several sites, to stay below the limit on one site's open requests.
const pulseSites = 4

// playPulse sends a new upload for every shard and reads one, five times a second, whatever became of the last.
func (l *Load) playPulse(ctx context.Context, node int) {
	shards := l.Record.Exchanges[record.Pulse].Shards
	for beat := l.firstRevision() + 1; rest(ctx, 200*time.Millisecond); beat++ {
		var batch []record.Upload
		for shard := range shards {
			batch = append(batch, record.Upload{Site: node*pulseSites + beat%pulseSites, Shard: shard, Revision: beat, Generation: 1})
		}
		l.work.Go(func() { l.send(record.Pulse, node, batch, "") })
		l.work.Go(func() { l.read(record.Pulse, node, beat%shards, 0, "exact", api.Version{}) })
	}
}
