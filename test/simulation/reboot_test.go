package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/fence"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/ledger/timing"
)

// depositTimeout is how long a node that is shutting down waits for its peers.
const depositTimeout = 3 * time.Second

// matcher does what package marker does for a returned marker. It must be called before the new process writes.
func (n *node) matcher() func(stamp uint64) bool {
	now, before := n.disk.stamp, n.disk.before
	return func(stamp uint64) bool { return stamp == now || stamp == before || n.w.sabotage == noMatch }
}

// shutDown stops the process as on a machine that says that it is going down, and takes an image of the disk.
// It calls stopped with the name of the marker's holder, if there is one. The machine's memory is still intact then.
func (n *node) shutDown(stopped func(holder string)) {
	p := n.process
	if p == nil || p.shuttingDown {
		stopped("")
		return
	}
	p.shuttingDown = true
	p.stop(func() { n.leaveMarker(p, stopped) })
}

// stop has the replica hand over its lead and save its machine. It goes on once that is done, or has taken too long.
func (p *process) stop(then func()) {
	p.do(p.replica.Stop)
	deadline := p.w.now + timing.PlannedStop
	var poll func()
	poll = func() {
		if p.process == p && p.w.now < deadline && (p.replica.HandsOver() || p.checkpoints > 0) {
			p.w.after(5*ms, poll)
		} else {
			then()
		}
	}
	poll()
}

func (n *node) leaveMarker(p *process, stopped func(holder string)) {
	w := n.w
	useful := true
	p.do(func() { useful = p.replica.ShutDown(n.badLinks...) })
	deadline := w.now + depositTimeout
	var poll func()
	poll = func() {
		if n.process == p && useful && !p.replica.Deposited() && w.now < deadline {
			p.do(p.deposit)
			w.after(5*ms, poll)
			return
		}
		if n.process == p {
			n.kill()
			n.hangUp()
			n.images = append(n.images, n.disk.clone())
		}
		w.logf("%s has shut down; its holder is %q", n.Name, p.replica.Holder())
		stopped(p.replica.Holder())
	}
	poll()
}

func (p *process) deposit() {
	if p.surrendered || p.replica.Holder() == "" || p.marker.trust < fence.Voting {
		return
	}
	p.surrendered = true
	p.renewAnchor()
	if holder, ok := p.w.membership.Named(p.replica.Holder()); ok {
		p.holders = append(p.holders, p.w.at(holder.Address()).process)
	}
	p.replica.Deposit(p.marker.stamp)
	if p.w.sabotage != noErase {
		p.marker.trust = fence.Doubtful
	}
}

// strikeAroundAReboot draws a clean shutdown, or one of the faults that could abuse a deposited marker.
func (n *nemesis) strikeAroundAReboot(target, other *node) {
	switch n.rand.IntN(8) {
	case 0, 1:
		n.reboot(target)
	case 2:
		n.reboot(target)
		n.after(n.upTo(pick(n.world, ms, 100*ms)), func() { n.reboot(other) })
		n.run(100 * ms)
	case 3:
		target.shutDown(func(string) { n.lasting("call off the reboot of "+target.Name, target.start) })
	case 4:
		n.lasting(fmt.Sprintf("cut between %s and %s", target.Name, other.Name), n.separate(target, other))
	case 5:
		if len(target.images) > 0 {
			n.restore(target, target.images[len(target.images)-1])
		}
	default:
		n.trap(target)
	}
}

func (n *nemesis) restore(target *node, image disk) {
	if n.affordable(target, n.change) {
		target.replaceDisk(image)
		target.powerCut()
		n.lasting("reboot and roll back "+target.Name, target.start)
	}
}

// trap plays, with random variations, the order of faults that a stale marker needs to do harm: a node comes back
// from a clean shutdown, issues receipts while its holder lags, and is then rolled back while its partners are away.
func (n *nemesis) trap(target *node) {
	holder := n.stopCleanly(0, target)[0]
	if holder == nil || len(target.images) == 0 {
		target.start()
		return
	}
	if n.chance(70) {
		target.powerCut()
	}
	others := n.shuffled(without(n.members(), target, holder))
	behind := append([]*node{holder}, others[:max(len(others)-1, 0)/2]...)
	var heals []func()
	if n.chance(60) {
		heals = append(heals, n.separate(target, holder))
	}
	target.start()
	n.runUntil(3*time.Second, target.ready)
	for _, laggard := range behind {
		heals = append(heals, n.isolate(laggard))
	}
	n.run(3 * time.Second)
	for _, partner := range without(others, behind...) {
		partner.kill()
		n.lasting("kill "+partner.Name, partner.start)
	}
	n.restore(target, target.images[len(target.images)-1])
	for _, heal := range heals {
		heal()
	}
}

func (n *nemesis) reboot(target *node) {
	target.shutDown(func(string) {
		target.powerCut()
		n.lasting("reboot "+target.Name, target.start)
	})
}

// separate drops all between two nodes, and returns what ends that.
func (w *world) separate(a, b *node) func() {
	return w.cut([]*node{a, b}, []*node{a, b})
}

// stopCleanly shuts the nodes down, each a random time of up to apart after now. It returns their holders, or nil
// for a node that has none. The machines' memory is still intact.
func (w *world) stopCleanly(apart time.Duration, nodes ...*node) []*node {
	holders, running := make([]*node, len(nodes)), len(nodes)
	for i, n := range nodes {
		w.after(w.upTo(apart), func() {
			n.shutDown(func(name string) {
				running--
				if member, ok := w.membership.Named(name); ok {
					holders[i] = w.at(member.Address())
				}
			})
		})
	}
	w.runUntil(apart+2*depositTimeout, func() bool { return running == 0 })
	return holders
}

// rebootCleanly starts the nodes again once all have shut down, at once or after the others have lost their leader.
func (w *world) rebootCleanly(apart time.Duration, nodes ...*node) {
	w.stopCleanly(apart, nodes...)
	w.run(pick(w, 0, 3*time.Second))
	for _, n := range nodes {
		n.powerCut()
		n.start()
	}
}

func (w *world) shuffled(nodes []*node) []*node {
	w.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func without(nodes []*node, left ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(left, n) })
}

func TestCleanRebootsBesideDeadNodes(t *testing.T) {
	for _, c := range []struct{ size, dead, together, lossPercent int }{{3, 1, 1, 0}, {3, 1, 1, 20}, {5, 2, 1, 0}, {5, 1, 2, 0}, {5, 1, 2, 20}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			eachSeed(t, c.size, 10*ms, func(w *world, _ *node, _ []*node) {
				nodes := w.shuffled(w.members())
				for _, n := range nodes[:c.dead] {
					n.powerCut()
				}
				living := nodes[c.dead:]
				for range 4 {
					w.awaitAnswers(10*time.Second, living...)
					w.lossPercent = c.lossPercent
					w.rebootCleanly(pick(w, 0, 20*ms, time.Second), w.shuffled(living)[:c.together]...)
					w.run(time.Second)
					w.lossPercent = 0
				}
				w.awaitAnswers(10*time.Second, living...)
				w.checkPayloads()
			})
		})
	}
}

func TestAZoneRebootsCleanlyBesideADeadZone(t *testing.T) {
	for seed := *first; seed < *first+max(*seeds/10, 1); seed++ {
		err := newZonedWorld(seed, 6, 3, "").play(func(w *world) {
			w.load(50)
			w.settle(10 * time.Second)
			var zones [][]*node
			for _, i := range w.rand.Perm(3) {
				zones = append(zones, []*node{w.nodes[i], w.nodes[i+3]})
			}
			for _, n := range zones[0] {
				n.powerCut()
			}
			for _, zone := range zones[1:] {
				w.run(2 * time.Second)
				w.rebootCleanly(20*ms, zone...)
				w.awaitAnswers(20*time.Second, without(w.nodes, zones[0]...)...)
			}
			w.checkPayloads()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// A holder that has forgotten the marker leaves the node as a power cut would.
func TestARebootWaitsIfTheHolderHasRestarted(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, n *node, others []*node) {
		dead, holder := others[0], others[1]
		dead.powerCut()
		w.stopCleanly(0, n)
		n.powerCut()
		holder.kill()
		w.way(n, holder).resets++ // or a repetition of the deposit, still on its way, would remind the holder's next process
		holder.start()
		n.start()
		w.silent(n, holder)
		dead.start()
		w.settle(20 * time.Second)
	})
}

// No real connection carries a deposit to the holder's next process so late. If one did, it would vouch for no old image.
func TestADepositThatReachesARestartedHolderIsReturnedOnlyOnce(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, n *node, _ []*node) {
		rest := without(w.members(), n)
		n.shutDown(func(string) {})
		p := n.process
		if !w.runUntil(depositTimeout, func() bool { return p.surrendered }) {
			w.stuck("no deposit")
		}
		holder := rest[slices.IndexFunc(rest, func(other *node) bool { return other.Name == p.replica.Holder() })]
		rest = without(rest, holder)
		w.way(n, holder).clogged = w.now + 2*depositTimeout
		p.do(func() { p.replica.ShutDown() }) // which repeats the deposit
		w.runUntil(2*depositTimeout, func() bool { return n.process == nil })
		n.powerCut()
		rest[0].kill()
		holder.kill()
		holder.start()
		w.startAndAwaitMarker(n)
		heal := w.isolate(holder)
		rest[0].start()
		w.expectImageRefused(n, rest, heal)
	})
}

// depositAndPowerOff shuts a node down, and returns the holder of its marker and the other nodes.
func (w *world) depositAndPowerOff(n *node) (holder *node, rest []*node) {
	w.recallsNothing = true
	holder = w.stopCleanly(0, n)[0]
	if holder == nil {
		w.stuck("no holder")
	}
	n.powerCut()
	return holder, without(w.members(), n, holder)
}

// expectImageRefused has n and its partners issue receipts that the other nodes lack. It then takes the partners away,
// and puts n back to the image from its shutdown. With n the rest would be a majority, so they must stay silent.
// heals end the cuts that are already in force.
func (w *world) expectImageRefused(n *node, partners []*node, heals ...func()) {
	w.recallsNothing = true
	w.runUntil(3*time.Second, n.ready)
	rest := without(w.members(), append([]*node{n}, partners...)...)
	for _, other := range rest {
		heals = append(heals, w.isolate(other))
	}
	w.run(2 * time.Second)
	w.awaitAnswers(10*time.Second, append([]*node{n}, partners...)...)
	for _, partner := range partners {
		partner.kill()
	}
	n.replaceDisk(n.images[0])
	n.powerCut()
	for _, heal := range heals {
		heal()
	}
	n.start()
	w.silent(append(rest, n)...)
	for _, partner := range partners {
		partner.start()
	}
	w.settle(30 * time.Second)
}

// In each of these a node comes back while its marker is with a holder, and its image from the shutdown is restored later.

// The holder is cut off as soon as it has returned the marker, so it never sees the ticket of that process.
func TestAMarkerIsReturnedToOneProcessOnly(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, n *node, _ []*node) {
		holder, rest := w.depositAndPowerOff(n)
		rest[0].kill()
		w.run(2 * time.Second) // so that there is no leader
		w.startAndAwaitMarker(n)
		heal := w.isolate(holder)
		rest[0].start()
		w.expectImageRefused(n, rest, heal)
	})
}

// The third node hears nothing of n from its shutdown until its image has been restored.
func TestOnlyOneNodeHoldsAMarker(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, n *node, _ []*node) {
		holder, rest := w.depositAndPowerOff(n)
		heal := w.isolate(rest[0])
		w.startAndAwaitMarker(n)
		w.expectImageRefused(n, []*node{holder}, heal)
	})
}

func (w *world) startAndAwaitMarker(n *node) {
	n.start()
	if !w.runUntil(10*time.Second, func() bool { return n.marker.trust >= fence.Voting }) {
		w.stuck("the marker did not come back")
	}
}

func TestAMarkerIsErasedEvenIfTheRebootIsCalledOff(t *testing.T) {
	eachSeed(t, 3, ms, callsOffAReboot)
}

func callsOffAReboot(w *world, n *node, _ []*node) {
	holder := w.stopCleanly(0, n)[0]
	rest := without(w.members(), n, holder)
	w.elect(rest[0])
	heal := w.separate(n, holder)
	n.start()
	w.expectImageRefused(n, rest, heal)
}

// elect forces elections until a certain node wins one.
func (w *world) elect(n *node) {
	for range 20 {
		if !w.runUntil(5*time.Second, func() bool { return w.leader() != nil }) {
			break
		}
		if w.leader() == n {
			return
		}
		rejoin := w.isolate(w.leader())
		w.run(3 * time.Second)
		rejoin()
	}
	w.stuck(n.Name + " is not elected")
}

// The holder never hears the process that is readmitted. It knows of it only from the ticket in its own log.
func TestAHolderThatLoggedALaterTicketDoesNotConfirm(t *testing.T) {
	for _, hearsOfTheCommit := range []bool{true, false} {
		eachSeed(t, 3, ms, func(w *world, n *node, _ []*node) {
			holder, rest := w.depositAndPowerOff(n)
			w.elect(rest[0])
			heals := []func(){w.separate(n, holder)}
			holder.syncTime = 200 * ms
			n.start()
			if !hearsOfTheCommit {
				w.runUntil(5*time.Second, func() bool { return slices.ContainsFunc(holder.process.syncing, hasMembership) })
				heals = append(heals, w.cut(rest, []*node{holder}))
			}
			w.expectImageRefused(n, rest, heals...)
		})
	}
}

func hasMembership(w replica.Write) bool {
	return slices.ContainsFunc(w.Entries, func(e *pb.Entry) bool { return replica.MembershipOf(e) != nil })
}

// The holder repeats the marker until it hears that it is no longer needed. Those repetitions reach the next process.
func TestAMarkerThatWasHeldUpOnItsWayIsIgnored(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, n *node, _ []*node) {
		holder, rest := w.depositAndPowerOff(n)
		rest[0].kill()
		w.run(2 * time.Second)
		w.delay = 300 * ms
		w.startAndAwaitMarker(n)
		w.way(holder, n).clogged = w.now + 8*time.Second
		w.run(w.delay)
		w.delay = ms
		rest[0].start()
		w.expectImageRefused(n, rest)
	})
}

// The holder is cut off all along, so it knows of nothing. Only the fifth node knows that n has been back.
func TestAHolderOfFiveIsNotEnough(t *testing.T) {
	eachSeed(t, 5, ms, func(w *world, n *node, _ []*node) {
		holder, rest := w.depositAndPowerOff(n)
		heal := w.isolate(holder)
		n.start()
		w.awaitAnswers(10*time.Second, append(rest, n)...)
		w.expectImageRefused(n, rest[:2], heal)
	})
}

// The ticket and the receipts are on n, a partner and a forgetful node. That one is rolled back with n.
func TestANodeThatCannotShowItsOwnDiskDoesNotConfirm(t *testing.T) {
	eachSeed(t, 5, ms, func(w *world, n *node, _ []*node) {
		holder, rest := w.depositAndPowerOff(n)
		partner, forgetful, laggard := rest[0], rest[1], rest[2]
		old := forgetful.disk.clone()
		healHolder := w.isolate(holder)
		n.start()
		w.awaitAnswers(10*time.Second, append(rest, n)...)
		healLaggard := w.isolate(laggard)
		w.run(2 * time.Second)
		w.awaitAnswers(10*time.Second, n, partner, forgetful)

		partner.kill()
		n.replaceDisk(n.images[0])
		forgetful.replaceDisk(old)
		healHolder()
		healLaggard()
		for _, restored := range []*node{n, forgetful} {
			restored.powerCut()
			restored.start()
		}
		w.silent(n, holder, forgetful, laggard)
		partner.start()
		w.settle(30 * time.Second)
	})
}

// Three nodes grow to five without n and its holder. The nodes that readmit n need then include none that it asks.
func TestNoMarkerIsConfirmedAcrossAChangeOfVoters(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, n *node, _ []*node) {
		holder, partners := w.depositAndPowerOff(n)
		for _, name := range []string{"d", "e"} {
			fresh := w.newNode(name)
			fresh.start()
			w.awaitAnswers(10*time.Second, holder)
			holder.process.replica.Ask(&roster.Change{Verb: roster.Add, Node: fresh.Member})
			if !w.runUntil(20*time.Second, func() bool { return slices.Contains(w.voters(), fresh) }) {
				w.stuck("no promotion")
			}
			partners = append(partners, fresh)
		}
		holder.process.replica.Ask(nil)
		heal := w.isolate(holder)
		n.start()
		w.awaitAnswers(10*time.Second, append(partners, n)...)
		w.expectImageRefused(n, partners[:2], heal)
	})
}

func TestAnOlderImageDoesNotMatchTheMarker(t *testing.T) {
	eachSeed(t, 3, ms, restoresAnOlderImage)
}

func restoresAnOlderImage(w *world, n *node, others []*node) {
	partner, laggard := others[0], others[1]
	old := n.disk.clone()
	heal := w.isolate(laggard)
	w.awaitAnswers(3*time.Second, n, partner)
	partner.kill()
	w.run(2 * time.Second) // n stops leading, and is gone before it can be elected again
	heal()
	w.depositAndPowerOff(n)
	n.replaceDisk(old)
	n.start()
	w.silent(n, laggard)
	partner.start()
	w.settle(20 * time.Second)
}

// The reboot is called off, and the node is started once on the older image where its holder does not hear it.
func TestAnOlderImageDoesNotMatchTheMarkerAtItsSecondStart(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, n *node, others []*node) {
		partner, laggard := others[0], others[1]
		old := n.disk.clone()
		heal := w.isolate(laggard)
		w.awaitAnswers(3*time.Second, n, partner)
		partner.kill()
		w.run(2 * time.Second)
		heal()
		if w.stopCleanly(0, n)[0] != laggard {
			w.stuck("no holder")
		}
		n.replaceDisk(old)
		heal = w.isolate(n)
		n.start()
		w.run(time.Second)
		n.kill()
		heal()
		n.start()
		w.silent(n, laggard)
		partner.start()
		w.settle(20 * time.Second)
	})
}

func TestSabotageOfDepositsIsFound(t *testing.T) {
	for s, script := range map[sabotage]func(*world, *node, []*node){noErase: callsOffAReboot, noMatch: restoresAnOlderImage} {
		err := newWorld(1, 3, s).play(func(w *world) {
			w.load(50)
			w.settle(10 * time.Second)
			leader := w.leader()
			script(w, leader, without(w.members(), leader))
		})
		if v, ok := errors.AsType[violation](err); !ok || v.kind != "lost entry" && v.kind != "two leaders" {
			t.Errorf("%s: the run ended with %v", s, err)
		}
	}
}

// The half-deaf node still offers on its old connections, and sooner than the healthy one. No new process can reach it.
func TestACleanRebootBesideANodeThatLosesLargePacketsIsNoOutage(t *testing.T) {
	rebootBesideANodeThatLosesLargePackets(t, false)
}

// A follower waits for its leader's offer in any case. Only a leader depends on its preference among holders.
func TestALeadersCleanRebootBesideANodeThatLosesLargePacketsIsNoOutage(t *testing.T) {
	rebootBesideANodeThatLosesLargePackets(t, true)
}

func rebootBesideANodeThatLosesLargePackets(t *testing.T, leaderReboots bool) {
	for name, notice := range map[string]func(w *world, rebooting, deaf *node){
		"it knows that it is slow": func(w *world, _, deaf *node) {
			deaf.syncTime = 500 * ms // the only slowness that the simulation's judge of health can see
			w.run(3 * time.Second)
		},
		"only the link is known to be bad": func(_ *world, rebooting, deaf *node) { rebooting.badLinks = []string{deaf.Name} },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, ms, func(w *world, healthy *node, others []*node) {
				rebooting, deaf := others[0], others[1]
				if leaderReboots {
					healthy, rebooting = rebooting, healthy
				}
				w.repairsInTurn = true
				notice(w, rebooting, deaf)
				w.way(healthy, rebooting).clogged = w.now + 300*ms
				stopped := false
				rebooting.shutDown(func(string) { stopped = true })
				w.runUntil(2*depositTimeout, func() bool { return stopped })
				rebooting.powerCut()
				w.isolate(deaf)
				w.run(time.Second)
				rebooting.start()
				w.awaitAnswers(3*time.Second, healthy, rebooting)
			})
		})
	}
}

func TestASlowNodeHoldsTheMarkerIfNoOtherOffers(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, dead *node, others []*node) {
		rebooting, slow := others[0], others[1]
		rebooting.badLinks = []string{slow.Name}
		dead.powerCut()
		stopped := false
		rebooting.shutDown(func(string) { stopped = true })
		w.runUntil(2*depositTimeout, func() bool { return stopped })
		rebooting.powerCut()
		rebooting.start()
		w.awaitAnswers(5*time.Second, others...)
	})
}

// The limit OUT-3. No node can tell this power cut from the return of an old disk, from which it would have to refuse.
func TestAPowerCutBesideADeadNodeWaitsForAVouch(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, dead *node, others []*node) {
		dead.powerCut()
		w.awaitAnswers(3*time.Second, others...)
		others[0].powerCut()
		others[0].start()
		w.waitsUntilVouched(others[0], others...)
	})
}

// waitsUntilVouched wants no answers, a node that says why, and answers once the operator has vouched.
func (w *world) waitsUntilVouched(rebooted *node, running ...*node) {
	w.silent(running...)
	if why := rebooted.process.replica.Status().Why; !strings.Contains(why, "after a reboot this node cannot tell whether its disk is current") {
		w.fail("status", "%s says %q", rebooted.Name, why)
	}
	w.vouchUntilAnswers(running...)
}

// The limit L-28. Nor can it tell this from the return of a disk from before the others rejoined it.
func TestTheSurvivorOfAnOverrideWaitsForAVouchAfterAPowerCutBesideItsDeadMembers(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, survivor *node, others []*node) {
		w.divergent = true
		for _, n := range others {
			n.kill()
		}
		survivor.overrideIn(10)
		w.awaitAnswers(3*time.Second, survivor)
		survivor.powerCut()
		survivor.start()
		w.waitsUntilVouched(survivor, survivor)
	})
}
