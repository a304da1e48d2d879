package guard

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

func TestASurplusConnectionCannotHideAHeaderBehindTinyRequests(t *testing.T) {
	const tiny, many = "GET / HTTP/1.1\r\nHost: x\r\n\r\n", 200
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { Vouch(r.Context(), wire.Digest{1}) }))
	s.Listener = Limit(s.Listener, Limits{Connections: 100, Bytes: 1 << 30})
	Attach(s.Config)
	s.Start()
	defer s.Close()

	// answers sends many requests at once, and counts their answers.
	answers := func() (n int) {
		c, err := net.Dial("tcp", s.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		_ = c.SetDeadline(time.Now().Add(time.Minute))
		_, _ = io.WriteString(c, strings.Repeat(tiny, many))
		for r := bufio.NewReader(c); n < many; n++ {
			if _, err := http.ReadResponse(r, nil); err != nil {
				break
			}
		}
		return n
	}
	for range protectedPerToken {
		if n := answers(); n != many {
			t.Fatalf("a protected connection got %d answers of %d", n, many)
		}
	}
	if hidden := answers() * framingBytes; hidden > receivedStep {
		t.Errorf("a surplus connection was let off %d bytes, and can hold a header of that size for nothing", hidden)
	}
}

// A host in the request's line is counted twice by headerSize: in RequestURI and in Host.
func TestASurplusConnectionCannotHideAHeaderBehindALongHost(t *testing.T) {
	t.Run("in its first request", func(t *testing.T) { hideBehindALongHost(t, 0) })
	t.Run("in its second", func(t *testing.T) { hideBehindALongHost(t, 1) })
}

func hideBehindALongHost(t *testing.T, earlierRequests int) {
	conns := make(chan *Conn, 100)
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		Vouch(r.Context(), wire.Digest{1})
		conns <- connOf(r.Context())
	}))
	s.Listener = Limit(s.Listener, Limits{Connections: 100, Bytes: 1 << 30})
	Attach(s.Config)
	s.StartTLS()
	defer s.Close()
	long := "GET http://" + strings.Repeat("a", 8000) + "/ HTTP/1.1\r\nHost: x\r\n\r\n"
	unfinished := "GET / HTTP/1.1\r\n" + strings.Repeat("a:\n", 2600)
	// send says whether the connection is kept.
	var last *Conn
	send := func(texts ...string) bool {
		c, err := tls.Dial("tcp", s.Listener.Addr().String(), &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		r := bufio.NewReader(c)
		for _, text := range texts {
			_, _ = io.WriteString(c, text)
			answer, err := http.ReadResponse(r, nil)
			if err != nil {
				t.Fatal(err)
			}
			if last = <-conns; answer.Close {
				return false
			}
		}
		return true
	}
	const ordinary = "GET / HTTP/1.1\r\nHost: x\r\n\r\n"
	for range protectedPerToken {
		if !send(ordinary) {
			t.Fatal("an ordinary request ended its connection")
		}
	}
	if !send(append(slices.Repeat([]string{ordinary}, earlierRequests), long+unfinished)...) {
		return
	}
	time.Sleep(200 * time.Millisecond)
	if counted := last.received.Load(); counted+receivedStep < int64(len(unfinished)) {
		t.Errorf("the connection holds %d bytes of a header, and %d are counted", len(unfinished), counted)
	}
}
