package logstore

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/marker"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

var quiet = slog.New(slog.DiscardHandler)

func open(t testing.TB, fs vfs.FS, dir string) (*Store, Found) {
	t.Helper()
	s, found, err := Open(fs, dir, "test", 0, quiet)
	if err != nil {
		t.Fatal(err)
	}
	s.segmentBytes = 2 << 10
	return s, found
}

// twin is the log in memory. It makes up writes such as a replica's.
type twin struct {
	replica.Disk
	rand *rand.Rand
}

func (d *twin) write() replica.Write {
	var w replica.Write
	switch n := len(d.Entries); d.rand.IntN(20) {
	case 0: // a snapshot, or a reset
		w.Replace, d.Entries, d.Base.Index = true, nil, d.rand.Uint64N(100)
	case 1, 2:
		gone := d.rand.IntN(n + 1)
		d.Entries, d.Base.Index = d.Entries[gone:], d.Base.Index+uint64(gone)
	case 3, 4: // a new leader overwrites the tail
		d.Term++
		d.Entries = slices.Clone(d.Entries[:d.rand.IntN(n+1)])
		w.Entries = d.append(1)
	default:
		w.Entries = d.append(d.rand.IntN(4))
	}
	w.State = d.State
	return w
}

func (d *twin) append(n int) (entries []*pb.Entry) {
	for range n {
		index, data := d.Base.Index+uint64(len(d.Entries))+1, bytes.Repeat([]byte{byte(d.rand.Int())}, d.rand.IntN(200))
		entries = append(entries, &pb.Entry{Term: new(d.Term), Index: &index, Data: data})
		d.Entries = append(slices.Clip(d.Entries), entries[len(entries)-1])
	}
	return entries
}

func same(a, b replica.Disk) bool {
	return a.State == b.State && slices.EqualFunc(a.Entries, b.Entries, func(x, y *pb.Entry) bool {
		return x.GetIndex() == y.GetIndex() && x.GetTerm() == y.GetTerm() && bytes.Equal(x.GetData(), y.GetData())
	})
}

func TestPowerCutAtEveryOperationLeavesTheOldOrTheNew(t *testing.T) {
	d, disk := &twin{rand: rand.New(rand.NewPCG(1, 0))}, vfs.NewCrashableMem()
	var crashes []*vfs.MemFS
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: d.rand.IntN(101), RNG: d.rand}))
		return nil
	}))
	s, _ := open(t, fs, "/log")
	before := replica.Blank()
	for i := range 600 {
		var writes []replica.Write
		for range 1 + d.rand.IntN(3) {
			writes = append(writes, d.write())
		}
		if err := s.Save(writes, marker.Stamps{Now: uint64(i)}); err != nil {
			t.Fatal(err)
		}
		for _, crashed := range crashes {
			if _, found := open(t, crashed, "/log"); !same(found.Disk, before) && !same(found.Disk, d.Disk) {
				t.Fatalf("a power cut in write %d left %+v", i, found)
			}
		}
		if _, found := open(t, disk.CrashClone(vfs.CrashCloneCfg{}), "/log"); !same(found.Disk, d.Disk) || found.Stamps.Now != uint64(i) {
			t.Fatalf("a power cut after write %d left %+v", i, found)
		}
		if crashes, before = nil, d.Disk; d.rand.IntN(50) == 0 {
			_ = s.Close()
			s, _ = open(t, fs, "/log")
		}
	}
	if names, _ := disk.List("/log"); len(names) > 30 {
		t.Errorf("%d files are left", len(names))
	}
}

func TestAFlippedBitBeforeTheLastRecordIsDamage(t *testing.T) {
	d, disk := &twin{rand: rand.New(rand.NewPCG(2, 0))}, vfs.NewCrashableMem()
	s, _ := open(t, disk, "/log")
	var lastRecord int64
	for range 4 {
		lastRecord = s.offset
		if err := s.Save([]replica.Write{{Entries: d.append(1)}}, marker.Stamps{}); err != nil {
			t.Fatal(err)
		}
	}
	for offset := range lastRecord {
		damaged := disk.CrashClone(vfs.CrashCloneCfg{})
		f, _ := damaged.OpenReadWrite(s.path(s.segments[0]), vfs.WriteCategoryUnspecified)
		data, _ := io.ReadAll(f)
		_, _ = f.WriteAt([]byte{data[offset] ^ 4}, offset)
		if _, found, _ := Open(damaged.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: d.rand}), "/log", "test", 4, quiet); found.Lost {
			t.Fatalf("byte %d: an entry that the machine has was missed", offset)
		}
		mended, found := open(t, damaged, "/log")
		if n := len(found.Entries); !found.Damaged || !found.Lost || !same(replica.Disk{Entries: found.Entries}, replica.Disk{Entries: d.Entries[:n]}) {
			t.Fatalf("byte %d: found %+v", offset, found)
		}
		if err := mended.Save([]replica.Write{{State: found.State}}, marker.Stamps{}); err != nil {
			t.Fatal(err)
		}
		if _, again := open(t, damaged.CrashClone(vfs.CrashCloneCfg{}), "/log"); again.Damaged || !same(again.Disk, found.Disk) {
			t.Fatalf("byte %d: the next start found %+v", offset, again)
		}
	}
}

func TestAnotherClustersLogIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	s, _ := open(t, disk, "/log")
	if s.Save([]replica.Write{{}}, marker.Stamps{}) != nil || s.Close() != nil {
		t.Fatal("could not save")
	}
	if _, _, err := Open(disk, "/log", "another", 0, quiet); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Fatal(err)
	}
}
