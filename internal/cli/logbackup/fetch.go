package logbackup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// gapWait is how long the nodes have to show a stretch of the log that one of them no longer has.
const gapWait = 5 * time.Second

var errGap = errors.New("its log does not have the entries that follow the chain")

// fetch gives the batch that follows the trail, from whichever node has it. It gives a gap only once every node has had time
// to answer, since that costs a full backup.
func (f *follower) fetch(ctx context.Context) (wire.LogBatch, error) {
	ctx, cancel := context.WithTimeout(ctx, min(f.Timeout, longestRequest))
	defer cancel()
	batch, err := client.AtAnyNode(ctx, f.client, f.fetchAt)
	if err != nil || !batch.Gap || f.trail == nil || batch.Incarnation != f.trail.incarnation {
		return batch, err
	}
	ctx, cancel = context.WithTimeout(ctx, gapWait)
	defer cancel()
	other, err := client.AtAnyNode(ctx, f.client, func(ctx context.Context, node int) (wire.LogBatch, error) {
		other, err := f.fetchAt(ctx, node)
		if other.Gap {
			err = errGap
		}
		return other, err
	})
	if err != nil {
		return batch, nil
	}
	return other, nil
}

func (f *follower) fetchAt(ctx context.Context, node int) (wire.LogBatch, error) {
	var after *wire.LogPosition
	if f.trail != nil {
		after = &f.trail.end
	}
	knownActs := f.saved.AuditEntries
	if f.isBehind {
		knownActs = 0 // so that the node does not wait for more
	}
	batch, err := f.client.ReadLogAt(ctx, node, after, knownActs)
	switch {
	case err != nil:
	case batch.Gap && batch.State == nil, !batch.Gap && (after == nil || batch.After != *after):
		err = errors.New("it has answered with another part of the log")
	case after != nil && batch.Authority == f.trail.chain.Authority && batch.Incarnation < f.trail.incarnation:
		err = fmt.Errorf("it is in history %d, and the chain has come to history %d, so it is left from before a restore or an override", batch.Incarnation, f.trail.incarnation)
	default:
		err = runOf(&batch).Check()
	}
	return batch, err
}
