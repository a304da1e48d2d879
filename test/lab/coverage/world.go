package main

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/schedule"
)

const (
	shards         = 4000
	hospitals      = 14
	clinics        = 620
	away           = 250
	regions        = 12
	stalenessBound = 16
	generationS    = 1800
	shardMB        = 3 // 500 JPEGs of 224 px
)

type site struct {
	id, region, capacity int
	runS, fetchS         float64 // for one shard
	online               bool
	spellEnds            uint32
	model                uint32         // the generation of its newest upload
	images               [shards]bool   // disks never fill, which flatters the policies that roam
	uploaded             [shards]uint32 // the generation of its upload on each shard
}

func (s *site) hospital() bool { return s.id < hospitals }

type world struct {
	sites           []*site
	generation      uint32
	outages         *rand.Rand // apart from choices, so that every policy meets the same outages
	choices         *rand.Rand
	live            [shards]int
	clinicFetches   int
	hospitalFetches int
	mostStarts      int
}

func newWorld(seed uint64, hospitalCapacity int) *world {
	w := &world{outages: rand.New(rand.NewPCG(seed, 1)), choices: rand.New(rand.NewPCG(seed, 2))}
	for id := range hospitals + clinics {
		s := &site{id: id, region: w.outages.IntN(regions), capacity: 150, runS: 17, fetchS: 2.4, online: true}
		if w.outages.IntN(3) == 0 {
			s.capacity, s.runS = 50, 68
		}
		if w.outages.Float64() < 0.4 {
			s.fetchS = 94 // 256 kbit/s
		}
		if s.hospital() {
			s.region, s.capacity, s.runS, s.fetchS = id%regions, hospitalCapacity, 0.2, 0.3
		}
		w.sites = append(w.sites, s)
	}
	return w
}

var absences = []struct {
	name  string
	apply func(*world)
}{
	{"Clinics come and go, about 250 away at any time", (*world).comeAndGo},
	{"250 sites, in whole regions, vanish for good at hour 48", (*world).vanish},
}

// comeAndGo draws log-normal spells: six hours away on average, and now and then days.
func (w *world) comeAndGo() {
	const meanAway = 12.0
	for _, s := range w.sites[hospitals:] {
		if w.generation < s.spellEnds {
			continue
		}
		s.online = !s.online
		if w.generation == 1 {
			s.online = w.outages.IntN(clinics) >= away
		}
		mean := meanAway
		if s.online {
			mean *= float64(clinics-away) / away
		}
		s.spellEnds = w.generation + uint32(max(1, math.Round(mean*math.Exp(w.outages.NormFloat64()-0.5))))
	}
}

func (w *world) vanish() {
	if w.generation == 2*generationsPerDay+1 {
		byRegion := slices.Clone(w.sites)
		slices.SortStableFunc(byRegion, func(a, b *site) int { return a.region - b.region })
		for _, s := range byRegion[:away] {
			s.online = false
		}
	}
}

func (w *world) oldestAccepted() uint32 { return max(w.generation, stalenessBound+1) - stalenessBound }

// step is one generation: each site that is online asks, then works down its list until its time is up.
func (w *world) step(absence func(*world), assign func(*site) []uint32) {
	w.generation++
	absence(w)
	w.coverage()
	var starts [shards]int
	for _, s := range w.sites {
		if !s.online {
			continue
		}
		list, left := assign(s), float64(generationS)
		starts[list[0]]++
		for _, shard := range list {
			if left -= s.runS; !s.images[shard] {
				left -= s.fetchS
			}
			if left < 0 {
				break
			}
			switch {
			case s.images[shard]:
			case s.hospital():
				w.hospitalFetches++
			default:
				w.clinicFetches++
			}
			s.images[shard], s.uploaded[shard], s.model = true, w.generation, w.generation
		}
	}
	w.mostStarts = max(w.mostStarts, slices.Max(starts[:]))
}

// coverage recounts the live uploads. It gives the number of shards that have a hospital and their goal of sites and
// regions, and the fewest live uploads on any shard.
func (w *world) coverage() (met, fewest int) {
	var hospital [shards]bool
	var from [shards]uint
	w.live = [shards]int{}
	oldest := w.oldestAccepted()
	for _, s := range w.sites {
		for shard, g := range &s.uploaded {
			if g >= oldest {
				w.live[shard]++
				hospital[shard] = hospital[shard] || s.hospital()
				from[shard] |= 1 << s.region
			}
		}
	}
	for shard, n := range w.live {
		if n >= schedule.GoalSites && hospital[shard] && bits.OnesCount(from[shard]) >= schedule.GoalRegions {
			met++
		}
	}
	return met, slices.Min(w.live[:])
}
