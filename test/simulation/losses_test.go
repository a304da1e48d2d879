package simulation

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// growAndWipe founds a cluster with one node and grows it to three. Then it wipes each node in turn, as soon as
// the one before is in sync. Machines are slow, so a node that replays the log stays long in old memberships.
func growAndWipe(w *world) {
	w.delay = pick(w, ms/4, 10*ms, 50*ms)
	w.settle(10 * time.Second)
	for range 10 + w.rand.IntN(100) {
		w.nodes[0].process.do(w.nodes[0].process.upload)
		w.run(10 * ms)
	}
	if w.chance(50) {
		w.load(100)
	}
	// Entries that need no payloads, such as the steps of the clock.
	for range w.rand.IntN(200) {
		w.nodes[0].process.do(func() { w.nodes[0].process.replica.Propose([]byte("filler")) })
		w.run(10 * ms)
	}
	for _, name := range []string{"b", "c"} {
		fresh := w.newNode(name)
		fresh.start()
		n := &nemesis{world: w, change: &roster.Change{Verb: roster.Add, Node: fresh.Member}}
		if !w.runUntil(time.Minute, func() bool { n.ask(); return n.change == nil && w.settled() }) {
			w.stuck(name + " never gets a vote")
		}
	}
	for _, n := range w.nodes {
		n.replaceDisk(blankDisk())
		n.replayTime = pick(w, 0, 10*ms, 40*ms)
		n.start()
		w.lossPercent = pick(w, 0, 10)
		if !w.runUntil(2*time.Minute, func() bool { return !n.unrecovered }) {
			w.stuck(n.Name + " is never in sync")
		}
		w.checkPayloads()
	}
	w.lossPercent = 0
	w.settle(30 * time.Second)
}

// rotRun has the ordinary random faults, and more: copies of a few payloads rot on any number of disks, and
// sites send those uploads again. Payloads are then really lost, and others move about during the rounds.
func rotRun(w *world) {
	var rot func()
	rot = func() {
		if w.now > 25*time.Second {
			return
		}
		w.after(w.upTo(600*ms), rot)
		if len(w.uploads) == 0 {
			return
		}
		number := w.uploads[w.rand.IntN(min(len(w.uploads), 4))].payload
		if sender := pick(w, w.members()...); w.chance(15) && sender.ready() {
			w.logf("send %d again to %s", number, sender.Name)
			w.resent[number] = true
			sender.process.do(func() { sender.process.submit(number) })
			return
		}
		w.rotten[number] = true
		for _, n := range w.nodes {
			if w.chance(70) {
				w.logf("payload %d rots on %s", number, n.Name)
				n.discard(number)
			}
		}
	}
	w.after(time.Second, rot)
	randomRun(w)
	w.run(max(25*time.Second-w.now, 0))
	lacks := func(n *node) bool { return len(n.process.missing()) > 0 }
	if !w.runUntil(2*time.Minute, func() bool { return !slices.ContainsFunc(w.members(), lacks) }) {
		w.stuck("payloads are neither repaired nor declared lost")
	}
}

func playLosses(seed uint64, s sabotage, script func(*world), size, zones int) (*world, error) {
	w := newZonedWorld(seed, size, zones, s)
	if *narrate {
		w.trace = os.Stdout
	}
	return w, w.play(script)
}

func playGrowth(seed uint64, s sabotage) (*world, error) {
	return playLosses(seed, s, growAndWipe, 1, 0)
}

func playRot(seed uint64, s sabotage) (*world, error) {
	return playLosses(seed, s, rotRun, []int{3, 1, 5, 6}[seed%4], []int{0, 0, 0, 3}[seed%4])
}

func TestAGrownClusterSurvivesTheWipingOfEachNode(t *testing.T) {
	searchWith(playGrowth, *first, *seeds, "", func(seed uint64, _ *world, err error) bool {
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		return err != nil
	})
}

func TestOnlyWhatIsOnNoDiskIsDeclaredLost(t *testing.T) {
	var rotten, lost int
	searchWith(playRot, *first, *seeds, "", func(seed uint64, w *world, err error) bool {
		rotten += len(w.rotten)
		lost += w.declaredLost
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		return err != nil
	})
	t.Logf("%d runs: copies of %d payloads rotted, and %d payloads were declared lost", *seeds, rotten, lost)
	if *seeds >= 20 && (lost == 0 || lost == rotten) {
		t.Error("the runs do not have both losses and repairs")
	}
}

func TestSabotageOfThePayloadAccountingIsFound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for s, test := range map[sabotage]struct {
		play func(uint64, sabotage) (*world, error)
		want string
	}{
		giveUp:     {playGrowth, "lost payload"},
		staleRound: {playGrowth, "false loss"},
		askOnce:    {playRot, "false loss"},
	} {
		t.Run(string(s), func(t *testing.T) {
			found := false
			searchWith(test.play, 1, 3000, s, func(seed uint64, _ *world, err error) bool {
				if v, ok := errors.AsType[violation](err); ok && v.kind == test.want {
					t.Logf("seed %d: %v", seed, err)
					found = true
				}
				return found
			})
			if !found {
				t.Errorf("no run found a %s", test.want)
			}
		})
	}
}
