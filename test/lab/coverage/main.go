// Command coverage compares ways of assigning shards, on a model of 634 sites and 4,000 shards with 250 sites away.
// It prints the tables of journal/scheduling.md:
//
//	go run ./test/lab/coverage
package main

import (
	"flag"
	"fmt"
)

const (
	generationsPerDay = 48
	// smallHospital is a capacity at which the 14 hospitals can be on each shard about twice.
	smallHospital = 600
)

// shown are the generations at whose end coverage is printed.
var shown = []int{2, 12, 2 * generationsPerDay, 2*generationsPerDay + 18, 3 * generationsPerDay, 7 * generationsPerDay}

func main() {
	seed := flag.Uint64("seed", 1, "seed of the outages and of the random policies")
	flag.Parse()
	comparePolicies(*seed)
	compareHospitalCapacities(*seed)
}

func comparePolicies(seed uint64) {
	for _, absence := range absences {
		fmt.Printf("\n**%s**\n\n| policy |", absence.name)
		for _, g := range shown {
			fmt.Printf(" hour %d |", g/2)
		}
		fmt.Println(" fewest live, at the end | image MB a clinic | most starts on one shard |\n| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |")
		for _, p := range policies {
			w := newWorld(seed, smallHospital)
			assign := p.start(w)
			fmt.Printf("| %s |", p.name)
			var met, fewest int
			for _, g := range shown {
				for int(w.generation) < g {
					w.step(absence.apply, assign)
				}
				met, fewest = w.coverage()
				fmt.Printf(" %.1f%% |", 100*float64(met)/shards)
			}
			fmt.Printf(" %d | %d | %d |\n", fewest, w.clinicFetches*shardMB/clinics, w.mostStarts)
		}
	}
}
