package load

import (
	"context"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// A Change is what an administrator does to the exchange during a run.
type Change struct {
	At time.Duration
	wire.ExchangeChange
}

// newcomerKinds are the sites whose models have the classes that a run appends. They are the last to be enrolled.
var newcomerKinds = []string{wire.Hospital, wire.Hospital, wire.Clinic}

func (l *Load) newcomers() []*site {
	if len(l.Changes) == 0 {
		return nil
	}
	return l.sites[len(l.sites)-len(newcomerKinds):]
}

// planChanges gives the header the classes and shards that the exchange will end up with.
func (l *Load) planChanges() {
	x := &l.header.Exchange
	for _, c := range l.Changes {
		x.Classes = slices.Concat(x.Classes, c.AddClasses)
		l.header.LaterClasses += len(c.AddClasses)
		x.Shards = max(x.Shards, c.Shards)
	}
}

// change makes the changes in order. The newcomers set to work once all have been confirmed.
func (l *Load) change(ctx context.Context) {
	for _, c := range l.Changes {
		if !l.sleepUntil(ctx, c.At) {
			return
		}
		sent := l.recorder.Now()
		answer, err := l.admin.ChangeExchange(ctx, l.Exchange, c.ExchangeChange)
		l.recorder.Change(history.Call{Sent: sent, Done: l.recorder.Now()}, c.ExchangeChange, answer, err)
		if err != nil {
			return
		}
	}
	const modelEvery = 300 * time.Millisecond
	for revision := uint64(1); revision == 1 || l.now() < l.w.Duration && pace.Sleep(ctx, modelEvery); revision++ {
		if err := l.uploadAsNewcomers(ctx, revision); err != nil && ctx.Err() == nil { // the checker counts what the drain cuts off
			l.fail(err)
			return
		}
	}
}

// uploadAsNewcomers has each of them send a new model's uploads for the busiest shard, another and the last, and reads those shards.
func (l *Load) uploadAsNewcomers(ctx context.Context, revision uint64) error {
	x, err := l.admin.Exchange(ctx, l.Exchange)
	if err != nil {
		return err
	}
	shards := []uint32{l.ranks[0], l.ranks[int(revision)%len(l.ranks)], x.Shards - 1}
	slices.Sort(shards)
	shards = slices.Compact(shards)
	for _, s := range l.newcomers() {
		var uploads []history.Upload
		for _, shard := range shards {
			uploads = append(uploads, history.Upload{Site: s.index, Shard: shard, Revision: revision, Generation: x.Generation.Generation})
		}
		if _, err := s.sendUntimed(ctx, uploads, int(revision)%l.admin.Nodes()); err != nil {
			return err
		}
	}
	for _, shard := range shards {
		sent := l.recorder.Now()
		v, err := l.admin.Version(ctx, l.Exchange, client.Query{Shard: shard, Labels: wire.ExactLabels, List: true})
		l.recorder.Read(history.Call{Sent: sent, Done: l.recorder.Now()}, shard, 0, v, err)
	}
	return nil
}
