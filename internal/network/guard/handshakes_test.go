package guard

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"runtime"
	"testing"
)

// serveTLS reports how each handshake ended, once wake has been called.
func serveTLS(t *testing.T) (address string, wake func(), ended <-chan error) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { inner.Close() })
	paced := PaceHandshakes(&tls.Config{Certificates: certified.TLS.Certificates}, runtime.GOMAXPROCS(0)/2)
	l := tls.NewListener(Limit(inner, Limits{Connections: 1 << 16, Bytes: 1 << 30}), paced)
	results := make(chan error, 1024)
	accept := func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				defer c.Close()
				results <- c.(*tls.Conn).Handshake()
			}()
		}
	}
	return inner.Addr().String(), func() { go accept() }, results
}

// deaf is a caller that never hears a reply.
type deaf struct{ net.Conn }

func (deaf) Read([]byte) (int, error) { return 0, io.EOF }

func sayHello(t *testing.T, address string) net.Conn {
	c, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	_ = tls.Client(deaf{c}, &tls.Config{InsecureSkipVerify: true}).Handshake()
	return c
}

func TestNoHandshakeIsWorkedOutForACallerThatHasGone(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	address, wake, ended := serveTLS(t)
	sayHello(t, address).Close()
	wake()
	if err := <-ended; !errors.Is(err, errHungUp) {
		t.Errorf("got %v", err)
	}
}

func TestCallersThatStallOrLeaveKeepNoTurn(t *testing.T) {
	address, wake, _ := serveTLS(t)
	for range runtime.GOMAXPROCS(0) {
		sayHello(t, address).Close()
		sayHello(t, address)
	}
	wake()
	for range 3 {
		c, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true})
		if err != nil {
			t.Fatal(err)
		}
		c.Close()
	}
}
