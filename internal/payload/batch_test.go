package payload

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/wire"
)

// openMapped returns a store on a real disk with all its segments mapped, and the contents in it. Half of those are packed.
func openMapped(t *testing.T) (s *Store, digests []wire.Digest, contents []wire.Content) {
	return openMappedOn(t, vfs.Default)
}

func openMappedOn(t *testing.T, disk vfs.FS) (s *Store, digests []wire.Digest, contents []wire.Content) {
	options := testOptions()
	options.MappedBytes = 1 << 20
	s, err := open(disk, filepath.Join(t.TempDir(), "payloads"), options)
	must(t, err)
	t.Cleanup(func() { _ = s.Close() })
	for i := range 12 {
		values := newItem(7000).Data
		for at := range values {
			values[at] >>= 5 * (i % 2)
		}
		content := wire.NewContent(1, []byte{1}, values)
		digests, contents = append(digests, content.Digest()), append(contents, content)
		must(t, s.Put([]Item{{Digest: content.Digest(), Data: Pack(slices.Clone(content), 1)}}, 1))
	}
	s.quiesce()
	for _, g := range s.segments.all() {
		if !s.extendMapping(g) {
			t.Skip("this process may not lock memory")
		}
	}
	return s, digests, contents
}

func requireBatch(t *testing.T, b *Batch, want []wire.Content) {
	t.Helper()
	same := false
	intact := b.Use(func(got []wire.Content) {
		same = slices.EqualFunc(got, want, func(a, b wire.Content) bool { return bytes.Equal(a, b) })
	})
	if !same || !intact {
		t.Fatalf("the contents are right: %v, and are said to be intact: %v", same, intact)
	}
}

func TestDamageUnderAMappingIsFoundAndCounted(t *testing.T) {
	for name, damage := range map[string]func(*os.File, entry) error{
		"a wrong byte": func(f *os.File, e entry) error {
			_, err := f.WriteAt([]byte("damaged!"), int64(e.offset)+e.bytes()/2)
			return err
		},
		"a file cut short": func(f *os.File, e entry) error { return f.Truncate(int64(e.offset)) },
	} {
		for victim := range 2 {
			s, digests, contents := openMapped(t)
			b, _ := s.ReadBatch(digests, Preloaded{})
			requireBatch(t, b, contents)
			b.Release()

			e := s.table.get(&digests[victim])
			f, err := os.OpenFile(s.path(s.segments.get(e.segment).mark, segmentKind), os.O_WRONLY, 0)
			must(t, err)
			must(t, damage(f, e))
			must(t, f.Close())
			b, lacking := s.ReadBatch(digests, Preloaded{})
			if !slices.Contains(lacking, victim) || s.Stats().Damaged == 0 {
				t.Fatalf("after %s in payload %d, %v are lacking and %d damaged", name, victim, lacking, s.Stats().Damaged)
			}
			for _, i := range lacking {
				b.Set(i, contents[i])
			}
			requireBatch(t, b, contents)
			b.Release()
		}
	}
}

func TestWhatABlendCanReadFromAMappingOutlivesItsFile(t *testing.T) {
	var failing atomic.Bool
	s, digests, contents := openMappedOn(t, failReads(vfs.Default, ".seg2", &failing))
	failing.Store(true)
	b, _ := s.ReadBatch(digests, Preloaded{})
	requireBatch(t, b, contents)
	b.Release()

	s.scrub()
	for i, d := range digests {
		must(t, s.View(d, func(content []byte) {
			if !bytes.Equal(content, contents[i]) {
				t.Errorf("payload %d is wrong", i)
			}
		}))
		if s.Has(d) {
			t.Errorf("payload %d counts as held, though only memory has it", i)
		}
	}
	s.retryFaulty()
	for i, d := range digests {
		if !s.Has(d) {
			t.Errorf("payload %d has not been written again", i)
		}
	}
}

func TestAFileThatIsCutShortDuringABlendFailsOnlyThatBlend(t *testing.T) {
	s, digests, _ := openMapped(t)
	b, _ := s.ReadBatch(digests, Preloaded{})
	defer b.Release()
	must(t, os.Truncate(s.path(s.segments.get(s.table.get(&digests[0]).segment).mark, segmentKind), 0))
	if b.Use(func(contents []wire.Content) { contents[0].Digest() }) {
		t.Error("the batch is said to be intact")
	}
}

func TestASegmentThatABlendUsesIsNotWrittenOver(t *testing.T) {
	s, digests, contents := openMapped(t)
	b, _ := s.ReadBatch(digests, Preloaded{})
	defer b.Release()
	recount(s, 0)
	s.Collect(1000)
	s.settle()
	if !s.Lacks(digests[0]) {
		t.Fatal("nothing was reclaimed")
	}
	for _, item := range newItems(20, 7000) {
		must(t, s.Put([]Item{item}, 2000))
	}
	requireBatch(t, b, contents)
}

func TestOnlyTheLatestSegmentsStayMappedWithinTheBudget(t *testing.T) {
	s, _, _ := openMapped(t)
	older, later := s.segments.get(1), s.segments.get(2)
	limit := &mappingLimit{mostBytes: max(older.mappableBytes(), later.mappableBytes()), available: func() int64 { return 1 << 40 }}
	if makeRoomToMap(older, []*segment{later}, limit) || later.mapped.current.Load() == nil {
		t.Error("an older segment has displaced a later one")
	}
	if !makeRoomToMap(later, []*segment{older}, limit) || older.mapped.current.Load() != nil {
		t.Error("a later segment has not displaced an older one")
	}
}

func TestMappingsLeaveTheMachineMemoryToReclaim(t *testing.T) {
	const total = 128
	for _, c := range []struct{ mapped, available, want int64 }{{0, 120, 32}, {10, 20, 14}, {10, 8, 2}} {
		limit := mappingLimit{mostBytes: UsualMappedBytes(total), available: func() int64 { return c.available }}
		if got := limit.given(c.mapped); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestABlendReadsEachRecordOfAFileOnceAndRemembersItsChecksum(t *testing.T) {
	r := newResidentRig(t, 0)
	items := r.putHeld(newItems(20, 5000))
	if reads := r.blend(items); reads != 20 {
		t.Errorf("the blend took %d reads", reads)
	}
	if e := r.table.get(&items[0].Digest); !e.matchesDigest || !e.content.is(sumOf(items[0].Data)) {
		t.Error("the next blend would hash the payload again")
	}
}

// BenchmarkReadBatch obtains and tests 60 payloads from all over a store that is far larger than the processor's caches.
func BenchmarkReadBatch(b *testing.B) {
	const count = 128_000
	s := openOnDisk(b, b.TempDir())
	defer s.Close()
	feed(b, s, 0, count, uploadBytes, func() uint64 { return 1 }, func(int) {})
	s.quiesce()
	for n := range count {
		e := s.table.get(new(numbered(n)))
		s.noteMatch(numbered(n), e.segment, e.offset, 0)
		must(b, s.View(numbered(n), func(content []byte) { s.noteMatch(numbered(n), e.segment, e.offset, sumOf(content)) }))
	}
	digests := make([]wire.Digest, 60)
	read := func(b *testing.B) {
		for b.Loop() {
			for i := range digests {
				digests[i] = numbered(rand.IntN(count))
			}
			batch, lacking := s.ReadBatch(digests, Preloaded{})
			if len(lacking) > 0 || !batch.Use(func([]wire.Content) {}) {
				b.Fatal("a payload is missing or has changed")
			}
			batch.Release()
		}
	}
	b.Run("from files", read)
	for _, g := range s.segments.all() {
		s.extendMapping(g)
	}
	b.Run("from mappings", read)
}

func TestNoFlippedBitInARecordReachesABlend(t *testing.T) {
	content := wire.NewContent(3, []byte{1, 2}, bytes.Repeat([]byte{0, 3, 1, 250, 2}, 40))
	for _, stored := range [][]byte{content, Pack(slices.Clone(content), 2)} {
		for _, known := range []contentSum{sumOf(content), 0, sumOf(content) ^ 1} {
			record := append(make([]byte, headerBytes), stored...)
			obtain := func() wire.Content {
				b := newBatch(1)
				defer b.Release()
				b.obtain(0, content.Digest(), record, known)
				return slices.Clone(b.contents[0])
			}
			if !bytes.Equal(obtain(), content) {
				t.Fatalf("with the checksum %x, an intact record was not opened", known)
			}
			for bit := 8 * headerBytes; bit < 8*len(record); bit++ {
				record[bit/8] ^= 1 << (bit % 8)
				if got := obtain(); got != nil && !bytes.Equal(got, content) {
					t.Fatalf("with the checksum %x, bit %d gave another content", known, bit)
				}
				record[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
}

func TestABlendLearnsTheChecksumOfAContentAndMendsAWrongOne(t *testing.T) {
	s, digests, contents := openMapped(t)
	for range 2 {
		b, _ := s.ReadBatch(digests, Preloaded{})
		requireBatch(t, b, contents)
		b.Release()
		for i, d := range digests {
			p := s.table.lock(&d)
			e := p.entries.find(&d)
			if e.content != sumOf(contents[i]) {
				t.Errorf("payload %d has the checksum %x", i, e.content)
			}
			e.content ^= 4
			p.mu.Unlock()
		}
	}
}
