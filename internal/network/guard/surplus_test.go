package guard

import (
	"testing"
	"testing/synctest"

	"github.com/lanternway/logitx/internal/wire"
)

// A site has more connections than its token protects, and its requests wait, as they do while a disk hangs.
func TestAFullPortClosesAnIdleConnectionBeforeOneOnWhichASiteAwaitsAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const (
			busySurplus = 4
			idleSurplus = 3
			headerBytes = 270
		)
		r := newPortRig(t, Limits{Connections: 2*protectedPerToken + busySurplus + idleSurplus, Bytes: 1 << 30})
		beginRequest := func(token byte) *Conn {
			c := r.connect(carrier, helloBytes)
			r.update(c, func() { c.headerBytes = headerBytes })
			c.Vouch(wire.Digest{token})
			return c
		}
		for range protectedPerToken + idleSurplus {
			beginRequest(1).endRequest()
		}
		var waiting []*Conn
		for range protectedPerToken + busySurplus {
			waiting = append(waiting, beginRequest(2))
		}

		r.connect(carrier, 0)

		for i, c := range waiting {
			if evicted(c) {
				t.Errorf("connection %d of the busy site was closed in the middle of a request, while %d that no token protects were idle", i+1, idleSurplus)
			}
		}
	})
}

func TestAnIdleConnectionGivesWayOnlyToABusyOneOfASite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 20
		r := newPortRig(t, Limits{Connections: 2*protectedPerToken + room, Bytes: 1 << 30})
		beginRequest := func(c *Conn, token byte) *Conn {
			r.update(c, func() { c.headerBytes = 270 })
			c.Vouch(wire.Digest{token})
			return c
		}
		for range protectedPerToken {
			beginRequest(r.connect(carrier, helloBytes), 1)
			beginRequest(r.connect(carrier, helloBytes), 2)
		}
		busyAgain := beginRequest(r.connect(carrier, helloBytes), 1)
		busyAgain.endRequest()
		idle := beginRequest(r.connect(carrier, helloBytes), 1)
		idle.endRequest()
		beginRequest(busyAgain, 1)

		for range 10 * room {
			r.connect("192.0.2.2", helloBytes).Close()
			r.connect("192.0.2.2", helloBytes)
		}
		if evicted(idle) || evicted(busyAgain) {
			t.Fatal("a flood of strangers displaced a site's connection")
		}
		for range 10 * room {
			beginRequest(r.connect(carrier, helloBytes), 2)
		}
		if !evicted(idle) || evicted(busyAgain) {
			t.Errorf("a flood of one token's requests closed another's idle connection: %v, and its busy one: %v", evicted(idle), evicted(busyAgain))
		}
	})
}
