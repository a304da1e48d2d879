package guard

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

func TestFailuresArePacedAndThenTurnedAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start, reports := NewLogins(), time.Now(), 0
		for i := range 300 {
			delay, report := l.Failed(fmt.Sprintf("[2001:db8::%x]:%d", i, i+1))
			if l.Hold(t.Context(), delay); report {
				reports++
			}
		}
		const address = "[2001:db8::1]:1"
		if took := time.Since(start); took != 10*time.Second || reports != 1 || l.Flooding(address) {
			t.Errorf("300 failures in turn took %v and %d lines of log; flooding: %v", took, reports, l.Flooding(address))
		}
		for range 20 {
			l.Failed(address)
		}
		if other := "192.0.2.1:1"; !l.Flooding(address) || l.Flooding(other) && l.slot(other) != l.slot(address) {
			t.Error("a flood was missed, or blamed on another address")
		}
		if time.Sleep(time.Second); l.Flooding(address) {
			t.Error("the address was not forgiven")
		}
	})
}

func TestStrangersCannotShutASiteOut(t *testing.T) {
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/valid" {
			Vouch(r.Context(), wire.Digest{1})
		}
	}))
	port := Limit(s.Listener, Limits{Connections: 3, Bytes: 1 << 30})
	s.Listener = port
	Attach(s.Config)
	// A caller can read its answer before the port has heard that the request is over.
	ended, follow := make(chan struct{}, 100), s.Config.ConnState
	s.Config.ConnState = func(c net.Conn, state http.ConnState) {
		if follow(c, state); state == http.StateIdle {
			ended <- struct{}{}
		}
	}
	s.Start()
	defer s.Close()
	dial := func() net.Conn {
		c, err := net.Dial("tcp", s.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		return c
	}
	answers := func(c net.Conn, path string) bool {
		_, _ = io.WriteString(c, "GET "+path+" HTTP/1.1\r\nHost: x\r\n\r\n")
		_, err := http.ReadResponse(bufio.NewReader(c), nil)
		return err == nil
	}
	site := dial()
	answers(site, "/valid")
	stranger := dial()
	answers(stranger, "/")
	<-ended
	<-ended
	for range 20 {
		dial()
	}
	second := dial()
	if !answers(second, "/valid") || !answers(site, "/") || answers(stranger, "/") {
		t.Error("a site was shut out, or the oldest stranger was kept")
	}
	if !answers(dial(), "/valid") || answers(dial(), "/valid") {
		t.Error("the limit is not 3")
	}
	open, _ := port.Load()
	evicted, _ := port.Evictions.Read()
	if open != 3 || evicted != 22 {
		t.Errorf("%d are open and %d were evicted", open, evicted)
	}
	site.Close()
	for deadline := time.Now().Add(time.Minute); !answers(dial(), "/valid"); {
		if time.Now().After(deadline) {
			t.Fatal("a closed connection still counts")
		}
	}
}
