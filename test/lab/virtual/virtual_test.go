package virtual_test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/test/knownbug"
	"github.com/lanternway/logitx/test/lab/virtual"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestTimePassesWhileAGoroutineWaitsForAMutex(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var mu sync.RWMutex
		for _, lock := range []sync.Locker{&mu, mu.RLocker()} {
			began := time.Now()
			mu.Lock()
			time.AfterFunc(time.Minute, mu.Unlock)
			lock.Lock()
			waited := time.Since(began)
			lock.Unlock()
			if waited != time.Minute {
				t.Errorf("it waited for %v", waited)
			}
		}
	})
}

func TestNothingOfAPausedProcessRunsUntilItIsResumed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		began := time.Now()
		woke := make(chan time.Duration, 4)
		wake := func() { woke <- time.Since(began) }
		nudge := make(chan struct{})
		p := virtual.Start(func() int {
			time.AfterFunc(2*time.Second, wake)
			ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
			defer cancel()
			context.AfterFunc(ctx, wake)
			go func() {
				<-nudge
				wake()
			}()
			time.Sleep(2 * time.Second)
			wake()
			select {}
		})
		time.Sleep(time.Second)
		p.Pause()
		close(nudge)
		time.Sleep(9 * time.Second)
		p.Resume()
		for range cap(woke) {
			if at := <-woke; at != 10*time.Second {
				t.Errorf("something ran after %v", at)
			}
		}
	})
}

func TestAKilledProcessRunsNoMoreAndLosesItsSockets(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const address = "127.0.0.1:7000"
		var steps atomic.Int64
		p := virtual.Start(func() int {
			defer steps.Add(1000)
			c := must(must(net.Listen("tcp", address)).Accept())
			must(c.Write([]byte("last words")))
			for {
				time.Sleep(time.Second)
				steps.Add(1)
			}
		})
		c := must(net.Dial("tcp", address))
		time.Sleep(2500 * time.Millisecond)
		p.Kill()
		p.Resume()
		time.Sleep(time.Minute)
		if steps.Load() != 2 || p.ExitCode() != virtual.Killed {
			t.Errorf("it took %d steps, and ended with %d", steps.Load(), p.ExitCode())
		}
		if got, err := io.ReadAll(c); string(got) != "last words" || err != nil {
			t.Errorf("its caller read %q and %v", got, err)
		}
		if _, err := net.Dial("tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a new call got %v", err)
		}
		must(net.Listen("tcp", address))
	})
}

func TestExitEndsOnlyTheCallersProcess(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		p := virtual.Start(func() int {
			time.AfterFunc(time.Second, func() { os.Exit(3) })
			time.Sleep(2 * time.Second)
			t.Error("it went on")
			return 0
		})
		<-p.Done
		time.Sleep(time.Minute)
		if p.ExitCode() != 3 {
			t.Errorf("it ended with %d", p.ExitCode())
		}
	})
}

func TestAPausedProcessTakesConnectionsAndBytesUntilItsBufferIsFull(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const address = "127.0.0.1:7000"
		received := make(chan int64)
		p := virtual.Start(func() int {
			received <- must(io.Copy(io.Discard, must(must(net.Listen("tcp", address)).Accept())))
			return 0
		})
		time.Sleep(time.Second)
		p.Pause()
		c := must(net.Dial("tcp", address))
		c.SetWriteDeadline(time.Now().Add(time.Minute))
		written, err := c.Write(make([]byte, 16<<20))
		if written == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%d bytes were taken, and then came %v", written, err)
		}
		c.Close()
		p.Resume()
		if got := <-received; got != int64(written) {
			t.Errorf("%d of %d bytes arrived", got, written)
		}
	})
}

func TestClosingWithBytesUnreadResetsTheConnection(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		l := must(net.Listen("tcp", "127.0.0.1:0"))
		c := must(net.Dial("tcp", l.Addr().String()))
		must(c.Write([]byte("unread")))
		must(l.Accept()).Close()
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("reading gave %v", err)
		}
		if _, err := c.Write([]byte("more")); !errors.Is(err, syscall.EPIPE) {
			t.Errorf("writing gave %v", err)
		}
	})
}

func TestTheHostsFreeSpaceIsHidden(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var stat syscall.Statfs_t
		err := syscall.Statfs(t.TempDir(), &stat)
		if free := stat.Bavail * uint64(stat.Frsize); err != nil || free != 100<<30 {
			t.Errorf("%d bytes are free, with the error %v", free, err)
		}
	})
}

// knownbug.Expect passes only if the body fails, and if each failure has a symptom.
func TestAFailureInVirtualTimeFailsTheTest(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds a second test binary")
	}
	if knownbug.Expect(t, "none", "on purpose") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		t.Log("this is no failure")
		virtual.Start(func() int { select {} }).Kill() // which leaves a goroutine behind
		t.Error("this fails on purpose")
	})
}
