package load

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

// Settle completes the record once the load and the faults are over. It looks up every upload that was ever
// sent, fetches every version that there ever was, and has every node give every shard's newest labels and uploads,
// and every calibration.
func (l *Load) Settle(ctx context.Context) error {
	q := l.questions(ctx)
	for _, exchange := range l.lasting() {
		var now *record.Op
		if err := l.admin.Insist(ctx, 0, func(node int) (err error) { now, err = l.instant(exchange, node); return err }); err != nil {
			return fmt.Errorf("the cluster did not resume: %w", err)
		}
		for _, uploads := range sentBySite(l.Record.Snapshot(), exchange, 0, record.Now()) {
			for chunk := range slices.Chunk(uploads, 512) {
				q.ask(func(node int) error { return l.lookUp(exchange, node, chunk) })
			}
		}
		for shard := range now.Versions {
			for node := range l.Record.Nodes {
				q.ask(func(int) error { _, err := l.read(exchange, node, shard, 0, "exact", api.Version{}); return err })
			}
		}
		q.Wait()
		// A generation may have ended meanwhile, and made more versions.
		if later, err := l.instant(exchange, 0); err == nil {
			now = later
		}
		for node := range l.Record.Nodes {
			if exchange == record.Busy {
				q.Go(func() error { return l.exportEach(ctx, node, now.Versions) })
			}
		}
		for shard, newest := range now.Versions {
			for number := l.following(exchange, shard, 0); number <= newest && ctx.Err() == nil; number = l.following(exchange, shard, number) {
				q.ask(func(node int) error {
					_, err := l.read(exchange, node, shard, number, "none", api.Version{})
					return err
				})
			}
		}
	}
	if err := q.Wait(); err != nil {
		return err
	}
	for _, exchange := range l.lasting() {
		for ids := range slices.Chunk(l.listed[exchange].calibrations(), calibrationsAtOnce) {
			for node := range l.Record.Nodes {
				q.ask(func(int) error { return l.fetchCalibrations(exchange, node, ids) })
			}
		}
	}
	return errors.Join(q.Wait(), ctx.Err())
}

func (l *Load) exportEach(ctx context.Context, node int, versions []int) (err error) {
	for shard := 0; shard < len(versions) && err == nil; shard++ {
		if versions[shard] > 0 {
			err = unlessFinal(l.admin.Insist(ctx, node, func(int) error { return l.exportShard(node, shard, versions[shard]) }))
		}
	}
	return err
}

// A final refusal is in the record, for the judge.
func unlessFinal(err error) error {
	if refusal, ok := errors.AsType[*api.Refusal](err); ok && refusal.Final {
		return nil
	}
	return err
}

// sentBySite gives the uploads that were sent between two times.
func sentBySite(ops []*record.Op, exchange int, from, to float64) map[int][]record.Upload {
	seen, sent := map[record.Upload]bool{}, map[int][]record.Upload{}
	for _, op := range ops {
		if op.Kind == record.Send && op.Exchange == exchange && from < op.Start && op.Start < to && !seen[op.Upload] {
			seen[op.Upload] = true
			sent[op.Site] = append(sent[op.Site], op.Upload)
		}
	}
	return sent
}

// Questions are asked many at a time, each at the next node, until they are answered.
type questions struct {
	errgroup.Group
	ctx   context.Context
	admin *api.Client
	turn  int
}

func (l *Load) questions(ctx context.Context) *questions {
	q := &questions{ctx: ctx, admin: l.admin}
	q.SetLimit(96)
	return q
}

func (q *questions) ask(call func(node int) error) {
	q.turn++
	first := q.turn
	q.Go(func() error { return unlessFinal(q.admin.Insist(q.ctx, first, call)) })
}
