package main

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/wire"
)

var (
	dir     = flag.String("dir", "", "for rules and archive, a new directory for the saved state, without which nothing is saved; for start, a node's data")
	scores  = flag.Int("scores", 0, "for rules, how many scored models each site has; with any, it has a plan too")
	quick   = flag.Bool("quick", false, "for rules, time only the uploads")
	profile = flag.String("profile", "", "a file for a profile of start or expiry, or of the replacing uploads of rules")
)

// world runs the rules with no node around them, on a simulated clock.
type world struct {
	*exchange.State
	store     *state.Store
	random    *rand.Rand
	revisions []uint64
	batch     []exchange.Upload
	index     uint64
	records   int
	logBytes  int

	applying, saving time.Duration
}

func newWorld() *world {
	debug.SetGCPercent(8) // as in a node with a large heap
	w := &world{State: exchange.New(), random: rand.New(rand.NewPCG(1, 2)), revisions: make([]uint64, *exchanges**sites)}
	if *dir != "" {
		w.store = openStore("first")
	}
	w.Found(exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: 1_800_000_000, Level: wire.Level1})
	for ex := range *exchanges {
		settings := wire.Settings{
			Name: fmt.Sprint("x", ex), Classes: classNames(), Shards: uint32(*shards), ItemsPerShard: 1,
			StalenessBound: new(uint32(1)), ParticipationPercent: new(uint32(0)), SiteQuotaBytes: exchange.MaxQuotaBytes,
		}
		w.adminOp(exchange.AdminOp{Create: &wire.NewExchange{Settings: settings}})
		enrol := &exchange.Enrol{Role: wire.RoleSite}
		for site := range *sites {
			enrol.List = append(enrol.List, wire.Enrolment{Name: siteName(site), TokenHash: wire.HashToken(fmt.Sprint(ex, " ", site))})
		}
		w.adminOp(exchange.AdminOp{Exchange: settings.Name, Enrol: enrol})
	}
	for w.Exchanges[0].Generation < 2 {
		w.step()
	}
	for _, e := range w.Exchanges {
		w.scoreSites(e)
	}
	return w
}

// scoreSites makes the sites' profiles as large as those of a network that has run for some days.
func (w *world) scoreSites(e *exchange.Exchange) {
	if *scores == 0 {
		return
	}
	w.adminOp(exchange.AdminOp{Exchange: e.Name, Validation: &wire.ValidationSet{Name: "set", Labels: bytes.Repeat([]byte{0, 1}, classes)}})
	for id, site := range e.Sites {
		by, _ := w.Principal(site.TokenHash)
		commands := []exchange.Command{{SetPlan: &exchange.SetPlan{By: by, Plan: make([]byte, 2**shards/8)}}}
		for revision := range uint64(*scores) {
			record := &exchange.RecordScore{ScoreRequest: exchange.ScoreRequest{By: by, ValidationSerial: e.Validation.Serial, Revision: revision + 1, Generation: e.Generation}}
			for range classes {
				record.Scale = append(record.Scale, uint8(8+w.random.IntN(16)))
				record.Offset = append(record.Offset, int8(w.random.IntN(32)-16))
				record.Losses = append(record.Losses, uint32(900+w.random.IntN(60)))
			}
			commands = append(commands, exchange.Command{RecordScore: record})
		}
		for _, c := range commands {
			if refusal := w.Apply(c).Refusal; refusal != nil {
				panic(refusal)
			}
		}
		w.revisions[int(e.ID)**sites+id] = uint64(*scores)
	}
}

func openStore(name string) *state.Store {
	return must(state.Open(vfs.Default, filepath.Join(*dir, name), slog.New(slog.DiscardHandler)))
}

func (w *world) adminOp(a exchange.AdminOp) {
	a.By, _ = w.Principal(wire.HashToken("admin"))
	a.AdminOpID = exchange.AdminOpID{StampMs: w.ClockMs, Nonce: w.random.Uint64()}
	if refusal := w.Apply(exchange.Command{AdminOp: &a}).Refusal; refusal != nil {
		panic(refusal)
	}
}

func (w *world) step() {
	w.Apply(exchange.Command{Tick: &exchange.Tick{FromMs: w.ClockMs, StepMs: 1000}})
	w.TakeUses()
}

var positives = bytes.Repeat([]byte{4}, classes)

// upload applies records of 50 uploads. The models of the first sites of each hundred are a generation behind.
func (w *world) upload(ex, site int, shard uint32) {
	e := w.Exchanges[ex]
	u := exchange.Upload{
		Exchange: e.ID, Site: uint32(site), Serial: w.Incarnation, Shard: shard,
		Revision: 1 + w.revisions[ex**sites+site], Generation: e.Generation, Positives: positives,
	}
	if site%100 < *expiring {
		u.Generation--
	}
	for i := 0; i < len(u.Digest); i += 8 {
		binary.BigEndian.PutUint64(u.Digest[i:], w.random.Uint64())
	}
	w.batch = append(w.batch, u)
	if len(w.batch) < 50 {
		return
	}
	encoded := exchange.Command{Record: &exchange.Record{StampMs: w.ClockMs, Uploads: w.batch}}.Encode()
	w.logBytes += len(encoded)
	w.applying += timed(func() {
		if v := w.Apply(must(exchange.Decode(encoded))).Verdicts[0]; v.Refusal != nil {
			panic(v.Refusal)
		}
		w.TakeUses()
	})
	w.batch = w.batch[:0]
	if w.records++; w.records%1200 == 0 { // 60,000 uploads a second
		w.applying += timed(w.step)
	}
	if w.Unsaved() > 350_000 {
		w.saving += timed(func() { w.save(w.TakeChanges()) })
	}
}

func (w *world) save(changes *exchange.Changes) {
	if w.index++; w.store != nil {
		check(w.store.Save(changes, state.Position{Index: w.index}))
	}
}

func (w *world) fill() (live int) {
	for ex := range *exchanges {
		for _, site := range w.random.Perm(*sites) {
			for k := range *each {
				w.upload(ex, site, shardOf(site, k))
			}
		}
	}
	return *exchanges * *sites * *each
}

func (w *world) replace(uploads int) {
	w.applying, w.saving, w.logBytes = 0, 0, 0
	for range uploads {
		ex, site := w.random.IntN(*exchanges), w.random.IntN(*sites)
		w.revisions[ex**sites+site]++
		w.upload(ex, site, shardOf(site, w.random.IntN(*each)))
	}
}

func (w *world) heap() int {
	w.save(w.TakeChanges())
	w.save(w.TakeChanges())
	w.save(w.TakeChanges()) // each lets go of the memory of the one before
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

// rules times what a node does under the state's lock, or before it can answer.
func rules() {
	w := newWorld()
	empty := w.heap()
	live := w.fill()
	filled := w.heap()
	fmt.Printf("live=%d heap=%dMB (%d B a slot; %d B a site) first upload=%v\n", live, filled/1e6, (filled-empty)/live, empty/len(w.revisions), w.applying/time.Duration(live))

	const replaced = 1_000_000
	if *profile != "" {
		check(pprof.StartCPUProfile(must(os.Create(*profile))))
	}
	for range 3 {
		w.replace(replaced)
		fmt.Printf("replacing upload: apply=%v save=%v log=%d B\n", w.applying/replaced, w.saving/replaced, w.logBytes/replaced)
	}
	pprof.StopCPUProfile()
	if *quick {
		return
	}
	fmt.Printf("window: %d B for each ended receipt\n", (w.heap()-filled)/(3*replaced))

	stand := func() { w.Apply(exchange.Command{Tick: &exchange.Tick{}}) }
	w.Hashes.Next = exchange.Cursor{}
	steps := 1
	took := timed(func() {
		for stand(); w.Hashes.Next != (exchange.Cursor{}); stand() {
			steps++
		}
	})
	fmt.Printf("hash round: %d steps of %v, which is %v at four steps a second\n", steps, took/time.Duration(steps), time.Duration(steps)*time.Second/4)
	fmt.Println("EachUse, as when a slice moves:", timed(func() { w.EachUse(func(exchange.Use) {}) }))
	if w.store != nil {
		w.copyStore()
	}
	amend := &exchange.Amend{Role: wire.RoleSite, Name: siteName(99), Amendment: wire.Amendment{Withdraw: new(true), Erase: true}}
	fmt.Println("withdrawing and erasing a site:", timed(func() { w.adminOp(exchange.AdminOp{Exchange: "x0", Amend: amend}) }))
	w.expire()
}

// expire plays the generation that ends the old models' uploads, and then their window.
func (w *world) expire() {
	for w.Exchanges[0].DueInMs() > 2000 {
		w.step()
	}
	for _, phase := range []string{"expiry", "end of its window"} {
		var step, take, save time.Duration
		for range 1200 {
			step = max(step, timed(w.step))
			var changes *exchange.Changes
			take = max(take, timed(func() { changes = w.TakeChanges() }))
			save = max(save, timed(func() { w.save(changes) }))
		}
		fmt.Printf("%s of %d%%: longest step=%v TakeChanges=%v Save=%v\n", phase, *expiring, step, take, save)
	}
	fmt.Printf("checksum=%v intact=%v\n", w.Checksum(), w.CheckIntact() == nil)
}

// copyStore times a start, and a snapshot's two ends with no network between them.
func (w *world) copyStore() {
	w.save(w.TakeChanges())
	check(w.store.Flush())
	size := must(w.store.Size())
	fmt.Printf("on disk: %d MB, of which the archive has %d MB\n", size.Bytes/1e6, size.ArchiveBytes/1e6)
	fmt.Println("Load:", timed(func() { _, _, err := w.store.Load(); check(err) }))
	other := openStore("second")
	counted := &io.LimitedReader{N: 1 << 62}
	took := timed(func() {
		_, rows, err := w.store.Snapshot()
		check(err)
		counted.R = rows
		_, _, err = other.Restore(counted)
		check(err)
	})
	fmt.Printf("snapshot: %d MB, sent and restored in %v\n", (1<<62-counted.N)/1e6, took)
	check(other.Close())
	check(os.RemoveAll(filepath.Join(*dir, "second")))
}

// archive lets the archive grow beside a fixed number of live uploads.
func archive() {
	w := newWorld()
	w.fill()
	first := w.Exchanges[0].NewestNumber(7)
	rows := 0
	for _, more := range []int{5e6, 15e6, 20e6} {
		for range more / 1e6 {
			w.replace(1e6)
			for range 2000 { // so that no window stays open
				w.step()
			}
		}
		rows += more
		fmt.Println("archived rows:", rows)
		w.copyStore()
		past, _ := w.Exchanges[0].Past(7)
		fmt.Println("an early list:", timed(func() { must(past.Version(w.store, first)) }))
	}
}

// expiry is rules with nothing but the fill and the expiry.
func expiry() {
	w := newWorld()
	live := w.fill()
	fmt.Printf("live=%d heap=%dMB\n", live, w.heap()/1e6)
	e := w.Exchanges[0]
	totals := e.Totals()
	fmt.Println("holds of the lock: the figures", timed(func() { wording.Figures(e, totals) }),
		"a stretch of quality", timed(func() { wording.AddQuality(e, new(wire.Quality), new(exchange.Totals), exchange.Stretch{To: 1024}) }), "a sample", timed(func() { e.Sample(0, 0, 7) }))
	if *profile != "" {
		check(pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	w.expire()
}
