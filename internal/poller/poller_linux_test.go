package poller

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

func require(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connect returns both ends of a new connection. A test that would hang fails at their deadline instead.
func connect(t *testing.T) (polled *conn, caller *net.TCPConn) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require(t, err)
	defer inner.Close()
	dialled, err := net.Dial("tcp", inner.Addr().String())
	require(t, err)
	accepted, err := Listener(inner).Accept()
	require(t, err)
	for _, c := range []net.Conn{dialled, accepted} {
		t.Cleanup(func() { c.Close() })
		require(t, c.SetDeadline(time.Now().Add(time.Minute)))
	}
	return accepted.(*conn), dialled.(*net.TCPConn)
}

func TestItKeepsTheContractOfAConnection(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		polled, caller := connect(t)
		stop := func() {
			polled.Close()
			caller.Close()
		}
		return polled, caller, stop, polled.SetDeadline(time.Time{})
	})
}

// So many callers keep the poller resting. Each waits for its echo, so one lost wake-up would stop it.
func TestNoByteOfManyCallersGoesUnnoticed(t *testing.T) {
	var callers sync.WaitGroup
	for i := range 64 {
		polled, caller := connect(t)
		callers.Go(func() {
			if _, err := io.CopyBuffer(polled, polled, make([]byte, 100)); err != nil {
				t.Error(err)
			}
		})
		callers.Go(func() {
			defer caller.Close()
			for round := range 200 {
				sent := make([]byte, 1+(i+7*round)%300) // some fill the buffer exactly
				rand.Read(sent)
				got := make([]byte, len(sent))
				_, writeErr := caller.Write(sent)
				_, readErr := io.ReadFull(caller, got)
				if err := errors.Join(writeErr, readErr); err != nil || !bytes.Equal(got, sent) {
					t.Errorf("round %d: the echo differs, or %v", round, err)
					return
				}
			}
		})
	}
	callers.Wait()
}

func TestTheEndIsSeenWhenItComesWithTheLastBytes(t *testing.T) {
	for range 200 {
		polled, caller := connect(t)
		_, err := caller.Write([]byte("last"))
		require(t, errors.Join(err, caller.Close()))
		got, err := io.ReadAll(polled)
		if err != nil || string(got) != "last" {
			t.Fatalf("%q, %v", got, err)
		}
		require(t, polled.Close())
	}
}

func TestAWriteLargerThanTheKernelHoldsArrivesWhole(t *testing.T) {
	polled, caller := connect(t)
	sent := make([]byte, 32<<20)
	rand.Read(sent)
	go func() {
		_, _ = polled.Write(sent) // what arrives shows any failure
		_ = polled.CloseWrite()
	}()
	if got, err := io.ReadAll(caller); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes, %v", len(got), err)
	}
}

func TestACallThatWaitsEnds(t *testing.T) {
	calls := map[string]func(*conn) (int, error){
		"read":  func(c *conn) (int, error) { return c.Read(make([]byte, 1)) },
		"write": func(c *conn) (int, error) { return c.Write(make([]byte, 32<<20)) },
	}
	for name, call := range calls {
		for _, end := range []struct {
			how  string
			do   func(polled *conn, caller *net.TCPConn) error
			want error // nil for any
		}{
			{"its deadline comes", func(c *conn, _ *net.TCPConn) error { return c.SetDeadline(time.Now().Add(time.Millisecond)) }, os.ErrDeadlineExceeded},
			{"its deadline is put in the past", func(c *conn, _ *net.TCPConn) error { return c.SetDeadline(time.Unix(1, 0)) }, os.ErrDeadlineExceeded},
			{"it is closed", func(c *conn, _ *net.TCPConn) error { return c.Close() }, net.ErrClosed},
			{"the caller resets it", func(_ *conn, c *net.TCPConn) error { return errors.Join(c.SetLinger(0), c.Close()) }, nil},
		} {
			polled, caller := connect(t)
			require(t, polled.SetDeadline(time.Time{}))
			time.AfterFunc(20*time.Millisecond, func() { _ = end.do(polled, caller) }) // a failure makes the test hang
			_, err := call(polled)
			timeout, _ := err.(net.Error) // net/http does not unwrap
			if err == nil || end.want != nil && !errors.Is(err, end.want) || timeout.Timeout() != (end.want == os.ErrDeadlineExceeded) {
				t.Errorf("a %s, when %s: %v", name, end.how, err)
			}
		}
	}
}

// net/http ends its watch on an idle connection with a deadline, and then reads the next request from it.
func TestAConnectionCanBeUsedAgainAfterItsDeadline(t *testing.T) {
	polled, caller := connect(t)
	_, err := caller.Write([]byte("a"))
	require(t, errors.Join(err, polled.SetReadDeadline(time.Unix(1, 0))))
	b := make([]byte, 2)
	if _, err := polled.Read(b); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
	require(t, polled.SetReadDeadline(time.Now().Add(time.Minute)))
	if n, err := polled.Read(b); n != 1 || err != nil {
		t.Errorf("%d bytes, %v", n, err)
	}
}
