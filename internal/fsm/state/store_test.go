package state

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/disk/dirs"
	"github.com/lanternway/logitx/internal/disk/integrity"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func open(t *testing.T, fs vfs.FS) *Store {
	s := must(Open(fs, "data/state", slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { check(s.Close()) })
	return s
}

func restore(s *Store, from io.Reader) error {
	_, _, err := s.Restore(from)
	return err
}

func newFS() *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	check(fs.MkdirAll("data", 0o700))
	check(dirs.Sync(fs, ""))
	return fs
}

func row(ex, shard, site uint32, revision uint64) exchange.Row {
	return exchange.Row{Exchange: ex, Shard: shard, Weights: []byte{1, 128}, Receipt: exchange.Receipt{
		Digest: wire.Digest{1}, Site: site, Revision: revision, Version: 100 + revision, End: 3, FirstRevision: 4, FirstVersion: 5,
		Ordinal: 6, Generation: 7, AcceptedIn: 8, EndedIn: 9, AcceptedAtS: 10, EndedAtS: 11, Status: exchange.Expired,
	}}
}

// saveAt saves one site whose slot has the revision index.
func saveAt(s *Store, index uint64) {
	settings := exchange.WithDefaults(wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 2, ItemsPerShard: 1})
	var slots exchange.Rows[exchange.Row]
	slots.Add(row(0, 1, 0, index))
	check(s.Save(&exchange.Changes{
		Configs: []exchange.Config{{Settings: settings}},
		Sites:   []exchange.Keyed[exchange.Profile]{{Value: exchange.Profile{Account: exchange.Account{Name: "ann"}}}},
		Slots:   slots,
	}, Position{Index: index, Opaque: []byte("mark")}))
}

func wantAt(t *testing.T, s *Store, index uint64) {
	t.Helper()
	st, at, err := s.Load()
	if err != nil || at.Index != index {
		t.Fatalf("at index %d (%v), want %d", at.Index, err, index)
	}
	if index == 0 {
		return
	}
	got, _ := st.Exchanges[0].Trail(1, 0)
	if diff := cmp.Diff(row(0, 1, 0, index), got.Row); diff != "" || string(at.Opaque) != "mark" {
		t.Fatal(diff)
	}
}

func TestPowerCutGoesBackToTheLastFlush(t *testing.T) {
	fs := newFS()
	s := open(t, fs)
	wantAt(t, open(t, fs.CrashClone(vfs.CrashCloneCfg{})), 0)
	saveAt(s, 5)
	check(s.Flush())
	saveAt(s, 6)
	wantAt(t, open(t, fs.CrashClone(vfs.CrashCloneCfg{})), 5)
}

func TestRestoreIsAllOrNothing(t *testing.T) {
	from, fs := open(t, newFS()), newFS()
	saveAt(from, 9)
	_, r, err := from.Snapshot()
	check(err)
	saveAt(from, 10)
	snapshot := must(io.ReadAll(r))

	to := open(t, fs)
	saveAt(to, 2)
	check(to.Flush())
	flipped := slices.Clone(snapshot)
	flipped[len(flipped)/2] ^= 1
	for _, bad := range [][]byte{nil, snapshot[:len(snapshot)-1], snapshot[:len(snapshot)/2], flipped} {
		if restore(to, bytes.NewReader(bad)) == nil {
			t.Fatal("a damaged snapshot was taken")
		}
		wantAt(t, to, 2)
		wantAt(t, open(t, fs.CrashClone(vfs.CrashCloneCfg{})), 2)
	}
	check(restore(to, bytes.NewReader(snapshot)))
	wantAt(t, open(t, fs.CrashClone(vfs.CrashCloneCfg{})), 9)

	// A reader that has stalled must not hold up a reset.
	_, stalled, err := to.Snapshot()
	check(err)
	check(to.Reset())
	if _, err := io.ReadAll(stalled); err == nil {
		t.Fatal("a snapshot that was cut short ended cleanly")
	}
	wantAt(t, to, 0)
}

func TestDamageIsFoundAndSetAside(t *testing.T) {
	fs := newFS()
	s := open(t, fs)
	saveAt(s, 5)
	check(s.Flush())
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	for _, name := range must(fs.List("data/state/db-1")) {
		if strings.HasSuffix(name, ".sst") {
			f := must(fs.OpenReadWrite("data/state/db-1/"+name, ""))
			must(f.WriteAt([]byte("rot"), 60))
			check(f.Close())
		}
	}
	s = open(t, fs)
	if _, _, err := s.Load(); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
	check(s.SetAside())
	wantAt(t, s, 0)
	if must(integrity.SetAsideBytes(fs, "data")) == 0 {
		t.Error("the damaged files were not kept")
	}
}

func TestArchiveGoesBackThroughErasAndForgets(t *testing.T) {
	s := open(t, newFS())
	var c exchange.Changes
	for revision, bucket := range []uint32{1: 0, 2: 0, 3: 2, 4: 2, 5: 7} {
		for neighbour := range uint32(8) {
			if revision > 0 {
				c.Archived.Add(exchange.NewArchived(bucket, row(neighbour>>2, neighbour>>1&1, neighbour&1, uint64(revision))))
			}
		}
	}
	c.Archived.Add(exchange.NewArchived(5, row(0, 1, 1, 99)))
	check(s.Save(&c, Position{}))
	back := func(ex, shard uint32, from uint64, want ...uint64) {
		t.Helper()
		var got []uint64
		for maxVersion := uint64(999); ; maxVersion = 99 + got[len(got)-1] {
			searches := []exchange.Search{{MaxRevision: from, MaxVersion: maxVersion}, {Site: 1, MaxRevision: 1, MaxVersion: 999}}
			if check(s.Search(ex, shard, searches)); searches[0].Found == nil {
				break
			}
			got = append(got, searches[0].Found.Revision)
		}
		if !slices.Equal(got, want) {
			t.Errorf("from %d: got %v, want %v", from, got, want)
		}
	}
	back(0, 0, 9, 5, 4, 3, 2, 1)
	back(0, 1, 3, 3, 2, 1)
	back(0, 2, 9)
	check(s.Save(&exchange.Changes{Forgotten: []exchange.Forgotten{{Exchange: 0, FirstBucket: 2}}}, Position{}))
	back(0, 1, 9, 5, 4, 3)
	back(1, 1, 9, 5, 4, 3, 2, 1)
}

func TestAWindowThatIsClosedAndOpenedAgainIsKept(t *testing.T) {
	s := open(t, newFS())
	window := func(payloads ...exchange.Payload) []exchange.Window {
		return []exchange.Window{{UntilMs: 5000, Payloads: payloads}}
	}
	check(s.Save(&exchange.Changes{Windows: window(exchange.Payload{Shard: 1}, exchange.Payload{Shard: 2})}, Position{}))
	check(s.Save(&exchange.Changes{Closed: window(), Windows: window(exchange.Payload{Shard: 3})}, Position{}))
	var got []exchange.Window
	check(scanWindows(s.db, &got))
	if diff := cmp.Diff(window(exchange.Payload{Shard: 3}), got); diff != "" {
		t.Error(diff)
	}
}

// Appended classes have made such rows of validation labels.
func TestASnapshotWithAVeryLongRowIsRestored(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	from, to, long := open(t, newFS()), open(t, newFS()), make([]byte, 65<<20)
	check(from.Save(new(exchange.Changes), Position{Index: 1, Opaque: long}))
	_, snapshot, err := from.Snapshot()
	check(err)
	defer snapshot.Close()
	if _, at, err := to.Restore(snapshot); err != nil || len(at.Opaque) != len(long) {
		t.Errorf("%d bytes were restored: %v", len(at.Opaque), err)
	}
}
