package node_test

import (
	"bytes"
	"io"
	"runtime/debug"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// A shard that nobody has read is in no cache in memory, just as after a restart.

const (
	savedSites = 160 // ten in each pool, so that every pool has sums
	labelsFile = "labels/1-0.labels1"
	sumsFile   = "labels/1-0.sums1"
)

var newestLabels = node.Query{Labels: wire.ExactLabels}

// savedCrowd returns once the node has saved shard 0 by itself. Then it can save nothing more.
func savedCrowd(t *testing.T, value byte) *crowd {
	n := startNodes(t, 1, node.ListThresholds{Followed: savedSites, SaveEvery: 10 * time.Millisecond})[0]
	n.saving.shut()
	t.Cleanup(n.saving.open)
	c := newCrowd(n, savedSites, 1, wire.Shape{Classes: 2, Items: 3})
	c.upload(c.sites, 1, value)
	n.saving.open()
	waitUntil(t, "the labels are saved", func() bool {
		_, err := n.Saved.FS.Stat(labelsFile)
		return err == nil
	})
	n.saving.shut()
	waitUntil(t, "the saver has stopped", n.saving.holdsSomeone)
	return c
}

// readCounting also says how many payloads the read took from the disk.
func (c *crowd) readCounting(q node.Query) (v wire.Version, payloads int) {
	before := c.reads.passes()
	v = c.mustRead(q)
	return v, c.reads.passes() - before
}

// blendedFromNothing gives the labels of a cluster that has saved nothing, after the same uploads.
func blendedFromNothing(t *testing.T, upload func(*crowd)) []byte {
	c := newCrowd(startNodes(t, 1, node.ListThresholds{})[0], savedSites, 1, wire.Shape{Classes: 2, Items: 3})
	upload(c)
	return c.mustRead(newestLabels).Labels
}

func TestSavedLabelsSpareTheFirstReadEveryPayload(t *testing.T) {
	t.Parallel()
	want := blendedFromNothing(t, func(c *crowd) { c.upload(c.sites, 1, 7) })
	if got, payloads := savedCrowd(t, 7).readCounting(newestLabels); payloads != 0 || !bytes.Equal(got.Labels, want) {
		t.Errorf("got %v from %d payloads, want %v from none", got.Labels, payloads, want)
	}
}

func TestSavedSumsSpareTheFirstReadThePayloadsThatHaveNotChanged(t *testing.T) {
	t.Parallel()
	const changed = 2 * regions
	want := blendedFromNothing(t, func(c *crowd) {
		c.upload(c.sites, 1, 7)
		c.upload(c.sites[:changed], 2, 40)
	})
	c := savedCrowd(t, 7)
	c.upload(c.sites[:changed], 2, 40)
	if got, payloads := c.readCounting(newestLabels); payloads != 2*changed || !bytes.Equal(got.Labels, want) {
		t.Errorf("got %v from %d payloads, want %v from %d", got.Labels, payloads, want, 2*changed)
	}
}

// The other cluster has given the same version numbers to other uploads, as the survivors of a restore or an override may.
func TestWhatAnotherHistorySavedIsNeverServed(t *testing.T) {
	t.Parallel()
	want := blendedFromNothing(t, func(c *crowd) { c.upload(c.sites, 1, 7) })
	c := savedCrowd(t, 7)
	other := savedCrowd(t, 90)
	for _, name := range []string{labelsFile, sumsFile} {
		writeFile(t, c.Saved.FS, name, readFile(t, other.Saved.FS, name))
	}
	got := c.mustRead(newestLabels)
	if theirs := other.mustRead(newestLabels); theirs.Number != got.Number || bytes.Equal(theirs.Labels, want) {
		t.Fatal("the other cluster must have other labels under the same number")
	}
	if !bytes.Equal(got.Labels, want) {
		t.Errorf("got %v, want %v", got.Labels, want)
	}
}

func TestDamageToSavedLabelsOrSumsIsNeverServed(t *testing.T) {
	t.Parallel()
	// The last bytes before a file's checksum are those of a label, or the upper ones of a total.
	for name, fromEnd := range map[string]int{labelsFile: 5, sumsFile: 9} {
		upload := func(c *crowd) {
			if name == sumsFile {
				c.upload(c.sites[:1], 2, 40) // so that the saved labels are of no use
			}
		}
		want := blendedFromNothing(t, func(c *crowd) {
			c.upload(c.sites, 1, 7)
			upload(c)
		})
		c := savedCrowd(t, 7)
		upload(c)
		b := readFile(t, c.Saved.FS, name)
		b[len(b)-fromEnd] ^= 1
		writeFile(t, c.Saved.FS, name, b)
		if got, payloads := c.readCounting(newestLabels); payloads != savedSites || !bytes.Equal(got.Labels, want) {
			t.Errorf("with %s damaged: got %v from %d payloads, want %v from all", name, got.Labels, payloads, want)
		}
	}
}

func TestSavedLabelsGiveWayBeforeTheDiskIsFull(t *testing.T) {
	t.Parallel()
	c := savedCrowd(t, 7)
	c.diskIsTight.Store(true)
	c.saving.open()
	waitUntil(t, "the files are deleted", func() bool {
		_, err := c.Saved.FS.Stat("labels")
		return err != nil
	})
}

// savedDisk is where a testNode saves labels. It is asked for its free space before each shard is saved, and every second.
type savedDisk struct {
	vfs.FS
	n *testNode
}

func (d savedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if bytes.Contains(debug.Stack(), []byte("(*saver).pass(")) {
		d.n.saving.pass()
	}
	const total = 10 << 30 // of which a tenth is the reserve
	if d.n.diskIsTight.Load() {
		return vfs.DiskUsage{TotalBytes: total, AvailBytes: total / 8}, nil
	}
	return vfs.DiskUsage{TotalBytes: total, AvailBytes: total}, nil
}

func readFile(t *testing.T, fs vfs.FS, name string) []byte {
	file, err := fs.Open(name)
	require(t, err)
	defer file.Close()
	b, err := io.ReadAll(file)
	require(t, err)
	return b
}

func writeFile(t *testing.T, fs vfs.FS, name string, b []byte) {
	file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	require(t, err)
	_, err = file.Write(b)
	require(t, err)
	require(t, file.Close())
}
