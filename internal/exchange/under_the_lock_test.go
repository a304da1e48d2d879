package exchange

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// newNightlyNetwork has sites with eight scores each, of which seven have lapsed. Each is on every so-manyth shard.
func newNightlyNetwork(t testing.TB, sites, shards, every uint32) *flipScript {
	s := &flipScript{State: New()}
	s.Apply(Command{Genesis: &Genesis{AdminTokenHash: wire.HashToken("admin"), Level: wire.NewestLevel}})
	s.adminOp(AdminOp{Create: &wire.NewExchange{ValidationLabels: []byte{0, 1, 1, 0}, Settings: wire.Settings{
		Name: "x", Classes: []string{"a", "b"}, Shards: shards, ItemsPerShard: 1, GenerationPeriod: wire.Duration(time.Second), ParticipationPercent: new(uint32(0)),
	}}})
	for site := range sites {
		s.enrol(wire.RoleSite, fmt.Sprint("site", site), wire.Clinic, fmt.Sprint("region", site%14))
	}
	for model := uint64(1); model <= 8; model++ {
		if s.wait(1); model == 8 {
			s.wait(18)
		}
		for site := range sites {
			if refusal := s.score(site, 10*model, s.Exchanges[0].Generation, 500).Refusal; refusal != nil {
				t.Fatal(refusal)
			}
		}
	}
	for site := range sites {
		record := &Record{StampMs: s.clockMs}
		for shard := site % every; shard < shards; shard += every {
			record.Uploads = append(record.Uploads, flipUpload(site, shard, 80, s.Exchanges[0].Generation))
		}
		s.Apply(Command{Record: record})
		s.TakeUses()
		s.TakeChanges()
	}
	if want := int(sites * (shards / every)); s.Slots() != want {
		t.Fatalf("%d slots, want %d", s.Slots(), want)
	}
	return s
}

// listRevocations gives how many times the list took the lock, and the longest that it held it.
func (s *flipScript) listRevocations(t testing.TB) (views int, longest time.Duration) {
	err := ListRevocations(new(wire.Revocations), func(read func(*State) error) error {
		began := time.Now()
		defer func() { views, longest = views+1, max(longest, time.Since(began)) }()
		return read(s.State)
	})
	if err != nil {
		t.Fatal(err)
	}
	return views, longest
}

func TestAListLetsCommandsInBetweenItsSearchesForHeirs(t *testing.T) {
	const sites, shards = 100, 4000
	views, _ := newNightlyNetwork(t, sites, shards, 400).listRevocations(t)
	if perView := sites * shards / views; perView > stretchSites*slotsPerStep {
		t.Errorf("it took the lock %d times, and so searched %d places at a time", views, perView)
	}
}

var lockSites = flag.Uint("lock-sites", 634, "the sites of BenchmarkUnderTheLock, such as 32000")

// BenchmarkUnderTheLock prints the table of journal/work-under-the-lock.md. Run it with -benchtime 1x -v.
func BenchmarkUnderTheLock(b *testing.B) {
	const shards = 4000
	sites := uint32(*lockSites)
	every := max(sites/640, 1) // so that there are about 2.5 million slots
	s := newNightlyNetwork(b, sites, shards, every)
	x := func() *Exchange { return s.Exchanges[0] }
	measure := func(what string, do func()) {
		began := time.Now()
		do()
		fmt.Printf("| %s | %.1f |\n", what, time.Since(began).Seconds()*1000)
		s.TakeUses()
		s.TakeChanges()
	}
	carryOut := func(a AdminOp) {
		if refusal := s.adminOp(a).Refusal; refusal != nil {
			b.Fatal(refusal)
		}
	}
	command := func(what string, a AdminOp) { measure(what, func() { carryOut(a) }) }
	amend := func(site int, a wire.Amendment) AdminOp {
		return AdminOp{Amend: &Amend{Role: wire.RoleSite, Name: fmt.Sprint("site", site), Amendment: a}}
	}
	list := func(what string) {
		_, longest := s.listRevocations(b)
		fmt.Printf("| %s | %.1f |\n", what, longest.Seconds()*1000)
	}

	measure("describe the exchange", func() { x().Describe() })
	var longest time.Duration
	var totals AllTotals
	measure("the totals of `status` and of the metrics, all stretches", func() {
		WithTotals(func(read func(*State)) {
			began := time.Now()
			read(s.State)
			longest = max(longest, time.Since(began))
		}, func(_ *State, all AllTotals) { totals = all })
	})
	fmt.Printf("| the longest of those stretches | %.1f |\n", longest.Seconds()*1000)
	measure("their notes", func() {
		x().Silence(totals[0])
		x().Overdue(totals[0])
		Words.FiguresOf(x(), totals[0])
		x().AwaitingBacking()
	})
	measure("the mutes and withdrawals that a site is told of", func() { x().AuditMutes(); x().WithdrawnSites() })
	measure("`site list`", func() {
		for id := range uint32(sites) {
			x().DescribeSite(id)
		}
	})
	measure("`exchange quality`", func() { q := Words.Quality(x()); x().DescribeLearners(&q); x().DescribeTriage() })
	measure("a site's status", func() { Words.SiteStatusOf(x(), 7, 79) })
	list("a list of revocations, longest stretch")

	measure("a step of the clock that ends a generation", func() { s.wait(1) })
	for id := range sites {
		x().count(id, func(site *Site) { site.Archived++ })
	}
	measure("the end of a bucket of the archive, if every site has added to it", func() { x().endBucket(0) })
	measure("forgetting that bucket", func() {
		x().FirstBucket = 2
		x().refundForgotten()
		x().dropCalibrations()
		x().saveProgress()
	})
	measure("a score", func() { s.score(0, 90, x().Generation, 400) })
	measure("`site add`", func() { s.enrol(wire.RoleSite, "new", wire.Clinic, "") })
	command("`site revoke`", amend(1, wire.Amendment{Revoke: true}))
	command("`site rotate`", amend(1, wire.Amendment{TokenHash: wire.HashToken("another")}))
	command("`site cap`", amend(2, wire.Amendment{PositivesCap: new(uint32(2))}))
	command("`site quota`", amend(2, wire.Amendment{QuotaBytes: new(uint64(1 << 30))}))
	command("`site set --kind`", amend(3, wire.Amendment{Kind: wire.Hospital}))
	command("`site mute`", amend(4, wire.Amendment{Mute: &wire.MuteChange{Class: "a"}}))
	command("`site mute --undo`", amend(4, wire.Amendment{Mute: &wire.MuteChange{Class: "a", Undo: true, ReachesUndone: true}}))
	command("`site withdraw`", amend(5, wire.Amendment{Withdraw: new(true)}))
	command("`site withdraw --erase`", amend(6, wire.Amendment{Withdraw: new(true), Erase: true}))
	command("`exchange set --participation`", AdminOp{Change: &wire.ExchangeChange{ParticipationPercent: new(uint32(1))}})
	command("`exchange set --horizon`", AdminOp{Change: &wire.ExchangeChange{ReceiptRetention: wire.Duration(time.Hour)}})
	command("`exchange set --shards`", AdminOp{Change: &wire.ExchangeChange{Shards: shards + 1}})
	command("`exchange replace-validation`", AdminOp{Validation: &wire.ValidationSet{Name: "second", Labels: []byte{1, 0, 0, 1}}})
	command("`exchange set --add-class`", AdminOp{Change: &wire.ExchangeChange{AddClasses: []string{"c"}}})
	if every > 1 { // to mute so many would take minutes
		return
	}
	for site := range sites {
		carryOut(amend(int(site), wire.Amendment{Mute: &wire.MuteChange{Class: "b"}}))
		s.TakeChanges()
	}
	list("a list of revocations with every site muted, longest stretch")
	measure("`exchange quality` with every site muted", func() { Words.Quality(x()) })
	command("`exchange delete` with every site muted", AdminOp{Delete: &struct{}{}, KeepsMuted: true})
	s = newNightlyNetwork(b, sites, shards, every)
	command("`exchange delete`", AdminOp{Delete: &struct{}{}, KeepsMuted: true})
}
