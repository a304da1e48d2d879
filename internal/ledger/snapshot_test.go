package ledger_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// hookedFS calls a hook before each file is created.
type hookedFS struct {
	vfs.FS
	hook func()
}

func (fs hookedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.hook()
	return fs.FS.Create(name, category)
}

// A snapshot fills its sender's link, so the sender is judged slow and hands over the lead. The same then befalls the next leader.
func TestALaggardCatchesUpThoughTheLeadMovesDuringEachSnapshot(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := newCluster(t, 3, 4<<10)
	leader, followers := c.leader()
	laggard, other := followers[0], followers[1]
	laggard.kill()
	for range 3 {
		leader.write(1000)
		time.Sleep(1200 * time.Millisecond) // a checkpoint, after which the logs are trimmed
	}

	// The test's machine saves itself as the last step of a restore. That is where the snapshot is held up.
	arriving, arrive, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
	defer close(ended)
	laggard.isolated.Store(true)
	laggard.start()
	m, seen := laggard.machine, int32(0)
	m.mu.Lock()
	m.fs = hookedFS{m.fs, func() {
		if restores := m.restores.Load(); restores > seen {
			seen = restores
			select {
			case arriving <- struct{}{}:
				<-arrive
			case <-ended:
			}
		}
	}}
	m.mu.Unlock()
	laggard.isolated.Store(false)

	deadline := time.Now().Add(3 * waitTimeout)
	for snapshots := 0; laggard.Ready() != nil; {
		if time.Now().After(deadline) {
			t.Fatalf("the node still says: %s", laggard.Status().Why)
		}
		select {
		case <-arriving:
		case <-time.After(50 * time.Millisecond):
			continue
		}
		sender, next := leader, other
		if next.Leads() {
			sender, next = next, sender
		}
		next.write(1) // so that its snapshot is a later one
		for began := time.Now(); !next.Leads() && time.Since(began) < 7*time.Second; time.Sleep(50 * time.Millisecond) {
			sender.SetSlow(true)
		}
		sender.SetSlow(false)
		time.Sleep(3500 * time.Millisecond) // a real snapshot takes minutes
		arrive <- struct{}{}
		if snapshots++; snapshots == 5 {
			t.Fatalf("the node has restored %d whole snapshots, and still says: %s", snapshots, laggard.Status().Why)
		}
	}
}

func TestALeaderThatCannotBeginASnapshotLetsAnotherTry(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := newCluster(t, 3, 4<<10)
	leader, followers := c.leader()
	leader.machine.noRoom.Lock()
	defer leader.machine.noRoom.Unlock()
	wiped := followers[0]
	wiped.kill()
	wiped.wipe()
	for range 3 { // after which the log no longer has its first entries
		saved := leader.machine.saved.Load()
		c.until("the leader has made a checkpoint", func() bool {
			leader.write(100)
			return leader.machine.saved.Load() > saved
		})
	}
	wiped.start()
	c.until("the wiped node has caught up", func() bool { return wiped.Ready() == nil })
}
