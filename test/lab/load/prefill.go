package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
	"github.com/lanternway/logitx/test/lab/uploader"
	"github.com/lanternway/logitx/test/lab/workload"
)

// Prefill gives every shard its live uploads, and every site that needs one its assignment.
// The uploads are the workload's own sites', so that later ones replace them as on any other day.
func (l *Load) Prefill(ctx context.Context) error {
	if err := l.auditor.askGeneration(ctx); err != nil {
		return err
	}
	x := l.w.Exchange
	// Enough sites to keep the nodes busy, but not a handshake for each of thousands.
	pool := min(len(l.recorder.Record().Sites)-len(l.newcomers()), max(x.Prefill, 32))
	filling, fillingCtx := errgroup.WithContext(ctx)
	// A site with few uploads spends its time on round trips, so more of those go at once.
	const fewestAtOnce, mostAtOnce, uploadsAtOnce = 32, 256, 4096
	filling.SetLimit(min(max(uploadsAtOnce*pool/max(x.Shards*x.Prefill, 1), fewestAtOnce), mostAtOnce))
	for _, s := range l.sites {
		if int(s.index) < pool && x.Prefill > 0 {
			filling.Go(func() error {
				var shards []uint32
				for slot := int(s.index); slot < x.Shards*x.Prefill; slot += pool {
					shards = append(shards, uint32(slot/x.Prefill))
				}
				return s.prefill(fillingCtx, shards)
			})
		}
	}
	if err := filling.Wait(); err != nil {
		return fmt.Errorf("prefilling: %w", err)
	}
	asking, askingCtx := errgroup.WithContext(ctx)
	asking.SetLimit(32)
	for _, s := range l.playing() {
		if s.group.Pick.Order == workload.Assigned {
			asking.Go(func() error { return s.direct(askingCtx, s.askAssignments) })
		}
	}
	if err := asking.Wait(); err != nil {
		return fmt.Errorf("asking for assignments: %w", err)
	}
	l.planSamples()
	return l.auditor.askGeneration(ctx)
}

// prefill uploads the shards, again with a newer model if the generation moves on too fast.
func (s *site) prefill(ctx context.Context, shards []uint32) error {
	const tries = 20
	for try := 0; len(shards) > 0; try++ {
		if try == tries {
			return errors.New("uploads are stale before they arrive; lengthen the generation or raise the staleness bound")
		}
		if err := s.l.auditor.askGeneration(ctx); err != nil {
			return err
		}
		s.model.revision++
		m := history.Model{Site: s.index, Revision: s.model.revision, Generation: s.l.auditor.generation.Load()}
		if s.group.scoreBytes > 0 {
			if err := s.direct(ctx, func(ctx context.Context, c *client.Client) error { return s.scoreUntimed(ctx, c, m) }); err != nil {
				return err
			}
		}
		uploads := make([]history.Upload, len(shards))
		for i, shard := range shards {
			uploads[i] = history.Upload{Site: s.index, Shard: shard, Revision: m.Revision, Generation: m.Generation}
		}
		answers, err := s.sendUntimed(ctx, uploads, int(s.index))
		if err != nil {
			return err
		}
		shards = shards[:0]
		for i, a := range answers {
			if a.Refusal != nil && a.Refusal.Reason != wire.Stale {
				return a.Refusal
			} else if a.Refusal != nil {
				shards = append(shards, uploads[i].Shard)
			}
		}
	}
	return nil
}

// direct runs a short task under the site's name, but not over its link.
func (s *site) direct(ctx context.Context, task func(context.Context, *client.Client) error) error {
	c, err := client.New(s.client.Credentials(), client.Options{Revoked: s.client.Revoked()})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, untimedStepTimeout)
	defer cancel()
	return task(ctx, c)
}

var errStalled = fmt.Errorf("no upload got a final answer for %v", untimedStepTimeout)

// sendUntimed gets the final answers to uploads, outside the timed part and not over the site's link.
func (s *site) sendUntimed(ctx context.Context, uploads []history.Upload, node int) ([]*wire.Answer, error) {
	c, err := client.New(s.client.Credentials(), client.Options{Revoked: s.client.Revoked()})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	stalled := time.AfterFunc(untimedStepTimeout, func() { end(errStalled) })
	defer stalled.Stop()

	var mu sync.Mutex
	answers, left := make([]*wire.Answer, len(uploads)), len(uploads)
	sender := uploader.New(c, uploader.Options{Exchange: s.l.Exchange, FrameBytes: s.l.frameBytes(), Home: node})
	for i, u := range uploads {
		(&upload{Upload: u, site: s, untimed: func(a *wire.Answer) {
			mu.Lock()
			defer mu.Unlock()
			stalled.Reset(untimedStepTimeout)
			if answers[i], left = a, left-1; left == 0 {
				end(nil)
			}
		}}).submit(sender)
	}
	if err := sender.Run(ctx, nil); err != nil || left == 0 {
		return answers, err
	}
	return nil, context.Cause(ctx)
}
