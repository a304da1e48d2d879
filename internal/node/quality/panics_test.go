package quality

import (
	"bytes"
	"context"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// buggySource panics whenever it is used from within a function.
type buggySource struct {
	*network
	within string
}

func (s *buggySource) trip() {
	if s.within != "" && bytes.Contains(debug.Stack(), []byte(s.within)) {
		panic("a bug")
	}
}

func (s *buggySource) View(f func(*exchange.State)) {
	s.trip()
	s.network.View(f)
}

func (s *buggySource) Contents(ctx context.Context, shard uint32, digests []wire.Digest, use func(int, wire.Content)) error {
	s.trip()
	return s.network.Contents(ctx, shard, digests, use)
}

func TestAPanicStopsOnlyItsOwnJobAndOnlyWhileItLasts(t *testing.T) {
	for within, job := range map[string]string{
		"(*look).run(": watchJob, "(*watch).measureFigures(": watchJob, "(*audit).plan(": auditJob, "(*audit).read(": auditJob,
	} {
		t.Run(within, func(t *testing.T) {
			n := auditedNetwork(t)
			n.publish("c0", n.crude(n.Honest(9, 0.5)))
			source := &buggySource{n, within}
			var permits atomic.Int64
			n.inspector = NewInspector(source)
			n.inspector.Panics = panics.NewCatcher(slog.New(slog.DiscardHandler))
			n.inspector.Permit = func() func() {
				permits.Add(1)
				return func() { permits.Add(-1) }
			}
			n.wait(time.Second)
			if _, jobs := n.inspector.Panics.Caught(); !slices.Equal(jobs, []string{job}) || permits.Load() != 0 {
				t.Fatalf("%q have panicked, and %d permits are still held", jobs, permits.Load())
			}
			if job == auditJob {
				source.within = ""
				n.wait(panicBackoff)
			}
			n.wantMuted("c0/class0")
		})
	}
}
