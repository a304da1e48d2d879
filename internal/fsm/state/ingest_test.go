package state

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// A busyState has receipts replaced, expired and forgotten within seconds.
type busyState struct {
	*exchange.State
	revision         uint64
	uploadsPerSecond int
}

const busySites, busyShards = 12, 9

func newBusyState() *busyState {
	s := &busyState{State: exchange.New(), uploadsPerSecond: 60}
	s.Apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Level: wire.Level1}})
	enrol := &exchange.Enrol{Role: wire.RoleSite}
	for site := range busySites {
		enrol.List = append(enrol.List, wire.Enrolment{Name: fmt.Sprint("site-", site), TokenHash: wire.HashToken(fmt.Sprint(site))})
	}
	create := &wire.NewExchange{Settings: wire.Settings{
		Name: "x", Classes: []string{"a"}, Shards: busyShards, ItemsPerShard: 1, GenerationPeriod: wire.Duration(time.Second),
		StalenessBound: new(uint32(1)), ParticipationPercent: new(uint32(0)), ReceiptRetention: wire.Duration(8 * time.Second),
	}}
	for i, a := range []exchange.AdminOp{{Create: create}, {Enrol: enrol}} {
		a.By, _ = s.Principal(wire.HashToken("admin"))
		a.Exchange, a.Nonce = "x", uint64(i)
		s.Apply(exchange.Command{AdminOp: &a})
	}
	return s
}

func (s *busyState) play(seconds int) {
	for range seconds {
		s.revision++
		random := rand.New(rand.NewPCG(s.revision, 2))
		record := &exchange.Record{StampMs: s.ClockMs}
		for range s.uploadsPerSecond {
			record.Uploads = append(record.Uploads, exchange.Upload{
				Site: random.Uint32N(busySites), Shard: random.Uint32N(busyShards), Revision: s.revision,
				Generation: s.Exchanges[0].Generation, Digest: wire.HashToken(fmt.Sprint(random.Int())), Positives: []byte{1},
			})
		}
		s.Apply(exchange.Command{Record: record})
		s.Apply(exchange.Command{Piece: &exchange.Piece{Of: wire.Digest{byte(s.revision % 70)}, Bytes: []byte("part")}})
		s.Apply(exchange.Command{Tick: &exchange.Tick{FromMs: s.ClockMs, StepMs: 1000}})
	}
}

func saveAsFiles(s *Store, c *exchange.Changes, index uint64) error {
	defer func(was int) { mostBatchBytes = was }(mostBatchBytes)
	mostBatchBytes = 0
	return s.Save(c, Position{Index: index})
}

func allRows(s *Store) []byte {
	_, rows, err := s.Snapshot()
	check(err)
	defer rows.Close()
	return must(io.ReadAll(rows))
}

func TestASaveAsFilesLeavesTheRowsOfABatch(t *testing.T) {
	st, batches, files := newBusyState(), open(t, newFS()), open(t, newFS())
	for i, seconds := range []int{1, 0, 2, 5, 1, 14, 3, 70, 1, 2} {
		st.play(seconds)
		c := st.TakeChanges()
		st.play(i % 3) // as the ledger does during a save
		index := uint64(i + 1)
		check(batches.Save(c, Position{Index: index}))
		check(saveAsFiles(files, c, index))
		if !bytes.Equal(allRows(batches), allRows(files)) { // which compares each with its checksums too
			t.Fatalf("the rows differ after save %d", index)
		}
	}
}

func TestACrashAtAnyPointOfASaveAsFilesLeavesAWholeSave(t *testing.T) {
	fs, st, random := newFS(), newBusyState(), rand.New(rand.NewPCG(3, 4))
	var mu sync.Mutex
	var crashed []*vfs.MemFS
	watching := false
	s := open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if watching && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashed = append(crashed, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * (len(crashed) % 2), RNG: random}))
		}
		return nil
	})))
	watch := func(on bool) {
		mu.Lock()
		defer mu.Unlock()
		watching = on
	}
	for index := uint64(1); index <= 2; index++ {
		check(s.Flush())
		st.play(6)
		check(s.Save(st.TakeChanges(), Position{Index: index}))
	}
	st.play(6)
	watch(true)
	check(saveAsFiles(s, st.TakeChanges(), 3))
	watch(false)

	found := map[uint64]int{}
	for i, disk := range append(crashed, fs.CrashClone(vfs.CrashCloneCfg{})) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			after := open(t, disk)
			_, at, err := after.Load()
			if err != nil {
				t.Fatal(err)
			}
			allRows(after)
			found[at.Index]++
		})
	}
	if len(found) != 3 || found[0] > 0 {
		t.Errorf("the crashes have left the saves %v, want each of the three", found)
	}
}

func TestAStateThatFreesSlotsIsLoadedAsItWas(t *testing.T) {
	defer func(was int) { exchange.FewestSlotsToFree = was }(exchange.FewestSlotsToFree)
	exchange.FewestSlotsToFree = 0
	steady, restless, s := newBusyState(), newBusyState(), open(t, newFS())
	play := func(seconds, uploads int) {
		for _, st := range []*busyState{steady, restless} {
			st.uploadsPerSecond = uploads
			st.play(seconds)
		}
	}
	for round := range uint64(24) {
		play(1+int(round%5*6), []int{60, 2, 5}[round%3])
		c := restless.TakeChanges()
		play(int(round%4*7), 3) // a save may take so long that its slots are freed meanwhile
		check(saveAsFiles(s, c, 2*round+1))
		allRows(s)
		check(s.Save(restless.TakeChanges(), Position{Index: 2*round + 2}))
		var err error
		restless.State, _, err = s.Load()
		check(err)
		play(1, 1)
		if steady.Checksum() != restless.Checksum() || steady.Slots() != restless.Slots() {
			t.Fatalf("the states differ after round %d", round)
		}
		for id, site := range steady.Exchanges[0].Sites {
			if other := restless.Exchanges[0].Sites[id]; site.Activity != other.Activity || site.Usage != other.Usage {
				t.Fatalf("after round %d a site is %+v and %+v", round, site, other)
			}
		}
	}
	if steady.Exchanges[0].Sites[0].Freed.Slots < busyShards {
		t.Error("too few slots were freed")
	}
}

func TestASaveWhoseFilesDoNotFitOnTheDiskWaitsInMemory(t *testing.T) {
	st := newBusyState()
	s := open(t, errorfs.Wrap(newFS(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, incomingDir+"/2") {
			return syscall.ENOSPC
		}
		return nil
	})))
	st.play(6)
	check(saveAsFiles(s, st.TakeChanges(), 1))
	if _, at, err := s.Load(); err != nil || at.Index != 1 {
		t.Errorf("the store is at %d: %v", at.Index, err)
	}
}

func TestAStopEndsALargeSaveOnAFullDisk(t *testing.T) {
	for _, refused := range []string{incomingDir, tableSuffix} { // the save's own files, or the flush that comes before them
		var full atomic.Bool
		s := open(t, errorfs.Wrap(newFS(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, refused) {
				return syscall.ENOSPC
			}
			return nil
		})))
		busy := newBusyState()
		check(s.Save(busy.TakeChanges(), Position{Index: 1}))
		full.Store(true)
		done := make(chan error, 1)
		go func() {
			done <- s.write(mostBytesInMemory+1, func(to rowWriter) error { return to.Delete([]byte{kindSlot}, nil) })
		}()
		s.AbandonFlushes()
		eventually(t, "the save has ended", func() bool { return len(done) > 0 })
		if err := <-done; !errors.Is(err, ErrAbandoned) {
			t.Errorf("without room for %s, the save gives %v", refused, err)
		}
		full.Store(false)
	}
}

func TestAStopEndsASaveThatWaitsForRoomInMemory(t *testing.T) {
	var full atomic.Bool
	s := open(t, errorfs.Wrap(newFS(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	})))
	full.Store(true)
	s.AbandonFlushes()
	row := make([]byte, 1<<20)
	for range 2 * mostUnflushedBytes / len(row) {
		if err := s.write(len(row), func(to rowWriter) error { return to.Set([]byte{kindSlot}, row, nil) }); errors.Is(err, ErrAbandoned) {
			return
		}
	}
	t.Error("saves pile up in memory without a bound")
}
