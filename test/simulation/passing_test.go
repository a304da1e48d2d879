package simulation

import (
	"slices"
	"testing"
	"time"
)

func TestRandomFaultsWhileVotersPassEntriesOn(t *testing.T) {
	passed := make(chan int, *seeds)
	playSeedsWith(t, func(seed uint64, s sabotage) (*world, error) {
		w := newZonedWorld(seed, []int{6, 7}[seed%2], 3, s)
		w.passesAllEntries, w.cleanReboots, w.hasOperator = true, true, seed%4 == 0
		err := w.play(randomRun)
		passed <- w.passed
		return w, err
	}, *first, max(*seeds/2, 1))
	close(passed)
	sum := 0
	for count := range passed {
		sum += count
	}
	if t.Logf("%d appends were passed on", sum); sum == 0 {
		t.Fail()
	}
}

const burstBytes = 8 << 20

// withFarLearner plays a scene with nine nodes, whose ways keep messages in order as TCP does. The learner is in the voter's zone, and the leader in another.
func withFarLearner(t *testing.T, scene func(w *world, leader, voter, learner *node)) {
	if err := newZonedWorld(*first, 9, 3, "").play(func(w *world) {
		w.keepBytes, w.jitter, w.lossPercent = 64<<20, 0, 0
		w.load(50)
		w.settle(10 * time.Second)
		w.run(5 * time.Second)
		leader, voters := w.leader(), w.voters()
		voter := voters[slices.IndexFunc(voters, func(n *node) bool { return n != leader })]
		scene(w, leader, voter, w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.Zone == voter.Zone && n != voter })])
	}); err != nil {
		t.Fatal(err)
	}
}

// burst proposes scores for a tenth of a second, and gives how long the learner then takes to apply the last.
func (w *world) burst(leader, learner *node, meanwhile func()) time.Duration {
	const steps, scoreBytes = 10, 4 << 10
	last := leader.process.mark.At.Index + burstBytes/scoreBytes
	for step := range steps {
		leader.process.do(func() {
			for range burstBytes/scoreBytes/steps + 1 {
				leader.process.replica.Propose(make([]byte, scoreBytes))
			}
		})
		if w.run(10 * ms); step == steps/2 {
			meanwhile()
		}
	}
	began := w.now
	if !w.runUntil(5*time.Second, func() bool { return learner.process.mark.At.Index >= last }) {
		w.stuck("the learner does not get the burst")
	}
	return w.now - began
}

func TestABurstReachesALearnerThroughItsZonesVoter(t *testing.T) {
	withFarLearner(t, func(w *world, leader, voter, learner *node) {
		took := w.burst(leader, learner, func() {})
		direct, passed := w.way(leader, learner).entryBytes, w.way(voter, learner).entryBytes
		if t.Log(took, direct, passed); took > 100*ms || direct > burstBytes/5 || direct+passed > burstBytes*21/20 {
			t.Errorf("it took %v, with %d bytes from the leader and %d from the voter", took, direct, passed)
		}
	})
}

func TestALearnerGetsABurstFromTheLeaderIfItsVoterFails(t *testing.T) {
	for name, fault := range map[string]func(w *world, voter, learner *node){
		"killed":            func(_ *world, voter, _ *node) { voter.kill() },
		"paused":            func(_ *world, voter, _ *node) { voter.process.paused = true },
		"loses its entries": func(w *world, voter, learner *node) { w.way(voter, learner).losesEntries = true },
	} {
		t.Run(name, func(t *testing.T) {
			withFarLearner(t, func(w *world, leader, voter, learner *node) {
				took := w.burst(leader, learner, func() { fault(w, voter, learner) })
				if t.Log(took); took > 600*ms || w.passed == 0 {
					t.Errorf("it took %v, and %d appends were passed on", took, w.passed)
				}
			})
		})
	}
}
