package replica

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/fence"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// The simulation plays whole forks, where several safeguards cover for each other. These tests take one at a time.

var trio = roster.Found([]roster.Member{{Name: "a", Peer: "a"}, {Name: "b", Peer: "b"}, {Name: "c", Peer: "c"}})

// startWith starts one of the trio. Its log has the founding entries and then more, and is committed up to commit.
func startWith(name string, commit uint64, d Divergence, more ...*pb.Entry) *Replica {
	self, _ := trio.Named(name)
	disk := Genesis(trio, self.Replica, []byte("genesis"))
	disk.Entries = append(disk.Entries, more...)
	disk.Term = 2
	disk.Commit = commit
	config := Config{Self: self.Address(), Divergence: d, Rand: rand.New(rand.NewPCG(self.Replica, 0)), Log: slog.New(slog.DiscardHandler)}
	return New(config, disk, Origin(), fence.Trusted)
}

// tell delivers one report.
func tell(from, to *Replica) {
	from.reportSoon = true
	for _, e := range from.Output().Messages {
		if e.To == to.Self && e.Report != nil {
			to.Receive(from.Self, e.Message)
		}
	}
}

func TestAnAppendIsRefusedIfRaftWouldMistakeItsEntriesForOurs(t *testing.T) {
	theirs := []*pb.Entry{commandAt(2, 3, 7), commandAt(2, 4, 7)}
	for previous := uint64(2); previous <= 3; previous++ {
		leader := startWith("a", 2, Divergence{}, theirs...)
		follower := startWith("b", 2, Divergence{}, commandAt(2, 3, 8))
		app := &pb.Message{
			Type: pb.MsgApp.Enum(), From: new(leader.id), To: new(follower.id), Term: new(uint64(2)),
			Index: new(previous), LogTerm: new(leader.log.at(previous).Term), Entries: theirs[previous-2:],
		}
		follower.Receive(leader.Self, leader.envelope(follower.Self, Message{Raft: app}).Message)
		follower.Output()
		if follower.log.lastIndex() != 3 || follower.Condition() != Diverged {
			t.Errorf("after entry %d: the follower has %d entries, and its condition is %v", previous, follower.log.lastIndex(), follower.Condition())
		}
	}
}

func TestAForkIsFoundAfterTheLogHasBeenTrimmed(t *testing.T) {
	ahead := startWith("a", 5, Divergence{}, commandAt(2, 3, 7), commandAt(2, 4, 7), commandAt(2, 5, 7))
	ahead.log.trim(5)
	tell(startWith("b", 3, Divergence{}, commandAt(2, 3, 7)), ahead)
	if ahead.Mismatches() != 0 {
		t.Error("a prefix is taken for a fork")
	}
	forked := startWith("c", 3, Divergence{}, commandAt(2, 3, 8))
	tell(forked, ahead)
	tell(ahead, forked)
	if _, counts := forked.Healthy(); counts || forked.Condition() != Diverged {
		t.Error("the node that is behind has not been told")
	}
}

func TestAMembershipFromAnotherForkIsNotLearnt(t *testing.T) {
	readmission := &pb.Entry{Term: new(uint64(2)), Index: new(uint64(4)), Type: pb.EntryConfChangeV2.Enum(), Data: encodeMembership(trio.Readmit(nil))}
	for process, wantEpoch := range map[uint64]uint64{7: trio.Epoch + 1, 8: trio.Epoch} {
		behind := startWith("a", 3, Divergence{}, commandAt(2, 3, 7))
		ahead := startWith("b", 4, Divergence{}, commandAt(2, 3, process), readmission)
		tell(ahead, behind)
		tell(behind, ahead)
		tell(ahead, behind)
		if behind.known.Epoch != wantEpoch {
			t.Errorf("from a log whose command came from process %d, it has learnt epoch %d", process, behind.known.Epoch)
		}
	}
}

func TestANodeThatLagsIsContestedAndRemembersIt(t *testing.T) {
	ahead, behind := startWith("a", 2, Divergence{}), startWith("b", 2, Divergence{})
	ahead.Checked([]Check{{1, 10}, {2, 20}})
	behind.Checked([]Check{{1, 11}})
	tell(behind, ahead)
	tell(ahead, behind)
	remembered := behind.Output().Divergence
	if remembered == nil || remembered.Outvoted {
		t.Fatalf("it is to remember %+v", remembered)
	}

	restarted, third := startWith("b", 2, *remembered), startWith("c", 2, Divergence{})
	restarted.Checked([]Check{{1, 11}})
	if restarted.Condition() != Diverged {
		t.Error("a restart has settled the contest")
	}
	third.Checked([]Check{{1, 11}})
	tell(third, restarted)
	if forget := restarted.Output().Divergence; forget == nil || *forget != (Divergence{}) || restarted.Condition() == Diverged {
		t.Error("a majority has not settled the contest")
	}
}

func TestAnOverrideByAnotherForkDiscardsNothingHoweverLongItTakes(t *testing.T) {
	ours := startWith("a", 3, Divergence{}, commandAt(2, 3, 7))
	survivor := startWith("b", 3, Divergence{}, commandAt(2, 3, 8))
	tell(survivor, ours)
	for range 2 * noContactTicks {
		ours.Tick()
	}
	next := *trio
	next.LogIncarnation = 1
	next.Forks = map[uint64]roster.Position{trio.LogIncarnation: survivor.log.last()}
	ours.Receive(survivor.Self, Message{LogIncarnation: next.LogIncarnation, Report: &Report{Leads: true, Membership: &next}})
	if out := ours.Output(); out.ResetMachine || out.Divergence == nil || !out.Divergence.Outvoted {
		t.Errorf("it resets its machine: %t, and remembers %+v", out.ResetMachine, out.Divergence)
	}
}

// A node that was added in another fork is a stranger here, so its log is not compared with this node's.
func TestAStrangerCannotTeachAMembershipThatTheLogRulesOut(t *testing.T) {
	stranger := roster.Member{Name: "d", Peer: "d"}
	grown, err := roster.Change{Verb: roster.Add, Node: stranger}.Apply(trio)
	if err != nil {
		t.Fatal(err)
	}
	for index, wantEpoch := range map[uint64]uint64{3: trio.Epoch, 4: grown.Epoch} {
		grown.At = roster.Position{Term: 2, Index: index}
		r := startWith("a", 3, Divergence{}, commandAt(2, 3, 7))
		r.Receive(stranger.Address(), Message{Report: &Report{Epoch: grown.Epoch, Membership: grown}})
		if r.known.Epoch != wantEpoch {
			t.Errorf("with entry 3 committed, a membership of entry %d has left it at epoch %d", index, r.known.Epoch)
		}
	}
}

// Of two forks, the shorter cannot tell that the logs differ, and sees only another state. A node that agreed with that
// state may have died since, so this says nothing about which log has a majority now.
func TestAVerdictOnTheStateIsNotTakenForOneOnTheLog(t *testing.T) {
	shorter := startWith("a", 3, Divergence{}, commandAt(2, 3, 7))
	dead := startWith("b", 3, Divergence{}, commandAt(2, 3, 7))
	longer := startWith("c", 4, Divergence{}, commandAt(2, 3, 8), commandAt(2, 4, 8))
	shorter.Checked([]Check{{1, 10}})
	dead.Checked([]Check{{1, 10}})
	longer.Checked([]Check{{1, 11}})
	tell(dead, shorter)
	tell(longer, shorter)
	tell(shorter, longer)
	if longer.Condition() != Diverged || longer.agreement.Outvoted {
		t.Errorf("its condition is %v, and it remembers %+v", longer.Condition(), longer.agreement.Divergence)
	}
}

// Once the other node has stopped, nobody could find the fork again, and this node may die at any moment.
func TestANodeIsNotOutvotedBeforeSitesCanLearnOfItsFork(t *testing.T) {
	alone := roster.Found([]roster.Member{{Name: "a", Peer: "a"}})
	config := Config{Self: alone.Members[0].Address(), Rand: rand.New(rand.NewPCG(1, 0)), Log: slog.New(slog.DiscardHandler)}
	leader := New(config, Genesis(alone, alone.Members[0].Replica, []byte("genesis")), Origin(), fence.Trusted)
	leader.noteLogDiffers("b")
	waitOutTheStart(leader)
	outvotes := func() bool {
		var report Report
		leader.addComparison(&report, "b")
		return report.Outvotes
	}
	if outvotes() {
		t.Error("the node is outvoted, and no new history has been committed")
	}
	leader.ForkAnnounced(leader.UnannouncedFork())
	if !outvotes() {
		t.Error("the node is never outvoted")
	}
}
