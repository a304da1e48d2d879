package diskwatch

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func create(t *testing.T, fs vfs.FS, path string) {
	f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = f.Write([]byte("some content"))
		f.Close()
	}
	if err != nil {
		t.Error(err)
	}
}

// watchIdle runs a watcher of /data, in a bubble, on a disk that calls onSync before each sync.
func watchIdle(t *testing.T, onSync func() error) *Watcher {
	disk := vfs.NewMem()
	must(t, disk.MkdirAll("/data", 0o700))
	w := New(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			return onSync()
		}
		return nil
	})), "/data")
	go w.Run(t.Context())
	return w
}

func TestAnIdleNodeFindsItsDiskHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var frozen atomic.Bool
		thawed := make(chan struct{})
		w := watchIdle(t, func() error {
			if frozen.Load() {
				<-thawed
			}
			return nil
		})
		expect := func(after time.Duration, words string, hung bool) {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			health := w.Health()
			if health.Hung != hung || !strings.Contains(health.Trouble, words) || words == "" && health.Trouble != "" {
				t.Errorf("%+v; want %q, and hung %v", health, words, hung)
			}
		}
		expect(time.Minute, "", false)
		frozen.Store(true)
		expect(probeEvery+SlowAfter, "the disk of /data has not finished", false)
		expect(HungAfter-SlowAfter, "the disk of /data has not finished", true)
		close(thawed)
		expect(time.Second, "has just taken", false)
		expect(rememberSlowFor, "", false)
	})
}

func TestAFailedProbeIsTroubleUnlessTheDiskIsOnlyFull(t *testing.T) {
	for failure, troubled := range map[error]bool{syscall.EIO: true, syscall.ENOSPC: false} {
		synctest.Test(t, func(t *testing.T) {
			w := watchIdle(t, func() error { return failure })
			synctest.Wait()
			if trouble := w.Health().Trouble; (trouble != "") != troubled {
				t.Errorf("after %v: %q", failure, trouble)
			}
		})
	}
}

func TestAFileThatIsCutShortIsFoundThoughAWriteGivesItItsSizeBack(t *testing.T) {
	for name, write := range map[string]func(f vfs.File, at int64) (int, error){
		"Write":   func(f vfs.File, _ int64) (int, error) { return f.Write([]byte{1}) },
		"WriteAt": func(f vfs.File, at int64) (int, error) { return f.WriteAt([]byte{1}, at) },
	} {
		dir := t.TempDir()
		w, path := New(vfs.Default, dir), filepath.Join(dir, "log")
		f, err := w.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = write(f, 0)
		must(t, err)
		must(t, w.files.checkSome())
		must(t, os.Truncate(path, 0))
		_, err = write(f, 1)
		must(t, err)
		must(t, f.Close())
		if err := w.files.checkSome(); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("after %s the watcher says %v", name, err)
		}
	}
}

func TestFilesThatOthersChangeAreFound(t *testing.T) {
	for name, meddle := range map[string]func(path string) error{
		"deleted":             os.Remove,
		"cut short":           func(path string) error { return os.Truncate(path, 1) },
		"its directory moved": func(path string) error { return os.Rename(filepath.Dir(path), filepath.Dir(path)+".old") },
		"replaced": func(path string) error {
			create(t, vfs.Default, path+".copy")
			return os.Rename(path+".copy", path)
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			path := filepath.Join(dir, "payloads", "segment")
			w := New(vfs.Default, dir)
			must(t, w.MkdirAll(filepath.Dir(path), 0o700))
			create(t, w, path)
			must(t, w.files.checkSome())

			must(t, meddle(path))
			if f, err := w.Open(path); err == nil { // which must not make the watcher accept the file
				f.Close()
			}
			if err := w.Run(t.Context()); err == nil || !strings.Contains(err.Error(), path) {
				t.Errorf("the watcher says %v", err)
			}
		})
	}
}

func TestFilesThatWereSetAsideMayBeDeletedOnceTheyHaveBeenSalvaged(t *testing.T) {
	dir := t.TempDir()
	w := New(vfs.Default, dir)
	path := filepath.Join(dir, "damaged", "state", "table")
	must(t, w.MkdirAll(filepath.Dir(path), 0o700))
	create(t, vfs.Default, path)
	f, err := w.Open(path)
	must(t, err)
	must(t, f.Close())
	must(t, os.RemoveAll(filepath.Join(dir, "damaged")))
	must(t, w.files.checkSome())
}

func TestWhatTheNodeItselfDoesRaisesNoAlarm(t *testing.T) {
	dir := t.TempDir()
	w := New(vfs.Default, dir)
	var working sync.WaitGroup
	var done atomic.Bool
	for worker := range 4 {
		sub := filepath.Join(dir, fmt.Sprint(worker))
		a, b := filepath.Join(sub, "a"), filepath.Join(sub, "b")
		go func() {
			for !done.Load() {
				if f, err := w.Open(a); err == nil {
					f.Close()
				}
			}
		}()
		working.Go(func() {
			for range 100 {
				_ = w.MkdirAll(sub, 0o700)
				create(t, w, a)
				create(t, w, a)
				_ = w.Remove(a)
				create(t, w, a)
				if f, err := w.ReuseForWrite(a, b, vfs.WriteCategoryUnspecified); err == nil {
					f.Close()
				}
				create(t, w, a)
				_ = w.Rename(b, a)
				create(t, w, b)
				_ = w.Rename(sub, sub+".aside")
				_ = os.RemoveAll(sub + ".aside") // an operator may delete what was set aside
				_ = w.MkdirAll(sub, 0o700)
				create(t, w, a)
				_ = w.RemoveAll(sub)
			}
		})
	}
	go func() {
		working.Wait()
		done.Store(true)
	}()
	defer working.Wait()
	for !done.Load() {
		must(t, w.files.checkSome())
	}
}

func TestAHungLogHoldsNobodyUpAndCatchesUpLater(t *testing.T) {
	reader, log := io.Pipe() // whose writes hang until they are read
	w := NewLogWriter(log)
	for i := range 2 * maxQueuedLines {
		fmt.Fprintln(w, i)
	}
	lines := bufio.NewScanner(reader)
	for i := range maxQueuedLines {
		if !lines.Scan() || lines.Text() != fmt.Sprint(i) {
			t.Fatalf("line %d is %q", i, lines.Text())
		}
	}
}

// BenchmarkTiming is what the watcher adds to each write and each sync.
func BenchmarkTiming(b *testing.B) {
	w := New(vfs.NewMem(), "/data")
	for b.Loop() {
		end := w.timer.begin("sync", "/data/file")
		end()
	}
}

func TestAReadThatHangsOnOneFileIsTrouble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const path = "/data/payloads/segment"
		disk := vfs.NewMem()
		must(t, disk.MkdirAll("/data/payloads", 0o700))
		thawed := make(chan struct{})
		defer close(thawed)
		w := New(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Path == path {
				<-thawed
			}
			return nil
		})), "/data", "payloads")
		go w.Run(t.Context())
		create(t, w, path)
		f, err := w.Open(path)
		must(t, err)
		go func() { _, _ = f.ReadAt(make([]byte, 4), 0) }()
		time.Sleep(time.Second)
		if delay := w.Health().Delay(); delay != 0 {
			t.Errorf("a read that may only be queueing makes the node %v slow", delay)
		}
		time.Sleep(time.Minute - time.Second)
		synctest.Wait()
		if delay := w.Health().Delay(); delay != time.Minute {
			t.Errorf("a read has hung for a minute, and the node is %v slow", delay)
		}
		if health := w.Health(); health.Trouble == "" {
			t.Errorf("a read has hung for a minute, and the disk is said to be well: %+v", health)
		}
	})
}
