package uploader

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

func (r *router) allDials() int {
	return int(r.dials[0].Load() + r.dials[1].Load() + r.dials[2].Load())
}

// Every node answers questions, and is too busy even for a pulse.
func TestSilenceMovesASiteOnlyWithinItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busyFor = 55 * time.Second
		over := time.Now().Add(busyFor)
		r := new(router)
		r.cluster.onFrame = func(int, wire.Frame) *wire.Refusal {
			time.Sleep(time.Until(over))
			return nil
		}
		r.startSite(t, Path{}).upload(1)
		sendings := r.cluster.sendings(1)
		if took := sendings[freeMoves].at.Sub(sendings[0].at); took > freeMoves*(client.SilenceTimeout+nodeTime) {
			t.Errorf("the first %d moves took %v", freeMoves, took)
		}
		// Without a budget there is one for each second.
		if most := 2*(freeMoves+int(busyFor/moveEvery)) + len(r.dials); r.allDials() > most {
			t.Errorf("the site dialled %d times, and may %d", r.allDials(), most)
		}
	})
}

func TestASiteThatIsToldToWaitDialsNoOtherNode(t *testing.T) {
	for _, wholeRequests := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			over := time.Now().Add(20 * time.Second)
			refusal := func() *wire.Refusal {
				if time.Now().Before(over) {
					return wire.Refuse(wire.Overloaded, "")
				}
				return nil
			}
			r := new(router)
			r.cluster.onFrame = func(int, wire.Frame) *wire.Refusal { return refusal() }
			if wholeRequests {
				r.cluster.onRequest = func(int, *http.Request) *wire.Refusal { return refusal() }
			}
			r.startSite(t, Path{}).upload(20)
			if elsewhere := r.allDials() - int(r.dials[0].Load()); elsewhere > 0 {
				t.Errorf("the site dialled other nodes %d times; whole requests were refused: %t", elsewhere, wholeRequests)
			}
		})
	}
}

func TestAScoreStaysWhileItsNodePulses(t *testing.T) {
	for last, want := range map[string]wire.Reason{`{"name":"a"}`: "", `{"refusal":{"reason":"stale","final":true}}`: wire.Stale, "": ""} {
		synctest.Test(t, func(t *testing.T) {
			var asked atomic.Int32
			site := NewStripes(new(router).start(t), Options{Exchange: "x"}, 1)
			err := site.Precede(t.Context(), 1000, func(ctx context.Context, node int) error {
				if asked.Add(1) > 1 {
					return nil
				}
				from, to := io.Pipe()
				go func() {
					defer to.Close()
					for range 8 {
						pace.Sleep(ctx, 600*time.Millisecond)
						_, _ = io.WriteString(to, wire.Pulse)
					}
					if last == "" { // the node falls silent
						<-ctx.Done()
						return
					}
					_, _ = io.WriteString(to, last+"\n")
				}()
				answer, err := ReadPulsed(ctx, &http.Response{Header: http.Header{wire.PulseHeader: {"1"}}, Body: from})
				if err == nil && strings.TrimSpace(string(answer)) != last {
					t.Errorf("the answer is %q", answer)
				}
				return err
			})
			if (asked.Load() > 1) != (last == "") || (err != nil) != (want != "") || want != "" && !wire.IsRefusal(err, want) {
				t.Errorf("with the last line %q, %d nodes were asked, and the outcome is %v", last, asked.Load(), err)
			}
		})
	}
}
