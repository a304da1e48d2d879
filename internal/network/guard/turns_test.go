package guard

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

const floodOfHellos = 300

// handshakesBefore has a flood's hellos wait for their turns, and then a site's. It returns how many of the flood's
// handshakes were worked out before the site's.
func handshakesBefore(t *testing.T, siteFrom net.IP) int64 {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has all the loopback addresses")
	}
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	var arrived, flooded atomic.Int64
	allWait, served := make(chan struct{}), make(chan int64, 1)
	// The certificate is chosen within the turn, so the first handshake keeps the only one until all the others wait.
	paced := PaceHandshakes(&tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		<-allWait
		if hello.ServerName == "site" {
			served <- flooded.Load()
		} else {
			flooded.Add(1)
		}
		return &certified.TLS.Certificates[0], nil
	}}, 1)
	awaitTurn := paced.GetConfigForClient
	paced.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		arrived.Add(1)
		return awaitTurn(hello)
	}
	address := serve(t, paced)

	hellos := int64(0)
	call := func(from net.IP, name string) {
		c, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		_ = tls.Client(deaf{c}, &tls.Config{InsecureSkipVerify: true, ServerName: name}).Handshake()
		for hellos++; arrived.Load() < hellos; {
			time.Sleep(100 * time.Microsecond)
		}
	}
	for range floodOfHellos {
		call(strangersAddress, "flood")
	}
	call(siteFrom, "site")
	close(allWait)
	return <-served
}

var strangersAddress = net.IPv4(127, 9, 0, 1)

// The limit leaves room for a site whose goroutine is slow to join the queue.
const fewHandshakes = floodOfHellos / 2

func TestASiteDoesNotWaitBehindAllTheHandshakesOfAnotherAddress(t *testing.T) {
	if n := handshakesBefore(t, net.IPv4(127, 8, 0, 1)); n > fewHandshakes {
		t.Errorf("the site waited for %d of the flood's handshakes", n)
	}
}

// The limit KNOWN-S4. Until it has shown its token, nothing tells this site from the flood.
func TestASiteWaitsBehindTheEarlierHandshakesOfItsOwnAddress(t *testing.T) {
	if n := handshakesBefore(t, strangersAddress); n <= fewHandshakes || n > floodOfHellos {
		t.Errorf("the site waited for %d of the flood's handshakes", n)
	}
}

// The flood replaces each hello as soon as it has been answered, so a round of its addresses never gets shorter.
func TestTheSitesOfOneCarrierDoNotEachWaitForARoundOfAFloodsAddresses(t *testing.T) {
	const floodAddresses, sites = 250, 20
	turns := newTurns(1)
	turns.join(netip.Addr{})
	addressOf := map[*waiter]netip.Addr{}
	join := func(address netip.Addr) { addressOf[turns.join(address)] = address }
	for i := range floodAddresses {
		join(netip.AddrFrom4([4]byte{198, 51, 100, byte(i)}))
	}
	behind := netip.MustParseAddr(carrier)
	for range sites {
		join(behind)
	}
	for given, served := 1, 0; served < sites; given++ {
		if given > 2*(floodAddresses+sites) {
			t.Fatalf("only %d sites were served in %d turns", served, given)
		}
		turns.giveBack()
		for w, address := range addressOf {
			select {
			case <-w.given:
				if delete(addressOf, w); address == behind {
					served++
				} else {
					join(address)
				}
			default:
			}
		}
	}
}

func TestCallersThatLeaveTheQueueOfHandshakesLoseNoTurn(t *testing.T) {
	const callers, atOnce = 200, 2
	turns := newTurns(atOnce)
	done := make(chan struct{})
	for i := range callers {
		closed := make(chan struct{})
		go close(closed)
		go func() {
			if turns.take(netip.AddrFrom4([4]byte{192, 0, 2, byte(i % 3)}), closed) {
				runtime.Gosched()
				turns.giveBack()
			}
			done <- struct{}{}
		}()
	}
	for range callers {
		<-done
	}
	if turns.free != atOnce || turns.arrivals.Len()+turns.round.Len()+len(turns.lines) > 0 {
		t.Errorf("%d turns are free, and %d callers wait in %d lines", turns.free, turns.arrivals.Len(), len(turns.lines))
	}
}
