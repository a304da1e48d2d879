package simulation

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	seeds   = flag.Uint64("seeds", 60, "how many random runs to make")
	first   = flag.Uint64("first", 1, "the seed of the first")
	narrate = flag.Bool("narrate", false, "print every fault and what the nodes log")
)

// firstZoned is the lowest seed whose cluster has zones.
const firstZoned = 1_000_000_000

// Seeds from firstRebooting on, and from firstZoned+firstRebooting, have clean shutdowns among their faults.
const firstRebooting = 500_000_000

// In each of those ranges, seeds from firstLongSnapshots on have snapshots that take seconds.
const firstLongSnapshots = 250_000_000

// In each of those ranges, seeds from firstOperated on have an operator, and a third of them have nodes that trust their disks.
const firstOperated = 125_000_000

func playRandom(seed uint64, s sabotage) (*world, error) {
	w := newWorld(seed, []int{3, 5, 3, 1, 3, 5}[seed%6], s)
	if seed >= firstZoned {
		w = newZonedWorld(seed, []int{6, 4, 6, 7}[seed%4], []int{3, 3, 3, 5}[seed%4], s)
	}
	w.cleanReboots = seed%firstZoned >= firstRebooting
	if seed%firstRebooting >= firstLongSnapshots {
		w.longSnapshots = rand.New(rand.NewPCG(seed, snapshotStream))
	}
	w.hasOperator = seed%firstLongSnapshots >= firstOperated
	w.recallsNothing = w.recallsNothing || !w.hasOperator && seed/12%2 == 1
	w.trustsDisks = w.hasOperator && seed/12%3 == 0
	if *narrate {
		w.trace = os.Stdout
	}
	return w, w.play(randomRun)
}

// search plays seeds on every core until found says to stop.
func search(from, count uint64, s sabotage, found func(seed uint64, w *world, err error) bool) {
	searchWith(playRandom, from, count, s, found)
}

func searchWith(play func(uint64, sabotage) (*world, error), from, count uint64, s sabotage, found func(seed uint64, w *world, err error) bool) {
	var next atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
				w, err := play(from+i, s)
				mu.Lock()
				if found(from+i, w, err) {
					next.Store(count)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
}

func TestRandomFaults(t *testing.T)          { playSeeds(t, *first) }
func TestRandomFaultsWithZones(t *testing.T) { playSeeds(t, firstZoned+*first) }

func TestRandomFaultsWithCleanReboots(t *testing.T) { playSeeds(t, firstRebooting+*first) }

func TestRandomFaultsWithCleanRebootsAndZones(t *testing.T) {
	playSeeds(t, firstZoned+firstRebooting+*first)
}

func TestRandomFaultsWithLongSnapshots(t *testing.T) {
	playSeeds(t, firstRebooting+firstLongSnapshots+*first)
}

func TestRandomFaultsWithAnOperator(t *testing.T) { playSeeds(t, firstRebooting+firstOperated+*first) }

func TestRandomFaultsWithAnOperatorAndZones(t *testing.T) {
	playSeedsWith(t, playRandom, firstZoned+firstRebooting+firstOperated+*first, max(*seeds/3, 1))
}

// These runs are several times as long as the others.
func TestRandomFaultsWithOverrides(t *testing.T) {
	playSeedsWith(t, playOverrides, *first, max(*seeds/3, 1))
}

func playSeeds(t *testing.T, from uint64) { playSeedsWith(t, playRandom, from, *seeds) }

func playSeedsWith(t *testing.T, play func(uint64, sabotage) (*world, error), from, count uint64) {
	var failures, entries, terms, vouches int
	var hours float64
	searchWith(play, from, count, "", func(seed uint64, w *world, err error) bool {
		entries, terms, hours = entries+len(w.incarnation), terms+len(w.leaders), hours+w.now.Hours()
		vouches += w.vouches
		if err != nil {
			failures++
			t.Errorf("seed %d: %v", seed, err)
		}
		return failures >= 10
	})
	t.Logf("%d runs: %.1f hours, %d entries, %d leaders, %d vouches", count, hours, entries, terms, vouches)
}

func TestASeedDecidesEverything(t *testing.T) {
	a, _ := playRandom(1, "")
	b, _ := playRandom(1, "")
	if a.serial != b.serial || a.rand.Uint64() != b.rand.Uint64() {
		t.Error("two runs of one seed differ")
	}
}

func TestSabotageOfTheAnchorIsFound(t *testing.T) {
	found := false
	search(firstRebooting+firstOperated, 3000, noAnchor, func(seed uint64, _ *world, err error) bool {
		if v, ok := errors.AsType[violation](err); ok && v.kind == "lost entry" {
			t.Logf("seed %d: %v", seed, err)
			found = true
		}
		return found
	})
	if !found {
		t.Error("no run found a lost entry")
	}
}

func TestSabotageIsFound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for s, want := range map[sabotage][]string{
		noFence:      {"lost entry"},
		trustReboots: {"lost entry"},
		noSync:       {"lost entry"},
		noWhole:      {"lost payload"},
		noTally:      {"lost payload"},
	} {
		t.Run(string(s), func(t *testing.T) {
			found := false
			search(1, 3000, s, func(seed uint64, _ *world, err error) bool {
				if v, ok := errors.AsType[violation](err); ok && slices.Contains(want, v.kind) {
					t.Logf("seed %d: %v", seed, err)
					found = true
				}
				return found
			})
			if !found {
				t.Errorf("no run found a %s", want[0])
			}
		})
	}
}
