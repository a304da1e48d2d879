package guard

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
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

func TestCallersThatHaveGoneCostAnOverloadedPortNoRest(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	synctest.Test(t, func(t *testing.T) {
		inner, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer inner.Close()
		port := Limit(inner, Limits{Connections: 1 << 16, Bytes: 1 << 30})
		port.Overloaded = func() bool { return true }
		paced, began := PaceHandshakes(new(tls.Config), 1), time.Now()
		for range 100 {
			sayHello(t, inner.Addr().String()).Close()
			c, err := port.Accept()
			if err != nil {
				t.Fatal(err)
			}
			for !hungUp(Of(c).Conn) {
				runtime.Gosched()
			}
			if err := tls.Server(c, paced).Handshake(); !errors.Is(err, errHungUp) {
				t.Fatal(err)
			}
			c.Close()
		}
		if rested := time.Since(began); rested > 0 {
			t.Errorf("a site behind those callers has waited %v for nothing", rested)
		}
	})
}
