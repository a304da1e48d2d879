package guard

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/lanternway/logitx/internal/wire"
)

func TestAnIdleStandbyGivesWayToANewcomer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPortRig(t, Limits{Connections: 4, Bytes: 1 << 30})
		plain, standby := new(http.Request), &http.Request{Header: http.Header{wire.StandbyHeader: {"1"}}}
		begin := func(token byte, request *http.Request) *Conn {
			c := r.connect(carrier, helloBytes)
			c.beginRequest(request)
			c.Vouch(wire.Digest{token})
			return c
		}
		inUse, asking, ordinary, idle := begin(1, standby), begin(2, standby), begin(3, plain), begin(4, standby)
		inUse.endRequest()
		inUse.beginRequest(plain)
		ordinary.endRequest()
		idle.endRequest()

		if evicted(begin(5, plain)) || !evicted(idle) {
			t.Error("a standby kept a site out")
		}
		if !evicted(r.connect(carrier, 0)) || evicted(inUse) || evicted(asking) || evicted(ordinary) {
			t.Error("a protected connection that was no idle standby was closed")
		}
	})
}
