package link

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

func listen(t *testing.T) net.Listener {
	t.Helper()
	listener, err := listenLoopback()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func serve(t *testing.T, handle func(net.Conn)) string {
	listener := listen(t)
	go accept(listener, func(c net.Conn) {
		defer c.Close()
		handle(c)
	})
	return listener.Addr().String()
}

func echo(c net.Conn) { pump(c, c) }

func dial(t *testing.T, l *Link, addr string) net.Conn {
	t.Helper()
	c, err := l.Dial(t.Context(), "tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func checkEcho(t *testing.T, c net.Conn, size int) {
	t.Helper()
	want := make([]byte, size)
	rand.Read(want)
	go func() {
		c.Write(want)
		closeWrite(c)
	}()
	got, err := io.ReadAll(c)
	if err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%d of %d bytes came back, with error %v", len(got), size, err)
	}
}

var kinds = map[string]func() *Link{
	"plain": func() *Link { return New(Spec{}, 1) },
	"lossy": func() *Link {
		return New(Spec{Kbit: 50_000, RTT: 2 * time.Millisecond, Jitter: time.Millisecond, Loss: 0.01}, 1)
	},
	"may fall silent": func() *Link {
		l := New(Spec{}, 1)
		l.Silent = func(Direction) bool { return false }
		return l
	},
}

func TestBytesArriveWholeAndAreCounted(t *testing.T) {
	for name, newLink := range kinds {
		t.Run(name, func(t *testing.T) {
			const size = 3 << 19
			l := newLink()
			checkEcho(t, dial(t, l, serve(t, echo)), size)
			if sent, received := l.Bytes(); sent != size || received != size {
				t.Errorf("counted %d sent and %d received, want %d", sent, received, size)
			}
		})
	}
}

func TestOutagesCutBothEndsAndOverlap(t *testing.T) {
	for name, newLink := range kinds {
		t.Run(name, func(t *testing.T) {
			l, ended := newLink(), make(chan error, 2)
			addr := serve(t, func(c net.Conn) { ended <- pump(c, c) })
			c := dial(t, l, addr)
			c.Write([]byte{1})
			c.Read(make([]byte, 1))

			endFirst, endSecond := l.Outage(), l.Outage()
			if _, err := c.Read(make([]byte, 1)); err == nil || err == io.EOF {
				t.Errorf("the client read %v, want a failure", err)
			}
			if err := <-ended; err == io.EOF {
				t.Error("the server saw a clean end")
			}
			endFirst()
			endFirst()
			if _, err := l.Dial(t.Context(), "tcp", addr); !errors.Is(err, ErrDown) {
				t.Errorf("dial in the second outage: %v", err)
			}
			endSecond()
			checkEcho(t, dial(t, l, addr), 100)
		})
	}
}

func TestASlowLinkHoldsBackTheSender(t *testing.T) {
	l := New(Spec{Kbit: 1}, 1)
	c := dial(t, l, serve(t, echo))
	c.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	n, err := c.Write(make([]byte, 1<<20))
	if !errors.Is(err, os.ErrDeadlineExceeded) || n > 64<<10 {
		t.Errorf("wrote %d bytes, with error %v", n, err)
	}
	l.Outage()
}

func TestSilenceIsOneWayAndLosesNothing(t *testing.T) {
	var silent atomic.Bool
	l := New(Spec{}, 1)
	l.Silent = func(d Direction) bool { return d == In && silent.Load() }
	answered := make(chan struct{})
	addr := serve(t, func(c net.Conn) {
		io.CopyN(c, c, 4)
		c.Close()
		close(answered)
	})
	c := dial(t, l, addr)

	silent.Store(true)
	io.WriteString(c, "ping")
	<-answered
	c.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if n, err := c.Read(make([]byte, 4)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes and %v through the silence", n, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := l.Dial(ctx, "tcp", addr); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("dial in the silence: %v", err)
	}

	silent.Store(false)
	c.SetReadDeadline(time.Time{})
	if got, err := io.ReadAll(c); string(got) != "ping" || err != nil {
		t.Errorf("after the silence: %q, %v", got, err)
	}
}

func TestForwardTakesAtLeastTheLinksTime(t *testing.T) {
	listener := listen(t)
	go New(Spec{Kbit: 8000, RTT: 50 * time.Millisecond}, 1).Forward(listener, serve(t, echo))
	start := time.Now()
	checkEcho(t, dial(t, New(Spec{}, 1), listener.Addr().String()), 200_000)
	// A round trip to connect, 200 ms to send, and a round trip for the last byte.
	if took := time.Since(start); took < 300*time.Millisecond {
		t.Errorf("took only %v", took)
	}
}

func TestProxyCarriesHTTPS(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	l, listener := New(Spec{RTT: time.Millisecond}, 1), listen(t)
	go l.Proxy(listener)
	client := server.Client()
	client.Transport.(*http.Transport).Proxy = http.ProxyURL(&url.URL{Host: listener.Addr().String()})

	response, err := client.Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	l.Outage()
	if _, err := client.Get(server.URL); err == nil {
		t.Error("a request passed in an outage")
	}
}
