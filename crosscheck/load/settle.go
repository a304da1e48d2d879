package load

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/crosscheck/api"
	"github.com/lanternway/logitx/crosscheck/record"
)

// Settle completes the record once the load and the faults are over. It looks up every upload that was ever
// sent, fetches every version that there ever was, and has every node give every shard's newest labels and uploads.
func (l *Load) Settle(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(96)
	turn := 0
	ask := func(call func(node int) error) {
		turn++
		first := turn
		group.Go(func() error { return unlessFinal(l.admin.Insist(ctx, first, call)) })
	}
	for exchange, x := range l.Record.Exchanges {
		var now *record.Op
		if err := l.admin.Insist(ctx, 0, func(node int) (err error) { now, err = l.instant(exchange, node); return err }); err != nil {
			return fmt.Errorf("the cluster did not resume: %w", err)
		}
		for _, uploads := range l.sentBySite(exchange) {
			for chunk := range slices.Chunk(uploads, 512) {
				ask(func(node int) error { return l.lookUp(exchange, node, chunk) })
			}
		}
		for shard := range x.Shards {
			for node := range l.Record.Nodes {
				ask(func(int) error { _, err := l.read(exchange, node, shard, 0, "exact", api.Version{}); return err })
			}
		}
		group.Wait()
		// A generation may have ended meanwhile, and made more versions.
		if later, err := l.instant(exchange, 0); err == nil {
			now = later
		}
		for node := range l.Record.Nodes {
			if exchange == record.Busy {
				group.Go(func() error { return l.exportEach(ctx, node, now.Versions) })
			}
		}
		for shard, newest := range now.Versions {
			for number := 1; number <= newest && ctx.Err() == nil; number++ {
				ask(func(node int) error {
					_, err := l.read(exchange, node, shard, number, "none", api.Version{})
					return err
				})
			}
		}
	}
	return errors.Join(group.Wait(), ctx.Err())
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

func (l *Load) sentBySite(exchange int) map[int][]record.Upload {
	seen, sent := map[record.Upload]bool{}, map[int][]record.Upload{}
	for _, op := range l.Record.Snapshot() {
		if op.Kind == record.Send && op.Exchange == exchange && !seen[op.Upload] {
			seen[op.Upload] = true
			sent[op.Site] = append(sent[op.Site], op.Upload)
		}
	}
	return sent
}
