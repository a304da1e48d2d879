package calls_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/network/calls"
)

// connect gives a client whose every connection is served by serve, and counts those.
func connect(t *testing.T, serve func(net.Conn)) (call func(context.Context, string) (string, error), dials *atomic.Int32) {
	var servers sync.WaitGroup
	dials = new(atomic.Int32)
	client := calls.NewClient(func(context.Context, calls.Address) (net.Conn, error) {
		dials.Add(1)
		near, far := net.Pipe()
		servers.Go(func() { serve(far) })
		return near, nil
	})
	t.Cleanup(func() {
		client.Close()
		servers.Wait()
	})
	return func(ctx context.Context, request string) (string, error) {
		answer, err := client.Call(ctx, calls.Address{Name: "peer"}, []byte(request))
		return string(answer), err
	}, dials
}

// echoAfter takes each request for a duration.
func echoAfter(ctx context.Context, request, dst []byte) []byte {
	wait, _ := time.ParseDuration(string(request))
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return append(dst, request...)
}

func TestManySlowCallsShareOneConnectionAndDoNotWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call, dials := connect(t, func(c net.Conn) { calls.Serve(c, echoAfter) })
		var callers sync.WaitGroup
		for i := range 500 {
			callers.Go(func() {
				wait, began := time.Duration(500-i)*20*time.Millisecond, time.Now()
				if got, err := call(t.Context(), fmt.Sprint(wait)); got != fmt.Sprint(wait) || time.Since(began) != wait {
					t.Errorf("a call of %v got %q after %v: %v", wait, got, time.Since(began), err)
				}
			})
		}
		callers.Wait()
		if dials.Load() != 1 {
			t.Errorf("they took %d connections", dials.Load())
		}
	})
}

func TestACallThatIsGivenUpEndsAtThePeerAndKeepsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var working atomic.Int32
		call, dials := connect(t, func(c net.Conn) {
			calls.Serve(c, func(ctx context.Context, request, dst []byte) []byte {
				working.Add(1)
				defer working.Add(-1)
				return echoAfter(ctx, request, dst)
			})
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := call(ctx, "1h"); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		synctest.Wait()
		if working.Load() != 0 {
			t.Error("the peer still works")
		}
		if got, err := call(t.Context(), "1s"); got != "1s" || dials.Load() != 1 {
			t.Errorf("the next call got %q on connection %d: %v", got, dials.Load(), err)
		}
	})
}

func TestASilentPeerIsDialledAgainAndIsNotTakenForAbsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var paused atomic.Bool
		paused.Store(true)
		call, _ := connect(t, func(c net.Conn) {
			if paused.Load() {
				_, _ = io.Copy(io.Discard, c)
			}
			calls.Serve(c, echoAfter)
		})
		began := time.Now()
		if _, err := call(t.Context(), "0s"); err == nil || errors.Is(err, calls.ErrAbsent) || time.Since(began) > 2*time.Second {
			t.Fatalf("after %v the call ended with %v", time.Since(began), err)
		}
		paused.Store(false)
		if got, err := call(t.Context(), "0s"); got != "0s" {
			t.Error(err)
		}
	})
}

func TestAPeerWithoutTheServiceCostsFewHandshakesAndIsFoundOnceItHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offers atomic.Bool
		call, dials := connect(t, func(c net.Conn) {
			if offers.Load() {
				calls.Serve(c, echoAfter)
			}
			_ = c.Close()
		})
		for range 1000 {
			if _, err := call(t.Context(), "0s"); !errors.Is(err, calls.ErrAbsent) {
				t.Fatal(err)
			}
			time.Sleep(time.Millisecond)
		}
		if dials.Load() > 3 {
			t.Errorf("a second of calls took %d connections", dials.Load())
		}
		offers.Store(true)
		time.Sleep(time.Second)
		if got, err := call(t.Context(), "0s"); got != "0s" {
			t.Error(err)
		}
	})
}
