package guard

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// fakeConn always has something to read, and remembers whether it was closed.
type fakeConn struct {
	net.Conn
	from   string
	closed atomic.Bool
}

func (c *fakeConn) Read(b []byte) (int, error) { return len(b), nil }

func (c *fakeConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(c.from), 1))
}

func (c *fakeConn) Close() error {
	c.closed.Store(true)
	return nil
}

type fakeListener struct {
	net.Listener
	next net.Conn
}

func (l *fakeListener) Accept() (net.Conn, error) { return l.next, nil }

// portRig makes connections to a port, and checks at the end of the test that closing them leaves nothing behind.
type portRig struct {
	*Port
	all []*Conn
}

func newPortRig(t *testing.T, limits Limits) *portRig {
	r := &portRig{Port: Limit(&fakeListener{}, limits)}
	t.Cleanup(func() {
		if open, bytes := r.Load(); open > limits.Connections || bytes > limits.Bytes {
			t.Errorf("%d connections and %d bytes are over the limits", open, bytes)
		}
		for _, c := range r.all {
			c.Close()
		}
		if open, bytes := r.Load(); open != 0 || bytes != 0 || len(r.groups)+len(r.ordinary)+len(r.suspects)+r.unprotected+len(r.protected)+r.idleSurplus.Len() > 0 || r.lingering != 0 {
			t.Errorf("closed connections are remembered: %d are open, with %d bytes", open, bytes)
		}
	})
	return r
}

// connect returns a connection from which so many bytes have been read.
func (r *portRig) connect(from string, sends int) *Conn {
	r.Listener.(*fakeListener).next = &fakeConn{from: from}
	accepted, _ := r.Accept()
	r.all = append(r.all, Of(accepted))
	_, _ = accepted.Read(make([]byte, sends))
	return Of(accepted)
}

func evicted(c *Conn) bool { return c.Conn.(*fakeConn).closed.Load() }

const (
	carrier    = "192.0.2.1"
	helloBytes = 1500
)

func TestAFloodDisplacesItselfAndNotAHandshake(t *testing.T) {
	for name, flood := range map[string]func(*portRig){
		"handshakes from another address":    func(r *portRig) { r.connect("192.0.2.2", helloBytes) },
		"silence from the same address":      func(r *portRig) { r.connect(carrier, 0) },
		"long headers from the same address": func(r *portRig) { r.connect(carrier, 0).Read(make([]byte, 16<<10)) },
		"one token from the same address":    func(r *portRig) { r.connect(carrier, helloBytes).Vouch(wire.Digest{1}) },
	} {
		for bound, limits := range map[string]Limits{"descriptors": {100, 1 << 30}, "memory": {1 << 16, 4 << 20}} {
			scenario := func(t *testing.T) {
				r := newPortRig(t, limits)
				honest := r.connect(carrier, helloBytes)
				for range 2000 {
					flood(r)
				}
				if hits, _ := r.Evictions.Read(); evicted(honest) || hits == 0 {
					t.Errorf("after %d evictions, the honest caller is among them: %v", hits, evicted(honest))
				}
			}
			// Nothing here closes an evicted connection, so the port pauses, which costs no time in a bubble.
			t.Run(name+", bound by "+bound, func(t *testing.T) { synctest.Test(t, scenario) })
		}
	}
}

func TestAnIPv6NetworkIsOneCaller(t *testing.T) {
	r := newPortRig(t, Limits{Connections: 100, Bytes: 1 << 40})
	var honest []*Conn
	for subnet := range 1000 {
		r.connect(fmt.Sprintf("2001:db8:1:%x::1", subnet), helloBytes)
		if subnet%50 == 0 {
			honest = append(honest, r.connect("2001:db8:2::1", helloBytes))
		}
	}
	if slices.ContainsFunc(honest, evicted) {
		t.Error("a flood from one /48 displaced the sites of another")
	}
}

func TestOneTokenCannotShutAnotherOut(t *testing.T) {
	r := newPortRig(t, Limits{Connections: protectedPerToken + 2, Bytes: 1 << 30})
	connect := func(token byte) *Conn {
		c := r.connect(carrier, 0)
		c.Vouch(wire.Digest{token})
		return c
	}
	for range 100 {
		connect(1)
	}
	other := connect(2)
	for range 100 {
		connect(1)
	}
	if evicted(other) {
		t.Error("the other site's connection was closed")
	}
}

func TestPeersAreOutsideTheLimits(t *testing.T) {
	r := newPortRig(t, Limits{Connections: 2, Bytes: 1 << 30})
	var peers []*Conn
	for range 10 {
		peer := r.connect(carrier, helloBytes)
		peer.Trust()
		_, _ = peer.Read(make([]byte, 1<<20))
		peers = append(peers, peer)
		r.connect(carrier, helloBytes)
	}
	for i, peer := range peers {
		if evicted(peer) {
			t.Errorf("peer %d was closed", i)
		}
	}
}

func TestNewcomersPauseUntilEvictedConnectionsHaveEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPortRig(t, Limits{Connections: 100, Bytes: 2 * ConnectionBytes})
		r.connect(carrier, helloBytes)
		second := r.connect(carrier, helloBytes)
		const endsAfter = maxPause / 2
		time.AfterFunc(endsAfter, func() { second.Close() })
		began := time.Now()
		newcomer := r.connect(carrier, 0)
		if paused := time.Since(began); paused != 0 {
			t.Errorf("accepting paused for %v, which holds up every caller", paused)
		}
		_, _ = newcomer.Read(make([]byte, helloBytes))
		if paused := time.Since(began); !evicted(second) || paused != endsAfter {
			t.Errorf("the newcomer paused for %v; the second was evicted: %v", paused, evicted(second))
		}
	})
}

func TestSitesThatHangUpTogetherDoNotPauseThePort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPortRig(t, Limits{Connections: 1000, Bytes: 10 * ConnectionBytes})
		began := time.Now()
		for site := range byte(200) {
			c := r.connect(carrier, helloBytes)
			c.Vouch(wire.Digest{1, site})
			r.forget(c) // and it is not closed, because its handler is still waiting
		}
		if paused := time.Since(began); paused != 0 {
			t.Errorf("the port paused for %v", paused)
		}
	})
}

func TestAnIdleConnectionIsClosedBeforeOneThatAwaitsItsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPortRig(t, Limits{Connections: 2, Bytes: 1 << 30})
		awaiting := r.connect(carrier, 16<<10)
		idle := r.connect("192.0.2.2", helloBytes)
		idle.endRequest()
		r.connect("192.0.2.3", helloBytes)
		if evicted(awaiting) || !evicted(idle) {
			t.Errorf("closed the one that awaits its answer: %v; closed the idle one: %v", evicted(awaiting), evicted(idle))
		}
	})
}

// net/http answers a failed read with a 400, which a client would take as final.
func TestNothingCanBeWrittenAfterAReadFailsForEviction(t *testing.T) {
	r := newPortRig(t, Limits{Connections: 1, Bytes: 1 << 30})
	c := r.connect(carrier, helloBytes)
	r.forget(c) // as an eviction does, a moment before it closes the socket
	_, err := c.Read(make([]byte, 1))
	if err == nil || !evicted(c) {
		t.Errorf("the read gave the error %v; the socket is closed: %v", err, evicted(c))
	}
}
