package state

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// network plays 634 sites on 4,000 shards, half of them on a Zipf curve, on a simulated clock.
type network struct {
	*exchange.State
	random    *rand.Rand
	zipf      *rand.Zipf
	revisions []uint64
	positives [][14]byte
	applying  time.Duration
	scoring   time.Duration
}

func newNetwork() *network { return newNetworkOf(634) }

func newNetworkOf(sites int) *network {
	n := &network{State: exchange.New(), random: rand.New(rand.NewPCG(1, 2)), revisions: make([]uint64, sites), positives: make([][14]byte, sites)}
	n.zipf = rand.NewZipf(n.random, 1.1, 1, 3999)
	n.Found(exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: 1_800_000_000})
	settings := wire.Settings{Name: "x", Shards: 4000, ItemsPerShard: 1, GenerationPeriod: wire.Duration(3 * time.Second), StalenessBound: new(uint32(6))}
	settings.SiteQuotaBytes = exchange.MaxQuotaBytes
	for class := range 14 {
		settings.Classes = append(settings.Classes, fmt.Sprint(class))
	}
	enrol := &exchange.Enrol{Role: wire.RoleSite}
	for site := range n.positives {
		name := fmt.Sprint("site-", site)
		enrol.List = append(enrol.List, wire.Enrolment{Name: name, TokenHash: wire.HashToken(name)})
		for class := range 14 {
			n.positives[site][class] = byte(n.random.IntN(12))
		}
	}
	acts := []exchange.AdminOp{{Create: &wire.NewExchange{Settings: settings}}}
	for list := range slices.Chunk(enrol.List, 1000) {
		acts = append(acts, exchange.AdminOp{Exchange: "x", Enrol: &exchange.Enrol{Role: enrol.Role, List: list}})
	}
	for i, a := range acts {
		a.By, _ = n.Principal(wire.HashToken("admin"))
		a.Nonce = uint64(i)
		if refusal := n.Administer(&a); refusal != nil {
			panic(refusal)
		}
	}
	return n
}

func (n *network) upload(site int, shard uint32) exchange.Upload {
	n.revisions[site]++
	generation := n.Exchanges[0].Generation
	u := exchange.Upload{Site: uint32(site), Serial: n.Exchanges[0].Sites[site].Serial, Shard: shard, Revision: n.revisions[site], Generation: generation - min(generation-1, uint32(site%4)), Positives: n.positives[site][:]}
	for i := 0; i < len(u.Digest); i += 8 {
		be.PutUint64(u.Digest[i:], n.random.Uint64())
	}
	return u
}

func (n *network) playSecond(uploads int) {
	record := make([]exchange.Upload, 50)
	for range uploads / len(record) {
		for i := 0; i < len(record); i += 2 {
			record[i] = n.upload(n.random.IntN(317), n.random.Uint32N(4000))
			record[i+1] = n.upload(317+n.random.IntN(317), uint32(n.zipf.Uint64()))
		}
		n.applying += timed(func() {
			if v := n.Submit(n.ClockMs, record)[0]; v.Refusal != nil {
				panic(v.Refusal)
			}
			n.TakeUses()
		})
	}
	n.Advance(n.ClockMs, 1000)
}

// BenchmarkSave reports what the store writes for each upload, and then what its reads take.
// An operation is two seconds at 100,000 uploads a second: run it with -benchtime 30x, or more.
func BenchmarkSave(b *testing.B) {
	s, n := must(Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler))), newNetwork()
	defer s.Close()
	var uploads uint64
	var slowestLoad time.Duration
	for b.Loop() {
		n.playSecond(100_000)
		n.playSecond(100_000)
		uploads += 200_000
		check(s.Save(n.TakeChanges(), Position{Index: uploads}))
		if uploads%1_400_000 == 0 { // as when the log is trimmed
			check(s.Flush())
		}
		// In real time, the store would have caught up by the next call.
		for m := s.db.Metrics(); m.Compact.NumInProgress+m.Flush.NumInProgress > 0; m = s.db.Metrics() {
			time.Sleep(time.Millisecond)
		}
		if uploads%2_200_000 == 0 {
			b.StopTimer()
			slowestLoad = max(slowestLoad, timed(func() { _, _, err := s.Load(); check(err) }))
			b.StartTimer()
		}
	}
	metrics := s.db.Metrics()
	total := metrics.Total()
	b.ReportMetric(float64(metrics.Levels[0].TableBytesFlushed)/float64(uploads), "flushed-B/upload")
	b.ReportMetric(float64(total.TableBytesCompacted)/float64(uploads), "compacted-B/upload")
	b.ReportMetric(float64(total.TablesSize)/1e6, "kept-MB")
	b.ReportMetric(slowestLoad.Seconds(), "load-s")
	// Of a hundred shards, a recent version, one from the middle, and one of the first.
	for name, share := range map[string]float64{"recent": 0.99, "middle": 0.5, "early": 0.01} {
		took := timed(func() {
			for shard := uint32(100); shard < 4000; shard += 39 {
				past, _ := n.Exchanges[0].Past(shard)
				floor, newest := uint64(n.Incarnation)<<22, uint64(0)
				for site := range uint32(634) {
					t, _ := n.Exchanges[0].Trail(shard, site)
					newest = max(newest, t.Version)
				}
				must(past.Version(s, floor+1+uint64(share*float64(newest-floor-1))))
			}
		})
		b.ReportMetric(took.Seconds()*10, name+"-list-ms")
	}
}

func timed(f func()) time.Duration {
	began := time.Now()
	f()
	return time.Since(began)
}

// scoreEverySite gives the exchange a validation set if it has none, and each site's next model a score with a new calibration.
func (n *network) scoreEverySite() {
	const classes = 14
	e := n.Exchanges[0]
	if e.Validation.Name == "" {
		labels := slices.Repeat([]byte{0, 1}, classes)
		adminOp := exchange.AdminOp{Exchange: e.Name, Validation: &wire.ValidationSet{Name: "set", Labels: labels}}
		adminOp.By, _ = n.Principal(wire.HashToken("admin"))
		adminOp.StampMs = n.ClockMs
		adminOp.Nonce = n.random.Uint64()
		n.Administer(&adminOp)
	}
	for id, site := range e.Sites {
		record := &exchange.RecordScore{ScoreRequest: exchange.ScoreRequest{ValidationSerial: e.Validation.Serial, Revision: n.revisions[id] + 1, Generation: e.Generation}}
		record.By, _ = n.Principal(site.TokenHash)
		for range classes {
			record.Scale = append(record.Scale, uint8(8+n.random.IntN(16)))
			record.Offset = append(record.Offset, int8(n.random.IntN(32)-16))
			record.Losses = append(record.Losses, uint32(900+n.random.IntN(60+len(e.Sites)/100)))
		}
		n.scoring += timed(func() {
			if refusal := n.Apply(exchange.Command{RecordScore: record}).Refusal; refusal != nil {
				panic(refusal)
			}
		})
	}
}

// BenchmarkApplyScored is BenchmarkApply with a new calibration for every site each second, so that nearly every upload
// changes the calibration of its slot. All of the sites are clinics, so each score also has the reference loss worked out from all of them.
func BenchmarkApplyScored(b *testing.B) {
	n := newNetwork()
	second := func() {
		n.scoreEverySite()
		n.playSecond(100_000)
		n.TakeChanges()
	}
	for range 30 {
		second()
	}
	n.applying = 0
	n.scoring = 0
	for b.Loop() {
		second()
	}
	b.ReportMetric(float64(n.applying)/float64(b.N)/100_000, "ns/upload")
	b.ReportMetric(float64(n.scoring.Microseconds())/float64(b.N)/float64(len(n.revisions)), "us/score")
}

// BenchmarkApply times the rules, which every node runs on one goroutine for every upload in the cluster.
func BenchmarkApply(b *testing.B) {
	n := newNetwork()
	for range 30 {
		n.playSecond(100_000)
		n.TakeChanges()
	}
	n.applying = 0
	for b.Loop() {
		n.playSecond(100_000)
		n.TakeChanges()
	}
	b.ReportMetric(float64(n.applying)/float64(b.N)/100_000, "ns/upload")
}

// BenchmarkBurstOfScores times what every node does for each score at a new generation of 32,000 sites, which have their most scores already.
func BenchmarkBurstOfScores(b *testing.B) {
	s, n := must(Open(vfs.NewMem(), "state", slog.New(slog.DiscardHandler))), newNetworkOf(32_000)
	defer s.Close()
	var saving time.Duration
	var saves uint64
	save := func() {
		saves++
		check(s.Save(n.TakeChanges(), Position{Index: saves}))
	}
	generation := func() {
		n.scoreEverySite()
		saving += timed(save)
		for site := range n.revisions {
			n.Submit(n.ClockMs, []exchange.Upload{n.upload(site, 0)})
		}
		before := n.Exchanges[0].Generation
		for range 4 {
			n.Advance(n.ClockMs, 1000)
		}
		if save(); n.Exchanges[0].Generation == before {
			b.Fatal("the generation has not ended")
		}
	}
	for range 8 {
		generation()
	}
	n.scoring, saving = 0, 0
	for b.Loop() {
		generation()
	}
	scores := float64(b.N * len(n.revisions))
	b.ReportMetric(float64(n.scoring.Microseconds())/scores, "apply-us/score")
	b.ReportMetric(float64(saving.Microseconds())/scores, "save-us/score")
}
