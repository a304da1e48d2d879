package logbackup

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"os"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

var (
	scaleShards = flag.Uint("shards", 3, "how many shards each of 634 sites uploads, before and after the full backup")
	scaleFolder = flag.String("folder", "", "where to leave that log backup, to time the real commands on it")
)

// This is the worst case for a restore: the log replaces every upload of the full backup.
func TestALogThatReplacesEveryUploadLeavesThemAllToBeSentAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a disk")
	}
	const sites, classes, batchUploads, batchesInATick = 634, 14, 200, 20
	shards := uint32(*scaleShards)
	m := newModel(t)
	settings := wire.Settings{Name: "x", Shards: shards, ItemsPerShard: 1}
	for class := range classes {
		settings.Classes = append(settings.Classes, fmt.Sprint("class-", class))
	}
	m.act("", exchange.AdminOp{Create: &wire.NewExchange{Settings: settings}})
	enrol := &exchange.Enrol{Role: wire.RoleSite}
	for site := range sites {
		enrol.List = append(enrol.List, wire.Enrolment{Name: fmt.Sprint("site-", site), TokenHash: wire.HashToken(fmt.Sprint("site-", site))})
	}
	m.act("x", exchange.AdminOp{Enrol: enrol})
	uploadAll := func(revision uint64, afterTick func()) {
		var batch []exchange.Upload
		for n := range sites * shards {
			values := make([]byte, classes)
			binary.LittleEndian.PutUint64(values, revision<<32|uint64(n))
			content, site := wire.NewContent(1, make([]byte, classes), values), n%sites
			if revision == 1 {
				m.payloads[content.Digest()] = content
			}
			batch = append(batch, exchange.Upload{
				Site: site, Serial: m.state.Exchanges[0].Sites[site].Serial, Shard: (n/sites + 13*site) % shards, Revision: revision, Generation: 1,
				Digest: content.Digest(), Positives: make([]byte, classes), KeepsFate: true,
			})
			isLast := n == sites*shards-1
			if len(batch) == batchUploads || isLast {
				m.apply(exchange.Command{Record: m.record(batch...)})
				batch = nil
			}
			if (n+1)%(batchUploads*batchesInATick) == 0 || isLast {
				m.tick(250)
				afterTick()
			}
		}
	}
	uploadAll(1, m.trim)
	tape := m.newTape()
	tape.takeFull()
	uploadAll(2, func() { tape.save(); m.trim() })
	if *scaleFolder != "" {
		ensure(os.CopyFS(*scaleFolder, os.DirFS(tape.dir)))
		return
	}
	r, out, err := replayOf(t, tape.dir)
	ensure(err)
	if lost := m.restore(out).state.LostReceipts; r.Missing != sites*int(shards) || lost != uint64(r.Missing) {
		t.Errorf("%d of %d uploads are missing, and %d are declared lost", r.Missing, r.Uploads, lost)
	}
}

// The state's checksum is taken after every batch, and costs a step for each slot that an expiry has left to be rewritten.
func TestAReplayDoesNotPayForAnExpiryAgainAtEveryBatch(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a disk")
	}
	const sites = 200
	m := newModel(t)
	m.act("", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{
		Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1,
		GenerationPeriod: wire.Duration(time.Second), ParticipationPercent: new(uint32(0)), StalenessBound: new(uint32(1)),
	}}})
	enrol := &exchange.Enrol{Role: wire.RoleSite}
	for site := range sites {
		enrol.List = append(enrol.List, wire.Enrolment{Name: fmt.Sprint("site-", site), TokenHash: wire.HashToken(fmt.Sprint("site-", site))})
	}
	m.act("x", exchange.AdminOp{Enrol: enrol})
	upload := func(site uint32, revision uint64) {
		x := m.state.Exchanges[0]
		content := wire.NewContent(x.Generation, []byte{1}, []byte{byte(site)})
		m.payloads[content.Digest()] = content
		m.apply(exchange.Command{Record: m.record(exchange.Upload{
			Site: site, Serial: x.Sites[site].Serial, Revision: revision, Generation: x.Generation, Digest: content.Digest(), Positives: []byte{1}, KeepsFate: true,
		})})
	}
	for site := range uint32(sites) {
		upload(site, 1)
	}
	tape := m.newTape()
	tape.takeFull()
	hasSlotsDue := func(s *exchange.State) bool { return s.RewriteDue(0, 1) }
	for revision := uint64(2); !hasSlotsDue(m.state); revision++ {
		if revision > 100 {
			t.Fatal("nothing has expired")
		}
		for range 4 {
			m.tick(250)
		}
		upload(0, revision)
		tape.save()
	}

	from := must(openSource(tape.dir))
	r := &replay{ReplayOptions: ReplayOptions{Scratch: t.TempDir()}, source: from, chains: from.chains, stopAt: math.MaxUint64}
	r.Progress = func(entries uint64) {
		if hasSlotsDue(r.state) {
			t.Errorf("slots are still due after entry %d", entries)
		}
	}
	if err := r.run(t.Context()); err != nil || r.Entries == 0 {
		t.Errorf("after %d entries: %v", r.Entries, err)
	}
}
