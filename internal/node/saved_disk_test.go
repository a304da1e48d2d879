package node_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// savedPatience is ten of the node's looks at its free space, and a thousand of these tests' passes of the saver.
const savedPatience = 10 * time.Second

func (d savedDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	d.n.openingSaved.pass()
	return d.FS.Open(name, options...)
}

func (n *testNode) hasSavedFile(name string) bool {
	_, err := n.Saved.FS.Stat(name)
	return err == nil
}

func soon(holds func() bool) bool {
	for began := time.Now(); time.Since(began) < savedPatience; time.Sleep(2 * time.Millisecond) {
		if holds() {
			return true
		}
	}
	return false
}

// Under a user's quota, or with no inodes left, the disk shows free space and refuses writes all the same.
func TestSavedLabelsGiveWayWhenAQuotaStopsTheLog(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, node.ListThresholds{Followed: savedSites, SaveEvery: 10 * time.Millisecond})
	leader, follower := nodes[0], nodes[1]
	c := newCrowd(leader, savedSites, 1, wire.Shape{Classes: 2, Items: 3})
	c.upload(c.sites, 1, 7)
	waitUntil(t, "the follower has saved sums", func() bool { return follower.hasSavedFile(sumsFile) })

	follower.noRoomForLog.Store(true)
	defer follower.noRoomForLog.Store(false)
	waitUntil(t, "the follower says that it has no room", func() bool {
		return strings.Contains(strings.Join(leader.Status(t.Context()).Summary, " "), "cannot write its log")
	})
	if !soon(func() bool { return !follower.hasSavedFile(sumsFile) }) {
		t.Error("the node is stalled for lack of room, and keeps files that it could work out again")
	}
}

// The space may be back within one pause of the saver, if only because the files have gone.
func TestLabelsAreSavedAgainAfterAShortLackOfRoom(t *testing.T) {
	t.Parallel()
	c := savedCrowd(t, 7) // the saver is held before it looks at the free space
	c.diskIsTight.Store(true)
	waitUntil(t, "the files are deleted", func() bool { return !c.hasSavedFile(labelsFile) })
	c.diskIsTight.Store(false)
	c.saving.open()
	if !soon(func() bool { return c.hasSavedFile(labelsFile) }) {
		t.Error("the labels of a shard that does not change were not saved again")
	}
}

// The watcher of the disk does not see these files, so the node goes on saying that it serves.
func TestAReadDoesNotDependOnASavedFileThatHangs(t *testing.T) {
	t.Parallel()
	want := blendedFromNothing(t, func(c *crowd) { c.upload(c.sites, 1, 7) })
	c := savedCrowd(t, 7)
	c.openingSaved.shut()
	var got wire.Version
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		got, err = c.read(newestLabels)
	}()
	waitUntil(t, "the read tries the saved file", c.openingSaved.holdsSomeone)
	select {
	case <-done:
	case <-time.After(savedPatience):
		t.Errorf("the read still waits after %v, though every payload can be read", savedPatience)
	}
	c.openingSaved.open()
	<-done
	if err != nil || !bytes.Equal(got.Labels, want) {
		t.Errorf("got %v (%v), want %v", got.Labels, err, want)
	}
}
