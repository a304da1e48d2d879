package guard

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestASiteShakesHandsWhileAReaderWaitsForItsRation(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	waiting, release := make(chan struct{}), make(chan struct{})
	port := Limit(inner, Limits{Connections: 16, Bytes: 1 << 30})
	port.AwaitReader = func(context.Context) error {
		waiting <- struct{}{}
		<-release
		return nil
	}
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
	case <-waiting:
	case err := <-reader:
		t.Fatalf("the reader did not wait: %v", err)
	}
	if err := dial("http/1.1"); err != nil {
		t.Errorf("the site got %v", err)
	}
	close(release)
	if err := <-reader; err != nil {
		t.Errorf("the reader got %v", err)
	}
}
