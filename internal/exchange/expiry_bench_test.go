package exchange

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/parallel"
	"github.com/lanternway/logitx/internal/wire"
)

var expiryShards = flag.Uint("expiry-shards", 200, "the shards of 10,000 sites each in BenchmarkExpiry")

// beforeExpiry gives a state of 14 classes in which the receipts of all but every hundredth site are at the staleness bound.
// The sites have come to each shard in random order, so that neighbouring seats have distant slots.
func beforeExpiry(sites, shards uint32) *State {
	classes := make([]string, 14)
	positives := make([]byte, len(classes))
	for i := range classes {
		classes[i], positives[i] = fmt.Sprint("class-", i), 1
	}
	s := enrolledState(sites, shards, classes)
	s.Apply(Command{SetLevel: &SetLevel{Level: wire.NewestLevel}})
	e := s.Exchanges[0]
	for e.Generation <= *e.StalenessBound {
		s.Apply(Command{Tick: &Tick{FromMs: s.ClockMs, StepMs: 1000}})
	}
	record := &Record{StampMs: s.ClockMs, Uploads: make([]Upload, sites)}
	order := rand.New(rand.NewPCG(1, 2)).Perm(int(sites))
	for shard := range shards {
		for i, site := range order {
			u := Upload{Site: uint32(site), Shard: shard, Revision: 1, Generation: e.oldestAccepted(), Positives: positives}
			if site%100 == 0 {
				u.Generation = e.Generation
			}
			binary.LittleEndian.PutUint64(u.Digest[:], uint64(shard)<<32|uint64(site))
			record.Uploads[i] = u
		}
		s.Apply(Command{Record: record})
		s.TakeUses()
		s.TakeChanges()
	}
	return s
}

// BenchmarkExpiry times the two steps of the clock for which every node pauses: the one that ends 99% of the receipts, and the one
// that ends their payload retention. Between them it rewrites the slots in pieces, as a node does.
// With -benchtime 1x -expiry-shards 4000 it has 40 million, and takes two minutes.
func BenchmarkExpiry(b *testing.B) {
	var expiring, rewriting, longestPiece, releasing time.Duration
	var expired int
	timed := func(f func()) time.Duration {
		began := time.Now()
		f()
		return time.Since(began)
	}
	for range b.N {
		s := beforeExpiry(10_000, uint32(*expiryShards))
		step := func() { s.Apply(Command{Tick: &Tick{FromMs: s.ClockMs, StepMs: 1000}}) }
		expiring += timed(step)
		for more := true; more; {
			took := timed(func() { more = s.RewriteDue(parallel.Workers(), 4096) })
			rewriting, longestPiece = rewriting+took, max(longestPiece, took)
		}
		expired += s.TakeChanges().ExpiredSlots()
		if refusal := s.CheckIntact(); refusal != nil || expired < s.Slots()*9/10 {
			b.Fatalf("%d of %d receipts have expired: %v", expired, s.Slots(), refusal)
		}
		var last time.Duration
		for s.TakeUses().Len() == 0 {
			last = timed(step)
		}
		releasing += last
	}
	b.ReportMetric(float64(expiring)/float64(b.N), "ns/op")
	b.ReportMetric(float64(expiring)/float64(expired), "ns/expired")
	b.ReportMetric(float64(rewriting)/float64(expired), "ns/rewritten")
	b.ReportMetric(longestPiece.Seconds()*1000, "ms/piece")
	b.ReportMetric(releasing.Seconds()*1000/float64(b.N), "ms/release")
}
