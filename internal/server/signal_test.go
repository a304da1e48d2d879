package server

import (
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
