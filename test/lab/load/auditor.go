package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// auditor is the reader that the run itself needs. It follows sampled uploads until they are readable,
// watches the generation, and asks the questions that give the checker more to go on.
type auditor struct {
	caller
	generation atomic.Uint32
	owed       atomic.Int64 // samples that are not yet readable
	arrived    chan struct{}

	mu      sync.Mutex
	samples []*sample

	// calibrationsFetched counts those of the recorder's NamedCalibrations that have been asked for and answered.
	calibrationsFetched int
}

type receipt struct {
	site *site
	history.Upload
	version uint64
}

// sample is a counted upload that is followed by a read.
type sample struct {
	receipt
	node, weight             int
	due, receipted, readable time.Duration
}

func newAuditor(l *Load, c *client.Client) *auditor {
	return &auditor{caller: l.newCaller(c, readerListBytes), arrived: make(chan struct{}, 1)}
}

func (a *auditor) anywhere(except int) client.Route {
	return a.client.Route(rand.IntN(a.client.Nodes()), except)
}

func (a *auditor) askGeneration(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, untimedStepTimeout)
	defer cancel()
	g, err := a.caller.askGeneration(ctx, a.anywhere(client.NoNode))
	if err != nil {
		return fmt.Errorf("asking for the generation: %w", err)
	}
	a.generation.Store(g.Generation)
	return nil
}

func (a *auditor) watchGeneration(ctx context.Context) {
	every := min(max(time.Duration(a.l.exchange.GenerationPeriod)/10, 10*time.Millisecond), 100*time.Millisecond)
	for pace.Sleep(ctx, every) {
		_ = a.askGeneration(ctx) // sites carry on with the last one known
	}
}

// follow has s read at another node. It never waits.
func (a *auditor) follow(s *sample) {
	a.owed.Add(1)
	a.mu.Lock()
	a.samples = append(a.samples, s)
	a.mu.Unlock()
	select {
	case a.arrived <- struct{}{}:
	default:
	}
}

// sampled returns the samples so far.
func (a *auditor) sampled() []*sample {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.samples
}

func (a *auditor) followAll(ctx context.Context) {
	var reads errgroup.Group
	reads.SetLimit(512)
	defer reads.Wait() //nolint:errcheck // none fails
	for begun := 0; ; {
		for _, s := range a.sampled()[begun:] {
			begun++
			reads.Go(func() error {
				a.readBack(ctx, s)
				a.owed.Add(-1)
				return nil
			})
		}
		select {
		case <-a.arrived:
		case <-ctx.Done():
			return
		}
	}
}

// readBack reads the labels and list of a version that lists the sample, at a node that did not give the receipt.
func (a *auditor) readBack(ctx context.Context, s *sample) {
	q := client.Query{Shard: s.Shard, Labels: wire.ExactLabels, List: true}
	elsewhere := func() client.Route { return a.client.ShardRoute(s.Shard, rand.IntN(a.client.Nodes()), s.node) }
	f, err := a.fetch(ctx, elsewhere(), q, s.version)
	if err == nil && !f.lists {
		// It has been replaced already, or has expired.
		q.Number = s.version
		own, ownErr := a.fetch(ctx, elsewhere(), q, s.version)
		if wire.IsRefusal(ownErr, wire.TooOld) {
			f.lists = true // whether the newest rightly leaves it out is for the checker to say
		} else {
			f, err = own, ownErr
		}
	}
	if err == nil && f.lists {
		s.readable = f.at.Sub(a.l.start)
	}
}

// spotCheck asks about a few earlier receipts while the run goes on. The parts of a run share that work.
func (a *auditor) spotCheck(ctx context.Context) {
	for pace.Sleep(ctx, time.Duration(a.l.Parts)*100*time.Millisecond) {
		if samples := a.sampled(); len(samples) > 0 {
			_ = a.askAbout(ctx, samples[rand.IntN(len(samples))].receipt) // the record has the outcome
		}
	}
}

// askAbout asks for a receipt's status, and for the list of the version that it made.
func (a *auditor) askAbout(ctx context.Context, r receipt) error {
	if err := unanswered(a.askReceiptStatus(ctx, a.anywhere(client.NoNode), r)); err != nil {
		return err
	}
	_, err := a.fetch(ctx, a.anywhere(client.NoNode), client.Query{Shard: r.Shard, Number: r.version, List: true}, 0)
	return unanswered(err)
}

// Sweep reads every shard's newest version, so that no lost receipt can hide. For a sample of receipts
// it asks for the status and the first version, and sends the upload again. An error means that answers stopped coming.
func (l *Load) Sweep(ctx context.Context) error {
	sampleSize := (300 + l.Parts - 1) / l.Parts
	a := l.auditor
	whole := ctx
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(16)
	do := func(task func(context.Context) error) {
		work.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, untimedStepTimeout)
			defer cancel()
			return task(ctx)
		})
	}
	for shard := 0; shard < len(l.ranks) && ctx.Err() == nil; shard++ {
		if l.mine(shard) {
			do(func(ctx context.Context) error {
				_, err := a.fetch(ctx, a.anywhere(client.NoNode), client.Query{Shard: uint32(shard), Labels: wire.ExactLabels, List: true}, 0)
				return unanswered(err)
			})
		}
	}
	samples, again := a.sampled(), map[*site][]history.Upload{}
	for _, i := range rand.Perm(len(samples))[:min(len(samples), sampleSize)] {
		r := samples[i].receipt
		again[r.site] = append(again[r.site], r.Upload)
		do(func(ctx context.Context) error { return a.askAbout(ctx, r) })
	}
	for s, uploads := range again {
		do(func(ctx context.Context) error {
			_, err := s.sendUntimed(ctx, uploads, rand.IntN(a.client.Nodes()))
			return err
		})
	}
	do(a.askGeneration)
	if err := work.Wait(); err != nil {
		return err
	}
	return a.fetchNewCalibrations(whole)
}
