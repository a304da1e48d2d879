package main

import (
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/schedule"
)

const (
	// vanishingHospitals leave for good at the end of the second day.
	vanishingHospitals = 4
	// hospitalsForAVote, with the clinics' pool, make the three voices that the consensus rule needs to outvote one.
	hospitalsForAVote = 2
)

// hospitalCapacities are too small for eight on a shard, just enough while all 14 are there, just enough for
// the 10 that remain, and enough for every shard.
var hospitalCapacities = []int{smallHospital, 1200, 2300, 3200, shards}

// compareHospitalCapacities prints how evenly the advice spreads hospitals that cannot run every shard.
func compareHospitalCapacities(seed uint64) {
	fmt.Printf("\n**Clinics come and go, and %d of %d hospitals vanish for good at hour 48**\n\n", vanishingHospitals, hospitals)
	fmt.Println("| a hospital's capacity | hour | hospitals on a shard | shards with 3 voices | shards with 8 hospitals | image MB a hospital | image MB a clinic |")
	fmt.Println("| --- | --- | --- | --- | --- | --- | --- |")
	for _, capacity := range hospitalCapacities {
		w := newWorld(seed, capacity)
		assign := advised(w)
		for _, day := range []int{2, 3, 7} {
			for int(w.generation) < day*generationsPerDay {
				w.step((*world).loseHospitals, assign)
			}
			live := w.liveHospitals()
			fmt.Printf("| %d | %d | %d to %d | %.1f%% | %.1f%% | %d | %d |\n", capacity, day*24, slices.Min(live), slices.Max(live),
				percentWith(live, hospitalsForAVote), percentWith(live, schedule.GoalHospitals),
				w.hospitalFetches*shardMB/hospitals, w.clinicFetches*shardMB/clinics)
		}
	}
}

func (w *world) loseHospitals() {
	w.comeAndGo()
	if w.generation == 2*generationsPerDay+1 {
		for _, s := range w.sites[:vanishingHospitals] {
			s.online = false
		}
	}
}

// liveHospitals counts, for each shard, the hospitals with an upload within the staleness bound.
func (w *world) liveHospitals() []int {
	live := make([]int, shards)
	for _, s := range w.sites[:hospitals] {
		for shard, generation := range &s.uploaded {
			if generation >= w.oldestAccepted() {
				live[shard]++
			}
		}
	}
	return live
}

func percentWith(counts []int, atLeast int) float64 {
	enough := 0
	for _, n := range counts {
		if n >= atLeast {
			enough++
		}
	}
	return 100 * float64(enough) / float64(len(counts))
}
