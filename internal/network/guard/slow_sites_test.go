package guard

import (
	"fmt"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// A few lost packets on a satellite link, or many clinics that share one, stretch a handshake past its trial.
func TestSitesThatHaveCalledBeforeAreNotCutForASlowHandshake(t *testing.T) {
	forEachCrowd(t, func(t *testing.T, w *crowd) {
		const sites = 30
		w.sitesCallFromCarrier(sites)
		w.run(2*trialLength + time.Second)

		var handshakes []*Conn
		for range 2 * sites { // each has a connection for its uploads and one for its questions
			handshakes = append(handshakes, w.connect(carrier, helloBytes))
		}
		w.run(trialLength + time.Second)
		cut := 0
		for site, c := range handshakes {
			c.beginRequest(httptest.NewRequest("GET", "/", nil))
			if evicted(c) {
				cut++
			}
			c.Vouch(wire.HashToken(fmt.Sprint(carrier, site)))
		}
		if cut > 0 {
			t.Errorf("%d of %d handshakes were cut, although the flood had been found out and their address was known", cut, len(handshakes))
		}
	})
}

// A client hangs up on the nodes that lose its race, and a link can drop at any moment. No stranger shares the address.
func TestOneAbandonedHandshakeDoesNotShutOutTheSitesBehindItsCarrier(t *testing.T) {
	forEachCrowd(t, func(t *testing.T, w *crowd) {
		const sites = 30
		w.run(2*trialLength + time.Second)
		w.connect(carrier, helloBytes).Close()
		w.run(trialLength + time.Second)
		if cut := w.cutOf(carrier, sites); cut > 0 {
			t.Errorf("%d of %d sites were cut", cut, sites)
		}
	})
}
