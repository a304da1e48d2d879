package guard

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestHandshakesGiveWayOnlyWhileThePortIsOverloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakes = 100
		for overloaded, want := range map[bool]time.Duration{false: 0, true: (handshakes - 1) * overloadedRest} {
			port, turns, began := &Port{Overloaded: func() bool { return overloaded }}, newTurns(1), time.Now()
			for range handshakes {
				c := &Conn{port: port}
				if err := c.awaitTurn(turns); err != nil {
					t.Fatal(err)
				}
				c.endTurn()
			}
			if took := time.Since(began); took != want {
				t.Errorf("overloaded: %v; the handshakes took %v", overloaded, took)
			}
		}
	})
}
