package server

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"
)

// Two signals that are sent in order may be handled by two threads, and on a busy machine the first thread may be the slower.
func TestAnAnnouncementThatIsOvertakenByTheStopStillCounts(t *testing.T) {
	_, goingDown, stop := WatchMachine(t.Context())
	defer stop()
	if goingDown() {
		t.Fatal("the machine is taken to be going down, with no signal")
	}
	sent := make(chan error)
	time.AfterFunc(time.Millisecond, func() { sent <- syscall.Kill(os.Getpid(), GoingDownSignal) })
	if !goingDown() {
		t.Error("the signal was missed")
	}
	if err := <-sent; err != nil {
		t.Fatal(err)
	}
}

func TestAStopThatTheAnnouncementHasCausedFindsItAnnounced(t *testing.T) {
	ctx, goingDown, stop := WatchMachine(t.Context())
	defer stop()
	if err := syscall.Kill(os.Getpid(), GoingDownSignal); err != nil {
		t.Fatal(err)
	}
	<-ctx.Done()
	if !goingDown() {
		t.Error("the node stops, and does not know why")
	}
}

// A signal reaches its listeners one by one, and the process may be held up between two of them for longer than the grace.
func TestAStopFindsItsAnnouncementWhicheverListenerHearsFirst(t *testing.T) {
	for first, listeners := 0, 1; first < listeners; first++ {
		var hear []context.CancelFunc
		notify := func(parent context.Context, _ ...os.Signal) (context.Context, context.CancelFunc) {
			ctx, cancel := context.WithCancel(parent)
			hear = append(hear, cancel)
			return ctx, cancel
		}
		ctx, goingDown, stop := watchMachine(t.Context(), notify, 0)
		defer stop()
		listeners = len(hear)
		hear[first]()
		if listeners == 1 {
			<-ctx.Done()
		}
		for range 100 { // the grace is over as soon as it begins, and a select chooses at random
			if ctx.Err() != nil && !goingDown() {
				t.Fatalf("listener %d of %d has stopped the node, which does not know why", first+1, listeners)
			}
		}
	}
}
