package payload

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A timedDisk takes perMiB for what a sync makes durable, shared among the syncs that are under way, and then latency.
type timedDisk struct {
	vfs.FS
	perMiB, latency time.Duration
	turn            chan struct{}
}

func (d *timedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	return &timedFile{File: f, disk: d}, err
}

type timedFile struct {
	vfs.File
	disk       *timedDisk
	dirtyBytes int
}

func (f *timedFile) Write(b []byte) (int, error) {
	f.dirtyBytes += len(b)
	return f.File.Write(b)
}

func (f *timedFile) SyncData() error {
	const turnBytes = 256 << 10
	for ; f.dirtyBytes > 0; f.dirtyBytes -= min(f.dirtyBytes, turnBytes) {
		f.disk.turn <- struct{}{}
		time.Sleep(f.disk.perMiB * time.Duration(min(f.dirtyBytes, turnBytes)) >> 20)
		<-f.disk.turn
	}
	time.Sleep(f.disk.latency)
	return f.File.SyncData()
}

// answersToBacklog gives the times at which so many chunks, which all come at once, are answered.
func answersToBacklog(t *testing.T, chunks int, perMiB, latency time.Duration) (answers []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		options := testOptions()
		options.SegmentBytes = 64 << 20
		s, err := open(&timedDisk{vfs.NewMem(), perMiB, latency, make(chan struct{}, 1)}, testDir, options)
		must(t, err)
		defer s.Close()
		items := newItems(chunks+1, chunkBytes-pageBytes)
		s.speed.sync.Add(latency)
		must(t, s.Put(items[chunks:], 1))

		var mu sync.Mutex
		var answered sync.WaitGroup
		began := time.Now()
		for i := range chunks {
			answered.Add(1)
			must(t, s.Append(t.Context(), items[i:i+1], 1, func(error) {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, time.Since(began))
				answered.Done()
			}))
		}
		answered.Wait()
	})
	return answers
}

func TestABacklogIsAnsweredAtTheDisksOwnPace(t *testing.T) {
	const perMiB = 8 * time.Millisecond
	for i, at := range answersToBacklog(t, 24, perMiB, 0) {
		if early := time.Duration(i+1) * perMiB; at > early+maxCommits*perMiB {
			t.Fatalf("chunk %d was answered after %v, and the disk could have written it after %v", i, at, early)
		}
	}
}

func TestABacklogTakesFewSyncsWhereThoseAreSlow(t *testing.T) {
	const latency = 150 * time.Millisecond
	answers := answersToBacklog(t, 24, time.Millisecond, latency)
	if last := answers[len(answers)-1]; last > 5*latency {
		t.Errorf("it took %v", last)
	}
}
