package guard

import (
	"testing"
	"testing/synctest"

	"github.com/lanternway/logitx/internal/knownbug"
	"github.com/lanternway/logitx/internal/wire"
)

// A site has more connections than its token protects, and its requests wait, as they do while a disk hangs.
func TestAFullPortClosesAnIdleConnectionBeforeOneOnWhichASiteAwaitsAnswers(t *testing.T) {
	const symptom = "was closed in the middle of a request"
	if knownbug.Expect(t, "OUT-11", symptom) {
		return
	}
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
				t.Errorf("connection %d of the busy site %s, while %d that no token protects were idle", i+1, symptom, idleSurplus)
			}
		}
	})
}
