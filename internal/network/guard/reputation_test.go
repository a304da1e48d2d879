package guard

import (
	"fmt"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// crowd is a flood from more addresses than its port has room for, on a simulated clock.
type crowd struct {
	*portRig
	conns []*Conn
	sends int
	// hangsUpAfter is how long it keeps a connection.
	hangsUpAfter time.Duration
}

const (
	crowdRoom      = 400
	requestBytes   = 3000
	crowdAddresses = 500
	crowdTick      = 250 * time.Millisecond
)

// run replaces each of the crowd's connections within a tick of its being closed.
func (w *crowd) run(length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(crowdTick) {
		for i, c := range w.conns {
			if c != nil && (evicted(c) || time.Since(c.trial.ends)+trialLength >= w.hangsUpAfter) {
				c.Close()
			}
			if c == nil || evicted(c) {
				address := i % crowdAddresses
				w.conns[i] = w.connect(fmt.Sprintf("10.0.%d.%d", address/256, address%256), w.sends)
			}
		}
	}
}

// cutOf begins so many handshakes from one address, gives them a second, and returns how many were closed meanwhile.
// The others show their tokens and leave.
func (w *crowd) cutOf(address string, sites int) (cut int) {
	var handshakes []*Conn
	for range sites {
		handshakes = append(handshakes, w.connect(address, helloBytes))
	}
	w.run(time.Second)
	for site, c := range handshakes {
		_, _ = c.Read(make([]byte, requestBytes))
		c.beginRequest(httptest.NewRequest("GET", "/", nil))
		if evicted(c) {
			cut++
		}
		c.Vouch(wire.HashToken(fmt.Sprint(address, site)))
		c.Close()
	}
	return cut
}

func forEachCrowd(t *testing.T, scenario func(*testing.T, *crowd)) {
	for name, kind := range map[string]struct {
		each, sends  int
		hangsUpAfter time.Duration
	}{
		"one silent connection each": {1, 0, time.Hour},
		"three hellos each":          {3, helloBytes, time.Hour},
		"hellos that hang up":        {3, helloBytes, trialLength / 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				rig := newPortRig(t, Limits{Connections: crowdRoom, Bytes: 1 << 40})
				scenario(t, &crowd{rig, make([]*Conn, kind.each*crowdAddresses), kind.sends, kind.hangsUpAfter})
			})
		})
	}
}

func TestAFloodFromManyAddressesGivesWayOnceItHasFailedItsTrials(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	forEachCrowd(t, func(t *testing.T, w *crowd) {
		w.run(2*trialLength + time.Second)
		// This goes on until most of the flood's addresses have been forgiven, and tried again.
		for i := range 30 {
			sites := []int{1, 30}[i%2]
			if cut := w.cutOf(fmt.Sprint("192.0.2.", i), sites); cut > 0 {
				t.Fatalf("in round %d, %d of %d sites at a new address were cut", i, cut, sites)
			}
			w.run(time.Second)
		}
	})
}

// sitesCallFromCarrier has so many sites behind the carrier each prove a token and hang up.
func (w *crowd) sitesCallFromCarrier(sites int) {
	for site := range sites {
		c := w.connect(carrier, helloBytes)
		c.Vouch(wire.HashToken(fmt.Sprint(carrier, site)))
		c.Close()
	}
}

func TestSitesThatHaveCalledBeforeAreNotCutEvenAsAFloodBegins(t *testing.T) {
	forEachCrowd(t, func(t *testing.T, w *crowd) {
		const sites = 30
		w.sitesCallFromCarrier(sites)
		w.connect(carrier, 0).Close() // a stranger behind the same carrier
		for range 8 {
			if cut := w.cutOf(carrier, sites); cut > 0 {
				t.Fatalf("%d of %d sites were cut", cut, sites)
			}
		}
	})
}

func TestSitesThatArriveWithAFloodAreNotTakenForIt(t *testing.T) {
	forEachCrowd(t, func(t *testing.T, w *crowd) {
		w.run(crowdTick)
		var cuts []int
		for range 2*trialLength/time.Second + 2 {
			cuts = append(cuts, w.cutOf(carrier, 30))
		}
		if !slices.Contains(cuts, 0) || cuts[len(cuts)-1] > 0 {
			t.Errorf("sites cut in each second: %v", cuts)
		}
	})
}

func TestASiteIsNotClosedForSendingItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 20
		r := newPortRig(t, Limits{Connections: 100, Bytes: room * ConnectionBytes})
		site := r.connect(carrier, helloBytes)
		for address := range room - 1 {
			time.Sleep(time.Millisecond)
			r.connect(fmt.Sprint("10.0.0.", address), helloBytes)
		}
		_, _ = site.Read(make([]byte, requestBytes))
		site.beginRequest(httptest.NewRequest("GET", "/", nil))
		if hits, _ := r.Evictions.Read(); evicted(site) || hits == 0 {
			t.Errorf("after %d evictions, the site is among them: %v", hits, evicted(site))
		}
	})
}

func TestSuspicionEndsAndOneTokenClearsOnlyOneAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPortRig(t, Limits{Connections: 100, Bytes: 1 << 30})
		const other = "192.0.2.2"
		for _, address := range []string{other, carrier} {
			r.connect(address, helloBytes).Vouch(wire.Digest{1})
			r.connect(address, 0)
		}
		time.Sleep(trialLength)
		r.connect("192.0.2.3", 0) // trials are judged when something happens
		if r.connect(carrier, 0).suspect || !r.connect(other, 0).suspect {
			t.Error("the token does not speak for just the address from which it last came")
		}
		time.Sleep(trialLength + maxSuspicion + time.Second)
		if r.connect(other, 0).suspect || len(r.reputations.failures) > 0 {
			t.Error("an address is still suspect")
		}
	})
}

func TestASecondHangUpCountsAtOnceButOnlyAfterAWholeTrial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPortRig(t, Limits{Connections: 100, Bytes: 1 << 30})
		const stranger, stays = "10.0.0.1", trialLength * 3 / 5
		for range 3 {
			r.connect(carrier, helloBytes).Close()
		}
		if r.connect(carrier, helloBytes).suspect {
			t.Error("an address is suspect before any of its sites has had the time to show a token")
		}
		for range 2 {
			c := r.connect(stranger, helloBytes)
			time.Sleep(stays)
			c.Close()
		}
		if !r.connect(stranger, helloBytes).suspect {
			t.Error("an address that has failed a trial, and has hung up again, is not suspect")
		}
	})
}
