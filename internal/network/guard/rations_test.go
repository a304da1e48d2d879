package guard

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// heldReaders keeps readers waiting, and counts the other handshakes.
type heldReaders struct {
	waiting, release chan struct{}
	handshakes       atomic.Int32
}

func (h *heldReaders) AwaitReader(context.Context) error {
	h.waiting <- struct{}{}
	<-h.release
	return nil
}

func (h *heldReaders) AwaitHandshake(context.Context) error {
	h.handshakes.Add(1)
	return nil
}

func TestASiteShakesHandsWhileAReaderWaitsForItsRation(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	rations := &heldReaders{waiting: make(chan struct{}), release: make(chan struct{})}
	port := Limit(inner, Limits{Connections: 16, Bytes: 1 << 30})
	port.Rations = rations
	l := tls.NewListener(port, PaceHandshakes(&tls.Config{Certificates: certified.TLS.Certificates, NextProtos: []string{"http/1.1"}}, 1))
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				defer c.Close()
				_ = c.(*tls.Conn).Handshake()
			}()
		}
	}()
	dial := func(protocols ...string) error {
		c, err := tls.Dial("tcp", inner.Addr().String(), &tls.Config{InsecureSkipVerify: true, NextProtos: protocols})
		if err == nil {
			c.Close()
		}
		return err
	}
	reader := make(chan error, 1)
	go func() { reader <- dial("http/1.1", wire.ReaderProtocol) }()
	select {
	case <-rations.waiting:
	case err := <-reader:
		t.Fatalf("the reader did not wait: %v", err)
	}
	if err := dial("http/1.1"); err != nil || rations.handshakes.Load() != 1 {
		t.Errorf("the site got %v, after %d rations", err, rations.handshakes.Load())
	}
	close(rations.release)
	if err := <-reader; err != nil {
		t.Errorf("the reader got %v", err)
	}
}
