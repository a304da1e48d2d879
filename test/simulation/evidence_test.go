package simulation

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
)

// refuses demands that a node takes no such word, and says why.
func (n *node) refuses(v replica.Vouch, why string) {
	if err := n.vouch(v); err == nil || !strings.Contains(err.Error(), why) {
		n.w.fail("vouched", "for %s: got %v, want %q", n.Name, err, why)
	}
}

// awaitAdvice waits until the node's status gives a command, and then carries that out.
func (n *node) awaitAdvice(v replica.Vouch, flags string) {
	command := fmt.Sprintf("`logitx node vouch %s %s`", n.Name, flags)
	if !n.w.runUntil(5*time.Second, func() bool { return strings.Contains(n.process.replica.Status().Why, command) }) {
		n.w.stuck("no advice to run " + command)
	}
	if err := n.vouch(v); err != nil {
		n.w.stuck(err.Error())
	}
}

// leaveBehind has two of three nodes give receipts without the third, and then stops all three.
func (w *world) leaveBehind(laggard *node) {
	laggard.kill()
	w.awaitAnswers(5*time.Second, without(w.nodes, laggard)...)
	for _, n := range w.nodes {
		n.kill()
	}
}

func TestAllResumeAfterAPowerCutWhileALinkIsDown(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, oneWay := range []bool{false, true} {
			var longest time.Duration
			eachSeed(t, size, 10*ms, func(w *world, _ *node, _ []*node) {
				nodes := w.shuffled(w.members())
				for i := 1; i < size; i += 2 { // so that only the first node hears all the others
					w.cut(nodes[i:i+1], nodes[i+1:i+2])
					if !oneWay {
						w.cut(nodes[i+1:i+2], nodes[i:i+1])
					}
				}
				w.rebootAll(nodes)
				longest = max(longest, w.awaitAnswers(15*time.Second, nodes[0]))
			})
			t.Logf("%d nodes, one way %v: answers after at most %v", size, oneWay, longest)
		}
	}
}

// Only the node beyond the broken link has the receipts, so its answer must be passed on whole.
func TestARollCallThroughAnotherNodeFindsTheBestLog(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, _ *node, _ []*node) {
		restored, middle, best := w.nodes[0], w.nodes[1], w.nodes[2]
		middle.kill()
		image := restored.disk.clone()
		w.leaveBehind(middle)
		restored.replaceDisk(image)
		w.separate(restored, best)
		best.syncTime = 500 * ms // so that the other two could elect a leader first
		middle.start()
		w.rebootAll([]*node{restored, best})
		w.awaitAnswers(15*time.Second, middle, best)
	})
}

// The holder answers the next process only through the third node. A deposit that was held up arrives after that.
func TestARollCallThroughAnotherNodeClaimsTheDeposit(t *testing.T) {
	for _, late := range []bool{false, true} {
		eachSeed(t, 3, ms, func(w *world, n *node, _ []*node) {
			p := n.process
			p.shuttingDown = true
			n.leaveMarker(p, func(string) {}) // with no handover, after which the holder would have the only whole log
			if !w.runUntil(depositTimeout, func() bool { return p.surrendered }) {
				w.stuck("no deposit")
			}
			member, _ := w.membership.Named(p.replica.Holder())
			holder := w.at(member.Address())
			third := without(w.nodes, n, holder)[0]
			if late {
				w.way(n, holder).clogged = w.now + 20*time.Second
				p.do(func() { p.replica.ShutDown() }) // which repeats the deposit
			}
			w.runUntil(2*depositTimeout, func() bool { return n.process == nil })
			apart := w.separate(n, holder)
			w.rebootAll([]*node{n, third})
			// The holder must log no ticket of that process, so it gets no entries.
			w.way(third, holder).losesEntries = true
			if !w.runUntil(10*time.Second, func() bool {
				_, _, err := n.process.replica.PlanVouch()
				return errors.Is(err, replica.ErrNeedsNoVouch)
			}) {
				w.stuck("no roll call")
			}
			heal := w.isolate(holder)
			w.run(25 * time.Second)
			w.way(third, holder).losesEntries = false
			w.expectImageRefused(n, []*node{third}, apart, heal)
		})
	}
}

func TestAnOperatorsWordEndsTheWaitBesideDeadNodes(t *testing.T) {
	for _, c := range []struct{ size, dead, cut int }{{3, 1, 1}, {3, 1, 2}, {5, 2, 3}, {5, 1, 4}} {
		eachSeed(t, c.size, ms, func(w *world, _ *node, _ []*node) {
			nodes := w.shuffled(w.members())
			for _, n := range nodes[:c.dead] {
				n.powerCut()
			}
			living := nodes[c.dead:]
			for range 2 { // a word holds for one start
				w.awaitAnswers(5*time.Second, living...)
				w.rebootAll(living[:c.cut])
				w.silent(living...)
				for _, n := range living[:c.size/2+1-(len(living)-c.cut)] {
					n.awaitAdvice(replica.Vouch{}, "--confirm")
				}
				w.awaitAnswers(10*time.Second, living...)
			}
			w.checkPayloads()
		})
	}
}

func TestAVouchDoesNotOutliveItsProcess(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, dead *node, others []*node) {
		dead.powerCut()
		w.rebootAll(others)
		others[0].awaitAdvice(replica.Vouch{}, "--confirm")
		w.run(2 * time.Second)
		others[0].kill()
		others[0].start()
		others[1].awaitAdvice(replica.Vouch{}, "--confirm")
		w.silent(others...)
	})
}

func TestNoVouchIsTakenWithoutAMajorityToAsk(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, n *node, others []*node) {
		others[0].powerCut()
		others[1].replaceDisk(blankDisk())
		w.rebootAll([]*node{n, others[1]})
		w.run(3 * time.Second)
		n.refuses(replica.Vouch{}, "majority")
		others[1].refuses(replica.Vouch{}, "known to be empty")
	})
}

// One node is put back, with or without its marker, and the only other that has the receipts is down.
func TestEvidenceKeepsARestoredNodeOut(t *testing.T) {
	for _, copied := range []bool{false, true} {
		for _, withMarker := range []bool{false, true} {
			for _, trusts := range []bool{false, true} {
				t.Run(fmt.Sprintf("copied %v, with its marker %v, trusted %v", copied, withMarker, trusts), func(t *testing.T) {
					eachSeed(t, 3, ms, func(w *world, _ *node, _ []*node) {
						nodes := w.shuffled(w.members())
						restored, third, laggard := nodes[0], nodes[1], nodes[2]
						if copied { // then nobody who is present recalls anything later
							laggard.kill()
						}
						backup, savedMarker := restored.disk.clone(), restored.marker
						w.run(2500 * ms)
						w.leaveBehind(laggard)
						restored.replaceDisk(backup)
						if restored.powerCut(); withMarker {
							restored.marker = savedMarker
							restored.markerRestored = !copied
						}
						why := "recalls"
						if copied {
							restored.copyFiles()
							why = "copies"
						}
						w.trustsDisks = trusts
						for _, n := range w.shuffled([]*node{restored, laggard}) {
							n.start()
							w.run(w.upTo(2 * time.Second))
						}
						w.silent(restored, laggard)
						restored.refuses(replica.Vouch{Moved: !copied}, why)
						third.start()
						w.settle(20 * time.Second)
					})
				})
			}
		}
	}
}

func TestARestoredNodeTakesNoPartInAnElectionBeforeItHasHeardWhatIsRecalled(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, _ *node, _ []*node) {
		nodes := w.shuffled(w.members())
		restored, laggard := nodes[0], nodes[1]
		image, savedMarker := restored.disk.clone(), restored.marker
		w.run(2500 * ms)
		w.leaveBehind(laggard)
		restored.replaceDisk(image)
		restored.marker = savedMarker
		w.way(laggard, restored).losesReports = true
		restored.start()
		laggard.start()
		w.silent(restored, laggard)
	})
}

// The log seems short only while the machine's files are away.
func TestANodeWhoseMachineWasMissingForOneStartIsNotHeldToBeBehind(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, n *node, others []*node) {
		n.process.replica.KeepBytes = 1 << 10
		w.run(3 * time.Second)
		others[0].kill()
		n.kill()
		machine := n.disk.machine
		n.disk.machine = replica.Origin()
		n.start()
		w.silent(n)
		n.kill()
		n.disk.machine = machine
		n.start()
		w.awaitAnswers(5*time.Second, n, others[1])
	})
}

// The peer that recalled more is gone by the next start, and the one that is there recalls nothing.
func TestADiskThatWasFoundBehindStaysSo(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, _ *node, _ []*node) {
		restored, third, laggard := w.nodes[0], w.nodes[1], w.nodes[2]
		laggard.kill()
		image := restored.disk.clone()
		w.run(3 * time.Second)
		w.leaveBehind(laggard)
		restored.replaceDisk(image)
		w.rebootAll([]*node{restored, third})
		w.run(2 * time.Second)
		third.kill()
		w.trustsDisks = true
		w.rebootAll([]*node{restored, laggard})
		w.silent(restored, laggard)
	})
}

func TestMovedFilesCostOnlyAWait(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, n *node, others []*node) {
		for _, moved := range [][]*node{{n}, w.nodes} {
			for _, n := range moved {
				n.copyFiles()
				n.start()
			}
			w.settle(10 * time.Second)
		}
		w.run(2 * time.Second)
		others[0].kill()
		n.copyFiles()
		n.start()
		n.awaitAdvice(replica.Vouch{Moved: true}, "--moved --confirm")
		w.awaitAnswers(10*time.Second, n, others[1])
	})
	eachSeed(t, 1, ms, func(w *world, n *node, _ []*node) {
		n.copyFiles()
		for range 2 {
			w.rebootAll(w.nodes)
			w.silent(n)
		}
		n.refuses(replica.Vouch{}, "copies")
		n.awaitAdvice(replica.Vouch{Moved: true}, "--moved --confirm")
		w.awaitAnswers(5*time.Second, n)
		w.run(2 * time.Second)
		w.rebootAll(w.nodes)
		w.awaitAnswers(5*time.Second, n)
	})
}

func TestNoVouchLeavesADepositBehind(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, n *node, _ []*node) {
		holder, rest := w.depositAndPowerOff(n)
		heal := w.isolate(holder)
		n.start()
		w.run(3 * time.Second)
		n.refuses(replica.Vouch{}, "left its rollback marker with "+holder.Name)
		w.rebootAll([]*node{holder})
		n.awaitAdvice(replica.Vouch{Stopped: []string{holder.Name}}, "--stopped "+holder.Name+" --confirm")
		w.expectImageRefused(n, rest, heal)
	})
}

// This is why the operator is asked: the holder has only been out of reach, and its deposit then passes the image.
func TestAFalseWordAboutTheHolderCanCostAReceipt(t *testing.T) {
	w := newWorld(*first, 3, "")
	err := w.play(func(w *world) {
		w.load(50)
		w.settle(10 * time.Second)
		n := w.nodes[0]
		holder, rest := w.depositAndPowerOff(n)
		heal := w.isolate(holder)
		n.start()
		n.awaitAdvice(replica.Vouch{Stopped: []string{holder.Name}}, "--stopped "+holder.Name+" --confirm")
		w.expectImageRefused(n, rest, heal)
	})
	if v, ok := errors.AsType[violation](err); !ok || v.kind != "lost entry" && v.kind != "two leaders" {
		t.Errorf("got %v", err)
	}
}

func TestAStaleDepositDoesNotVouchForCopiedFiles(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, n *node, _ []*node) {
		holder, rest := w.depositAndPowerOff(n)
		heal := w.isolate(holder)
		n.start()
		n.awaitAdvice(replica.Vouch{Stopped: []string{holder.Name}}, "--stopped "+holder.Name+" --confirm")
		n.images[0].notes.Finding = replica.Copied
		w.expectImageRefused(n, rest, heal)
	})
}

func TestNodesThatTrustTheirDisksResumeUnaided(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, cleanly := range []bool{false, true} {
			var longest time.Duration
			eachSeed(t, size, ms, func(w *world, _ *node, _ []*node) {
				w.trustsDisks, w.repairsInTurn = true, true
				w.rebootAll(w.nodes)
				w.settle(20 * time.Second)
				if cleanly && len(without(w.stopCleanly(time.Second, w.nodes...), nil)) > 0 {
					w.fail("deposit", "a node that may come back unknown to its holder has left its marker")
				}
				for _, n := range w.nodes {
					n.powerCut()
				}
				back := w.shuffled(w.members())[:size/2+1]
				w.rebootAll(back)
				longest = max(longest, w.awaitAnswers(15*time.Second, back...))
			})
			t.Logf("%d nodes, shut down cleanly %v: a bare majority answers after at most %v", size, cleanly, longest)
		}
	}
}
