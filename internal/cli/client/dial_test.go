package client

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// slowToGreet is a connection to a node that takes so long to reply, and then hangs up.
type slowToGreet struct {
	net.Conn
	after time.Duration
}

func (c slowToGreet) Read([]byte) (int, error) {
	time.Sleep(c.after)
	return 0, net.ErrClosed
}

func (slowToGreet) Write(b []byte) (int, error) { return len(b), nil }
func (slowToGreet) Close() error                { return nil }

// timeToConnect is how long it takes until twenty calls at one node have each had a connection.
func timeToConnect(t *testing.T, role wire.Role, handshake time.Duration) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		dial := func(context.Context, string, string) (net.Conn, error) { return slowToGreet{after: handshake}, nil }
		c, err := New(wire.Credentials{Role: role, Addresses: []string{"https://node1"}}, Options{Dial: dial})
		if err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		var calls sync.WaitGroup
		for range 20 {
			calls.Go(func() { _, _ = c.GenerationAt(t.Context(), 0, "x") })
		}
		calls.Wait()
		took = time.Since(began)
	})
	return took
}

func TestAReaderSparesASlowNodeAStormOfHandshakes(t *testing.T) {
	if took := timeToConnect(t, wire.RoleReader, 100*time.Millisecond); took < 5*time.Second {
		t.Errorf("a slow node had all the handshakes within %v", took)
	}
	if took := timeToConnect(t, wire.RoleReader, time.Millisecond); took > 100*time.Millisecond {
		t.Errorf("a node that is well had them only after %v", took)
	}
	if took := timeToConnect(t, wire.RoleSite, 100*time.Millisecond); took > 100*time.Millisecond {
		t.Errorf("a site's handshakes took %v", took)
	}
}

func TestANodeThatAnswersManyReadsGetsMoreConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := pacedDial(func(context.Context, string, string) (net.Conn, error) { return slowToGreet{}, nil })
		var open net.Conn
		for range dialsAtOnce {
			open, _ = dial(t.Context(), "tcp", "node1")
		}
		go func() {
			for range requestsPerDial {
				time.Sleep(time.Millisecond)
				_, _ = open.Write(nil)
			}
		}()
		began := time.Now()
		if _, err := dial(t.Context(), "tcp", "node1"); err != nil || time.Since(began) != requestsPerDial*time.Millisecond {
			t.Errorf("the dial gave %v after %v", err, time.Since(began))
		}
	})
}
