package peer_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/network/peer"
	"github.com/lanternway/logitx/internal/network/peer/peertest"
)

func listen(t *testing.T, name string, config *tls.Config) *peer.Network {
	n, err := peer.Listen(name, "127.0.0.1:0", config, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = n.Close() })
	return n
}

func TestOnlyProvedNamesAreServed(t *testing.T) {
	authority := peertest.NewAuthority(t)
	server := listen(t, "a", authority.TLS("a"))
	server.Handle("who", func(from string, c net.Conn) { _, _ = io.WriteString(c, from) })
	stranger := peertest.NewAuthority(t).TLS("b")
	stranger.RootCAs = authority.TLS("b").RootCAs

	for _, c := range []struct {
		name, claims    string
		config          *tls.Config
		callee, service string
		want            string
	}{
		{"a member", "b", authority.TLS("b"), "a", "who", "b"},
		{"another's name", "c", authority.TLS("b"), "a", "who", ""},
		{"another authority", "b", stranger, "a", "who", ""},
		{"the wrong callee", "b", authority.TLS("b"), "c", "who", ""},
		{"no such service", "b", authority.TLS("b"), "a", "what", ""},
	} {
		var got []byte
		if conn, err := listen(t, c.claims, c.config).Dial(t.Context(), c.callee, server.Addr(), c.service); err == nil {
			got, _ = io.ReadAll(conn)
		}
		if string(got) != c.want {
			t.Errorf("%s: served as %q, want %q", c.name, got, c.want)
		}
	}
}

func TestCloseEndsHandlers(t *testing.T) {
	authority := peertest.NewAuthority(t)
	server, entered := listen(t, "a", authority.TLS("a")), make(chan struct{})
	server.Handle("sink", func(_ string, c net.Conn) {
		close(entered)
		_, _ = io.Copy(io.Discard, c)
	})
	if _, err := listen(t, "b", authority.TLS("b")).Dial(t.Context(), "a", server.Addr(), "sink"); err != nil {
		t.Fatal(err)
	}
	<-entered
	if err := server.Close(); err != nil {
		t.Fatal(err)
	}
}

// A search through a stranger's intermediates can take a hundred checks of signatures, with keys of its choosing.
// That the chain here is refused, although it is valid, shows that no search is made.
func TestACallersIntermediateCertificatesAreNotLookedAt(t *testing.T) {
	authority := peertest.NewAuthority(t)
	server := listen(t, "a", authority.TLS("a"))
	server.Handle("who", func(from string, c net.Conn) { _, _ = io.WriteString(c, from) })
	conn, err := listen(t, "b", authority.TLSByIntermediate("b")).Dial(t.Context(), "a", server.Addr(), "who")
	if err != nil {
		return
	}
	if got, _ := io.ReadAll(conn); len(got) > 0 {
		t.Errorf("served as %q", got)
	}
}

// TEST-101. A stranger's handshake that never gives back its turn stands for a flood that always has one waiting.
func TestAPeerWaitsForNoStrangersHandshakeOnceItHasBeenCalled(t *testing.T) {
	authority := peertest.NewAuthority(t)
	config := authority.TLS("a")
	own := config.Certificates[0]
	held, released := make(chan struct{}), t.Context().Done()
	var strangers atomic.Int64
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if hello.ServerName == "flood" {
			if strangers.Add(1) == int64(max(1, runtime.GOMAXPROCS(0)/4)) {
				close(held)
			}
			<-released
		}
		return &own, nil
	}
	a, b := listen(t, "a", config), listen(t, "b", authority.TLS("b"))
	for _, n := range []*peer.Network{a, b} {
		n.Handle("who", func(from string, c net.Conn) { _, _ = io.WriteString(c, from) })
	}
	ask := func(from, to *peer.Network, name string, timeout time.Duration) string {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		conn, err := from.Dial(ctx, name, to.Addr(), "who")
		if err != nil {
			return err.Error()
		}
		defer conn.Close()
		got, _ := io.ReadAll(conn)
		return string(got)
	}
	for range runtime.GOMAXPROCS(0) {
		go func() {
			_, _ = (&tls.Dialer{Config: &tls.Config{ServerName: "flood"}}).DialContext(t.Context(), "tcp", a.Addr())
		}()
	}
	<-held
	if got := ask(b, a, "a", 100*time.Millisecond); got == "b" {
		t.Fatal("the strangers hold up nobody, so this test shows nothing")
	}
	if got := ask(a, b, "b", time.Minute); got != "a" {
		t.Fatalf("the flooded node cannot call out: %s", got)
	}
	for range 40 { // more than one pass protects at a time
		if got := ask(b, a, "a", time.Minute); got != "b" {
			t.Fatalf("the peer was kept out: %s", got)
		}
	}
}
