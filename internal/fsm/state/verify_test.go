package state

import (
	"errors"
	"io"
	"log/slog"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestTheArchiveIsVerifiedAgainstItsHashes(t *testing.T) {
	s, n := open(t, newFS()), newNetwork()
	n.Exchanges[0].ReceiptRetention = wire.Duration(4 * time.Second) // so that archive buckets are forgotten
	for second := range uint64(10) {
		n.playSecond(2000)
		check(s.Save(n.TakeChanges(), Position{Index: second + 1}))
		if err := <-s.VerifyArchive(t.Context(), sched.Unlimited); err != nil {
			t.Fatalf("after %d seconds: %v", second+1, err)
		}
	}
	if n.Exchanges[0].FirstBucket == 0 {
		t.Fatal("no era was forgotten")
	}
	it := must(s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{kindArchived}}))
	it.First()
	check(errors.Join(s.db.Delete(it.Key(), pebble.NoSync), it.Close()))
	if err := <-s.VerifyArchive(t.Context(), sched.Unlimited); !errors.Is(err, ErrArchiveDiffers) {
		t.Errorf("without one of its rows: %v", err)
	}
}

// The row is corrupted on its way to the files, so their checksums are of the wrong bytes.
func TestASavedRowOfTheArchiveInWhichABitHasFlippedIsNotServed(t *testing.T) {
	s, n := open(t, newFS()), newNetwork()
	n.playSecond(2000)
	n.playSecond(2000)
	check(s.Save(n.TakeChanges(), Position{Index: 1}))
	var k, v []byte
	check(scan(s.db, kindArchived, func(key, value []byte) error {
		k, v = slices.Clone(key), slices.Clone(value)
		return nil
	}))
	shard, site := be.Uint32(k[volumeKeyBytes:]), be.Uint32(k[volumeKeyBytes+4:])
	search := func(revision uint64) (*exchange.Row, error) {
		searches := []exchange.Search{{Site: site, MaxRevision: revision, MaxVersion: math.MaxUint64}}
		err := s.Search(0, shard, searches)
		return searches[0].Found, err
	}
	revision := must(new(rowReader).readArchived(k, v)).Revision
	want := must(search(revision))
	for bit := range 8 * len(v) {
		v[bit/8] ^= 1 << (bit % 8)
		check(s.db.Set(k, v, pebble.NoSync))
		if got, err := search(revision); !errors.Is(err, exchange.ErrRowChanged) && !reflect.DeepEqual(got, want) {
			t.Fatalf("after a flip in bit %d, the search gives %+v and the error %v", bit, got, err)
		}
		v[bit/8] ^= 1 << (bit % 8)
	}
}

// BenchmarkHashing reports, for a state with 2.5 million live uploads, how long a Step holds up the commands behind it,
// and how long a pass over the state takes at four Steps a second. Run it with -benchtime 20000x.
func BenchmarkHashing(b *testing.B) {
	n := newNetwork()
	var record []exchange.Upload
	for shard := range uint32(4000) {
		record = record[:0]
		for site := range n.positives {
			record = append(record, n.upload(site, shard))
		}
		n.Submit(n.ClockMs, record)
		n.TakeUses()
		n.TakeChanges()
	}
	var steps, passes int
	var slowest time.Duration
	for b.Loop() {
		slowest = max(slowest, timed(func() { n.Apply(exchange.Command{Tick: &exchange.Tick{}}) }))
		steps++
		if n.Hashes.Next == (exchange.Cursor{}) {
			passes++
		}
	}
	b.ReportMetric(slowest.Seconds()*1000, "slowest-ms")
	b.ReportMetric(float64(steps)/float64(passes)/4/60, "minutes/pass")
}

// BenchmarkVerifyArchive includes the rests, which are nine tenths of the time.
func BenchmarkVerifyArchive(b *testing.B) {
	s, n := must(Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler))), newNetwork()
	defer s.Close()
	for second := range uint64(20) {
		n.playSecond(100_000)
		check(s.Save(n.TakeChanges(), Position{Index: second + 1}))
	}
	check(s.Flush())
	for b.Loop() {
		check(<-s.VerifyArchive(b.Context(), sched.Unlimited))
	}
	b.ReportMetric(float64(s.db.head.Load().Archived)*float64(b.N)/b.Elapsed().Seconds(), "rows/s")
}

// The row was corrupted on its way to one node's files. A snapshot must not hand it on to a healthy node, or to a backup.
func TestAnArchivedRowInWhichABitHasFlippedDoesNotTravelInASnapshot(t *testing.T) {
	s, n := open(t, newFS()), newNetwork()
	n.playSecond(2000)
	n.playSecond(2000)
	check(s.Save(n.TakeChanges(), Position{Index: 1}))
	var k, v []byte
	check(scan(s.db, kindArchived, func(key, value []byte) error {
		k, v = slices.Clone(key), slices.Clone(value)
		return nil
	}))
	v[checksumBytes] ^= 1
	check(s.db.Set(k, v, pebble.NoSync))
	_, rows, err := s.Snapshot()
	check(err)
	defer rows.Close()
	intact := open(t, newFS())
	if _, _, err := intact.Restore(rows); err == nil {
		t.Errorf("a sound node has taken the row, and now finds: %v", <-intact.VerifyArchive(t.Context(), sched.Unlimited))
	}
	if s.db.damaged() == nil {
		t.Error("the sender does not know that it needs another node's state")
	}
}

// Pebble's memtable has no checksum, and a bit that flips in its own part of an entry can drop a row or misfile it.
func TestASavedRowThatHasChangedOrGoneIsNeitherLoadedNorSent(t *testing.T) {
	n := newNetwork()
	n.playSecond(200)
	changes := n.TakeChanges()
	for name, corrupt := range map[string]func(db *database, k, v []byte){
		"has gone": func(db *database, k, _ []byte) { check(db.Delete(k, pebble.NoSync)) },
		"is under another key": func(db *database, k, v []byte) {
			check(db.Delete(k, pebble.NoSync))
			k[len(k)-2] ^= 64
			check(db.Set(k, v, pebble.NoSync))
		},
		"has another value": func(db *database, k, v []byte) {
			v[len(v)/2] ^= 1
			check(db.Set(k, v, pebble.NoSync))
		},
	} {
		for _, kind := range []byte{kindAuditEntry, kindConfig, kindProgress, kindSite, kindSlot} {
			s := open(t, newFS())
			check(s.Save(changes, Position{Index: 1}))
			it := must(s.db.NewIter(nil))
			it.SeekGE([]byte{kind})
			k, v := slices.Clone(it.Key()), slices.Clone(it.Value())
			check(it.Close())
			corrupt(s.db, k, v)
			if _, _, err := s.Load(); err == nil {
				t.Errorf("a row of the kind %c %s, and the state is loaded", k[0], name)
			}
			if _, err := s.AuditEntries(); err == nil && kind == kindAuditEntry {
				t.Errorf("an act %s, and the audit log is served", name)
			}
			_, rows, err := s.Snapshot()
			check(err)
			if _, err := io.ReadAll(rows); err == nil || s.Damage() == nil {
				t.Errorf("a row of the kind %c %s: a snapshot gives %v, and the damage is %v", k[0], name, err, s.Damage())
			}
		}
	}
}

// A row's checksum does not cover its bucket. Every node that took the snapshot would stop, once it had verified its archive.
func TestAnArchiveThatDoesNotAddUpDoesNotTravelInASnapshot(t *testing.T) {
	s, n := open(t, newFS()), newNetwork()
	n.playSecond(2000)
	n.playSecond(2000)
	changes := n.TakeChanges()
	changes.Archived.At(0).Bucket ^= 1
	check(s.Save(changes, Position{Index: 1}))
	_, rows, err := s.Snapshot()
	check(err)
	if _, err := io.ReadAll(rows); err == nil || s.Damage() == nil {
		t.Errorf("a snapshot gives %v, and the damage is %v", err, s.Damage())
	}
}
