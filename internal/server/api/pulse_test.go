package api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/admission"
	"github.com/lanternway/logitx/internal/server/metrics"
	"github.com/lanternway/logitx/internal/wire"
)

func TestOnlyAStreamThatWaitsAtANodeWithAMajorityGetsPulses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cutOff atomic.Bool
		var confirmations, pulses atomic.Int32
		p := &pulse{slow: func() bool { return false }, confirm: func() error {
			confirmations.Add(1)
			if cutOff.Load() {
				return errors.New("no majority")
			}
			return nil
		}}
		s := &pulsed{wake: func() { pulses.Add(1) }}
		expect := func(what string, during time.Duration, want int32) {
			t.Helper()
			time.Sleep(during)
			synctest.Wait()
			if got := pulses.Swap(0); got != want {
				t.Errorf("%s got %d pulses in %v, not %d", what, got, during, want)
			}
		}
		p.add(s)
		expect("an idle stream", time.Minute, 0)
		s.owed.Add(20)
		for range 19 {
			expect("a stream whose answers flow", 300*time.Millisecond, 0)
			s.noteAnswer()
		}
		if confirmations.Load() != 0 {
			t.Error("a node that keeps up asked its peers")
		}
		expect("a waiting stream", 600*time.Millisecond, 1)
		expect("a stream at a node that serves nobody", 3*time.Second, 1)
		for range 5 {
			p.receipts.Add(1)
			expect("a stream that waits its turn", 600*time.Millisecond, 1)
		}
		p.receipts.Add(1)
		cutOff.Store(true)
		expect("a stream at a cut-off node", time.Minute, 0)
		cutOff.Store(false)
		p.remove(s)
		expect("a stream that has ended", time.Minute, 0)
		p.add(s)
		expect("the first stream after a rest", 600*time.Millisecond, 1)
		p.remove(s)
		time.Sleep(time.Second)
	})
}

func TestPulsesAreInTimeUnlessTheNodeIsFarBehind(t *testing.T) {
	for barrier, inTime := range map[time.Duration]bool{900 * time.Millisecond: true, 3 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			p := &pulse{slow: func() bool { return false }}
			p.confirm = func() error {
				time.Sleep(barrier)
				p.receipts.Add(1)
				return nil
			}
			var longest atomic.Int64
			for range 80 { // they begin to wait at all moments of a confirmation
				var heard time.Time
				s := &pulsed{wake: func() {
					if !heard.IsZero() {
						longest.Store(max(longest.Load(), int64(time.Since(heard))))
					}
					heard = time.Now()
				}}
				s.owed.Add(1)
				p.add(s)
				defer p.remove(s)
				time.Sleep(130 * time.Millisecond)
			}
			if gap := time.Duration(longest.Load()); gap == 0 || gap <= quietLooks*lookEvery != inTime {
				t.Errorf("with barriers of %v, the longest gap between pulses was %v", barrier, gap)
			}
			t.Cleanup(func() { time.Sleep(time.Minute) }) // the pulse ends
		})
	}
}

func TestAWaitingStreamIsToldAtOnceThatItsNodeHasTurnedSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		var pulses atomic.Int32
		p := &pulse{slow: slow.Load, confirm: func() error {
			if slow.Load() {
				return errors.New("no majority")
			}
			return nil
		}}
		waiting := &pulsed{wake: func() { pulses.Add(1) }}
		idle := &pulsed{wake: func() { t.Error("an idle stream got a pulse") }}
		waiting.owed.Add(1)
		p.add(waiting)
		p.add(idle)
		for i, wait := range []time.Duration{quietLooks * lookEvery, lookEvery, time.Minute} {
			time.Sleep(wait)
			synctest.Wait()
			if got, want := pulses.Load(), int32(min(i+1, 2)); got != want {
				t.Errorf("after %v more the stream has had %d pulses, not %d", wait, got, want)
			}
			slow.Store(true)
		}
		p.remove(waiting)
		p.remove(idle)
		time.Sleep(time.Second)
	})
}

func TestAnAnswerDoesNotCallANodeSlowThatHasRecoveredSinceTheRequestCame(t *testing.T) {
	recorder := httptest.NewRecorder()
	advise(recorder, func() bool { return true })
	write(&response{ResponseWriter: recorder, advisesAll: func() bool { return false }}, http.StatusOK, "application/json", []byte("{}"))
	if recorder.Header().Get(wire.SlowHeader) != "" {
		t.Error("the answer has the old advice")
	}
}

func TestAScoreGetsPulsesOnlyWhileOtherScoresAreAnswered(t *testing.T) {
	const answer, refusal = `{"name":"a",`, `{"refusal":{`
	for name, c := range map[string]struct {
		asks, othersScored, slow bool
		err                      error
		begins                   string
	}{
		"in a queue that moves":  {asks: true, othersScored: true, begins: wire.Pulse + wire.Pulse + answer},
		"and then refused":       {asks: true, othersScored: true, err: wire.Refuse(wire.Stale, ""), begins: wire.Pulse + wire.Pulse + refusal},
		"at a node that's stuck": {asks: true, begins: answer},
		"at a slow node":         {asks: true, othersScored: true, slow: true, begins: answer},
		"for a client of 0.3":    {othersScored: true, begins: answer},
	} {
		synctest.Test(t, func(t *testing.T) {
			a := &API{Metrics: metrics.New(), pulse: pulse{slow: func() bool { return c.slow }, confirm: func() error { return nil }}}
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/", nil)
			if c.asks {
				r.Header.Set(wire.PulseHeader, "1")
			}
			err := a.replyToScore(&response{ResponseWriter: w, api: a, memory: admission.NewMemory(1 << 20).Reserve(node.Caller{}.Account())}, r, func() (wire.SiteStatus, error) {
				for range 10 {
					time.Sleep(130 * time.Millisecond)
					a.pulse.receipts.Add(1)
					if c.othersScored {
						a.pulse.scores.Add(1)
					}
				}
				return wire.SiteStatus{Site: wire.Site{Name: "a"}}, c.err
			})
			saysSo := w.Header().Get(wire.PulseHeader) != ""
			if body := w.Body.String(); err != nil || !strings.HasPrefix(body, c.begins) || saysSo != (c.begins != answer) {
				t.Errorf("%s: the body is %q, the header is set: %t, and the error is %v", name, body, saysSo, err)
			}
			time.Sleep(time.Second) // the pulse ends
		})
	}
}
