package exchange

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSeatsAreFoundAndListedInOrderHoweverTheyCameAndWent(t *testing.T) {
	const sites = MaxSites
	e, sh, random := &Exchange{state: New()}, new(shard), rand.New(rand.NewPCG(1, 2))
	var want []uint32
	var mostApart uint32
	for step := range 6000 {
		site := []uint32{random.Uint32N(sites), sites - 1 - random.Uint32N(50), random.Uint32N(50)}[step%3]
		place, has := slices.BinarySearch(want, site)
		i, found := sh.find(site)
		switch {
		case found != has || found && sh.seats[i].site != site:
			t.Fatalf("step %d: site %d is found at %d: %t", step, site, i, found)
		case found:
			e.deleteSeat(sh, i)
			want = slices.Delete(want, place, place+1)
		default:
			if i := e.insertSeat(sh, site); sh.seats[i].site != site {
				t.Fatalf("step %d: site %d is not given seat %d", step, site, i)
			}
			want = slices.Insert(want, place, site)
		}
		var got []uint32
		for i := range e.seatsFrom(sh, site).all {
			got = append(got, sh.seats[i].site)
		}
		if e.testLiveGenerations(sh); !slices.Equal(got, want[place:]) || e.state.isCorrupt() {
			t.Fatalf("step %d: from site %d on the seats are %v, want %v", step, site, got, want[place:])
		}
		mostApart = max(mostApart, sh.newSeats)
	}
	if int(mostApart) != mostNewSeats {
		t.Errorf("at most %d seats were apart", mostApart)
	}
}

// A merge that believed a wrong seat would file it where no search for its real site could meet it.
func TestNoSeatInWhichABitHasFlippedIsHiddenByAMerge(t *testing.T) {
	defer func(fewest, most int) { fewestSeatsApart, mostNewSeats = fewest, most }(fewestSeatsApart, mostNewSeats)
	fewestSeatsApart, mostNewSeats = 0, 8
	order := rand.New(rand.NewPCG(1, 2)).Perm(41)
	for flipped := range 23 {
		for bit := range 7 {
			e, sh := &Exchange{state: New()}, new(shard)
			for n, site := range order {
				if n == 23 {
					sh.seats[flipped].site ^= 1 << bit
				}
				e.insertSeat(sh, uint32(site))
			}
			for site := range uint32(41) {
				older := e.testedOlderSeats(sh)
				_, isOlder := e.testedSearch(sh.seats[:older], site)
				if _, isNew := e.testedSearch(sh.seats[older:], site); !isOlder && !isNew && !e.state.isCorrupt() {
					t.Fatalf("after bit %d of seat %d has flipped, site %d seems to have none", bit, flipped, site)
				}
			}
		}
	}
}
