package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"
)

// rig is a recorded directory. A restart is a new Recorder, as in a new process.
type rig struct {
	*Recorder
	t *testing.T
}

func newRig(t *testing.T) *rig {
	r := &rig{NewRecorder(t.TempDir(), t.TempDir(), 0), t}
	t.Cleanup(func() { r.Close() })
	return r
}

func (r *rig) restart() {
	r.Close()
	r.Recorder = NewRecorder(r.root, r.log.dir, 0)
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) path(name string) string { return filepath.Join(r.root, name) }

func (r *rig) write(name string, offset int64, data string) {
	r.t.Helper()
	f, err := r.OpenReadWrite(r.path(name), vfs.WriteCategoryUnspecified)
	r.must(err)
	_, err = f.WriteAt([]byte(data), offset)
	r.must(errors.Join(err, f.Close()))
}

func (r *rig) sync(names ...string) {
	r.t.Helper()
	for _, name := range names {
		f, err := r.Open(r.path(name))
		r.must(err)
		r.must(errors.Join(f.Sync(), f.Close()))
	}
}

// tree has each file's content, and "/" for each directory.
func (r *rig) tree() map[string]string {
	tree := map[string]string{}
	r.must(fs.WalkDir(os.DirFS(r.root), ".", func(name string, e fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		data := []byte("/")
		if !e.IsDir() {
			data, err = os.ReadFile(r.path(name))
		}
		tree[name] = string(data)
		return err
	}))
	return tree
}

func TestOnlyWhatWasSyncedSurvives(t *testing.T) {
	type tree = map[string]string
	for name, test := range map[string]struct {
		do   func(r *rig)
		want tree
	}{
		"append":           {func(r *rig) { r.write("a", 3, "er") }, tree{"a": "old", "d": "/"}},
		"overwrite":        {func(r *rig) { r.write("a", 0, "newer"); r.write("a", 1, "x") }, tree{"a": "old", "d": "/"}},
		"up to the sync":   {func(r *rig) { r.write("a", 0, "n"); r.sync("a"); r.write("a", 1, "ewer") }, tree{"a": "nld", "d": "/"}},
		"across a restart": {func(r *rig) { r.write("a", 0, "new"); r.restart(); r.sync(".") }, tree{"a": "old", "d": "/"}},
		"file but no name": {func(r *rig) { r.write("d/b", 0, "new"); r.sync("d/b", ".") }, tree{"a": "old", "d": "/"}},
		"name but no data": {func(r *rig) { r.write("d/b", 0, "new"); r.sync("d") }, tree{"a": "old", "d": "/", "d/b": ""}},
		"directory":        {func(r *rig) { r.MkdirAll(r.path("e/f"), 0o700); r.sync("e") }, tree{"a": "old", "d": "/"}},
		"removal":          {func(r *rig) { r.Remove(r.path("a")); r.RemoveAll(r.path("d")) }, tree{"a": "old", "d": "/"}},
		"synced removal":   {func(r *rig) { r.Remove(r.path("a")); r.sync(".") }, tree{"d": "/"}},
		"rename over": {func(r *rig) {
			r.write("b", 0, "new")
			r.sync("b", ".")
			r.Rename(r.path("b"), r.path("a"))
		}, tree{"a": "old", "b": "new", "d": "/"}},
		"rename elsewhere": {func(r *rig) { r.Rename(r.path("a"), r.path("d/a")); r.sync("d") }, tree{"d": "/", "d/a": "old"}},
		"reuse": {func(r *rig) {
			f, _ := r.ReuseForWrite(r.path("a"), r.path("b"), vfs.WriteCategoryUnspecified)
			f.Write([]byte("n"))
			f.SyncData()
			f.Write([]byte("ewer"))
			f.SyncTo(5)
			f.Close()
		}, tree{"a": "nld", "d": "/"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.write("a", 0, "old")
			r.must(r.MkdirAll(r.path("d"), 0o700))
			r.sync("a", ".")
			test.do(r)
			r.restart()
			r.must(r.TotalPowerCut())
			if diff := cmp.Diff(test.want, r.tree()); diff != "" {
				t.Error(diff)
			}
		})
	}
}

func TestPowerCutsTearButSpareWhatWasSynced(t *testing.T) {
	synced, tail := strings.Repeat("s", 700), strings.Repeat("t", 5*pageBytes)
	seen := map[string]bool{}
	for seed := range uint64(60) {
		r := newRig(t)
		r.write("a", 0, synced)
		r.sync("a", ".")
		r.write("a", 700, tail)
		r.must(r.PowerCut(rand.New(rand.NewPCG(seed, 0))))
		left, ok := strings.CutPrefix(r.tree()["a"], synced)
		switch {
		case !ok:
			t.Fatalf("seed %d lost synced bytes", seed)
		case left == "":
			seen["nothing"] = true
		case strings.Contains(left, "\x00t"):
			seen["a hole"] = true
		case len(left) < len(tail):
			seen["a torn tail"] = true
		}
	}
	if len(seen) != 3 {
		t.Errorf("the power cuts left only %v", seen)
	}
}

// Random operations, power cuts, wipes and earlier rollbacks among them, are taken back to any moment.
func TestRollbackMatchesACopy(t *testing.T) {
	for seed := range uint64(20) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		var stamps []stamp
		var copies []map[string]string
		for step := range 120 {
			tree := r.tree()
			stamps, copies = append(stamps, r.log.stamp()), append(copies, tree)
			names := append(slices.Sorted(maps.Keys(tree)), ".")
			old, dir := names[random.IntN(len(names))], names[random.IntN(len(names))]
			if tree[dir] != "/" {
				dir = filepath.Dir(dir)
			}
			fresh := filepath.Join(dir, fmt.Sprint(random.IntN(3)))
			// Some of these fail, as a rename into its own inside does. That must be harmless too.
			switch n := random.IntN(20); {
			case n < 7 && tree[fresh] != "/":
				r.write(fresh, random.Int64N(2000), strings.Repeat(string(rune('a'+step%26)), 2+random.IntN(6000)))
			case n < 9:
				r.MkdirAll(r.path(fresh), 0o700)
			case n < 14 && old == ".":
			case n < 11:
				r.Rename(r.path(old), r.path(fresh))
			case n < 12:
				r.Link(r.path(old), r.path(fresh))
			case n < 14:
				r.RemoveAll(r.path(old))
			case n < 16:
				r.sync(old)
			case n < 17:
				r.must(r.PowerCut(random))
			case n < 18 && step%4 == 0:
				r.must(r.Wipe())
			default:
				r.restart()
				to := random.IntN(len(stamps))
				records, release, err := r.log.since(stamps[to])
				r.must(err)
				r.must(r.undo(records, loseAll))
				release()
				if got := r.tree(); !maps.Equal(got, copies[to]) {
					t.Fatalf("seed %d, from step %d back to %d: %s", seed, step, to, cmp.Diff(copies[to], got))
				}
			}
		}
	}
}

func TestOldSegmentsFreeTheirFiles(t *testing.T) {
	r := newRig(t)
	r.log.keep = -slack
	r.write("a", 0, "gone")
	r.must(r.Remove(r.path("a")))
	r.log.began -= segmentLength
	r.write("b", 0, "here")
	r.restart()
	if kept, _ := filepath.Glob(filepath.Join(r.log.dir, "*", "[0-9]*")); len(kept) > 0 {
		t.Errorf("still kept: %v", kept)
	}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// Pebble reuses its logs, renames and compacts, and is known to be careful: a loss here is the Recorder's mistake.
func TestPebbleKeepsItsSyncedWrites(t *testing.T) {
	r := newRig(t)
	value, written := make([]byte, 3000), 0
	for round := range 8 {
		db, err := pebble.Open(r.path("db"), &pebble.Options{FS: r.Recorder, MemTableSize: 128 << 10, Logger: quiet{pebble.DefaultLogger}})
		r.must(err)
		for key := range written {
			_, closer, err := db.Get(fmt.Append(nil, key))
			if err != nil {
				t.Fatalf("round %d, key %d: %v", round, key, err)
			}
			closer.Close()
		}
		for range 200 {
			r.must(db.Set(fmt.Append(nil, written), value, pebble.NoSync))
			written++
		}
		r.must(db.LogData(nil, pebble.Sync))
		killed := r.log.stamp()
		r.must(db.Close())

		// Closing is taken back as well, since a killed process would not have done it.
		r.restart()
		records, release, err := r.log.since(killed - writeBack)
		r.must(err)
		closing := slices.IndexFunc(records, func(r record) bool { return r.Stamp > killed })
		r.must(r.undo(append(unsynced(records[:closing]), records[closing:]...), loseAll))
		release()
	}
}

func TestTroubleComesAndGoes(t *testing.T) {
	var trouble Trouble
	root := t.TempDir()
	troubled := Troubled{FS: vfs.Default, Root: root, Trouble: &trouble}
	create := func(name string, size int) (vfs.File, error) {
		f, err := troubled.Create(filepath.Join(root, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { f.Close() })
		_, err = f.Write(make([]byte, size))
		return f, err
	}
	f, _ := create("old", 1000)

	trouble.Filled.Add(1)
	trouble.FreeBytes.Store(100)
	if usage, _ := troubled.GetDiskUsage(root); usage.AvailBytes != 100 {
		t.Errorf("%d bytes are free, want 100", usage.AvailBytes)
	}
	if _, err := create("new", 500); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("writing to a full disk: %v", err)
	}
	troubled.Remove(filepath.Join(root, "old"))
	if _, err := create("new", 500); err != nil {
		t.Errorf("writing once space was freed: %v", err)
	}

	trouble.FailingSyncs.Add(1)
	trouble.SyncDelayNanos.Store(int64(20 * time.Millisecond))
	start := time.Now()
	if err := f.SyncData(); !errors.Is(err, syscall.EIO) || time.Since(start) < 20*time.Millisecond {
		t.Errorf("a slow, failing sync gave %v after %v", err, time.Since(start))
	}
}

func TestFlipBitChangesOneUsedByte(t *testing.T) {
	dir := t.TempDir()
	want := append(make([]byte, 1000), bytes.Repeat([]byte{0xff}, 100)...)
	os.WriteFile(filepath.Join(dir, "a"), want, 0o600)
	path, offset, err := FlipBit(dir, rand.New(rand.NewPCG(1, 0)))
	if err != nil {
		t.Fatal(err)
	}
	got, _ := os.ReadFile(path)
	flipped := got[offset] ^ want[offset]
	got[offset] = want[offset]
	if offset < 1000-32 || flipped == 0 || flipped&(flipped-1) != 0 || !bytes.Equal(got, want) {
		t.Errorf("flipped %08b at %d", flipped, offset)
	}
}
