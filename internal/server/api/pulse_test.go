package api

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAStreamThatWaitsAtANodeWithAMajorityGetsPulses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cutOff atomic.Bool
		var confirmations, pulses atomic.Int32
		p := &pulse{confirm: func() error {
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
