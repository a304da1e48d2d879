package load

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/test/lab/workload"
)

func TestSpans(t *testing.T) {
	holes := Merged([]Span{{8, 9}, {1, 3}, {2, 4}, {20, 30}})
	if diff := cmp.Diff([]Span{{4, 8}, {9, 20}}, Span{2, 25}.Without(holes)); diff != "" {
		t.Error(diff)
	}
}

func TestAMissCountsAsMuchAsAnyUpload(t *testing.T) {
	sample := []Wait{{0.2, 100}, {0.1, 890}}
	for missed, want := range map[int]float64{0: 0.2, 10: 0.2, 11: math.Inf(1)} {
		if got := Quantile(append(sample, Wait{math.Inf(1), missed}), 0.99); got != want {
			t.Errorf("with %d missed of about 1,000, p99 is %v; want %v", missed, got, want)
		}
	}
}

func TestTheSampleIsAtLeastOnePercentAndNotPeriodic(t *testing.T) {
	s, chosen, places := sampler{stride: maxStride}, 0, map[int]bool{}
	for i := range 100_000 {
		if s.weight() > 0 {
			chosen, places[i%maxStride] = chosen+1, true
		}
	}
	if chosen < 1000 || chosen > 100_000/maxStride+1 || len(places) < maxStride-5 {
		t.Errorf("chose %d, at %d places of %d", chosen, len(places), maxStride)
	}
}

func TestZipfFollowsTheSharedRanks(t *testing.T) {
	pick, ranks := workload.Pick{Order: workload.Zipf, Exponent: 1}, []uint32{2, 0, 1}
	p := picker{order: pick.Order, curve: newCurve(pick, 3), ranks: ranks, random: rand.New(rand.NewPCG(1, 2))}
	var counts [3]float64
	for range 110_000 {
		counts[p.next()]++
	}
	for rank, want := range []float64{60_000, 30_000, 20_000} {
		if got := counts[ranks[rank]]; math.Abs(got-want) > 1000 {
			t.Errorf("rank %d was picked %v times; want about %v", rank+1, got, want)
		}
	}
}

func TestARevisionForEachRepeatAndGeneration(t *testing.T) {
	l := &Load{auditor: &auditor{}}
	s := &site{
		caller: caller{l: l}, group: &group{Sites: workload.Sites{Lag: [2]int{2, 2}}}, random: rand.New(rand.NewPCG(1, 2)),
		picker: picker{order: workload.Sequential, ranks: make([]uint32, 2)},
	}
	s.online.Store(true)
	var got [][3]int
	for _, generation := range []uint32{1, 1, 1, 5, 5, 5} {
		l.auditor.generation.Store(generation)
		u := s.nextIdentity()
		got = append(got, [3]int{int(u.Shard), int(u.Revision), int(u.Generation)})
	}
	if diff := cmp.Diff([][3]int{{0, 1, 1}, {1, 1, 1}, {0, 2, 1}, {1, 3, 3}, {0, 3, 3}, {1, 4, 3}}, got); diff != "" {
		t.Error(diff)
	}
}

func TestSpellsHaveTheirMeans(t *testing.T) {
	g := group{Sites: workload.Sites{Online: workload.Online{Up: 3 * time.Second, Down: time.Second}}}
	var away time.Duration
	for _, s := range g.absences(10*time.Hour, rand.New(rand.NewPCG(1, 2))) {
		away += s.Length()
	}
	if share := away.Hours() / 10; math.Abs(share-0.25) > 0.01 {
		t.Errorf("offline for %.3f of the time", share)
	}
}

func TestAGapIsWhatTheLinkDoesNotExplain(t *testing.T) {
	s := Silence{Span: Span{10, 30}, LinkTime: 3, Losses: []Span{{5, 12}, {20, 21}}}
	if got := s.Gap(); got != 14 {
		t.Errorf("the gap is %d; want the 20 of the wait, less 3 of losses and 3 of the link's own time", got)
	}
	var gaps []time.Duration
	for _, piece := range s.Without([]Span{{14, 22}}) {
		gaps = append(gaps, piece.Gap())
	}
	if diff := cmp.Diff([]time.Duration{0, 5}, gaps); diff != "" {
		t.Errorf("around an outage: %s", diff)
	}
}

func TestSequentialReadersStartApart(t *testing.T) {
	var first []uint32
	for index := range 5 {
		p := picker{order: workload.Sequential, ranks: make([]uint32, 4000)}
		p.startApart(index, 5)
		first = append(first, p.next())
	}
	if diff := cmp.Diff([]uint32{0, 800, 1600, 2400, 3200}, first); diff != "" {
		t.Error(diff)
	}
}
