package replica

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/fence"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// discardsFor tells a node that b leads with the membership m, and has all that the node has committed.
// It says whether the node gives up its ledger.
func discardsFor(t *testing.T, r *Replica, m *roster.Membership) bool {
	t.Helper()
	r.Output()
	r.Receive(roster.Address{Name: "b", Peer: "b"}, Message{LogIncarnation: m.LogIncarnation, Report: &Report{Leads: true, Membership: m, Compared: new(r.claim())}})
	discards := r.Output().ResetMachine
	if why := r.Status().Why; !discards && (!r.Status().NeedsOperator || !strings.Contains(why, "logitx node salvage")) {
		t.Errorf("the node keeps its ledger, but says only %q", why)
	}
	return discards
}

func at(term, index uint64) roster.Position { return roster.Position{Term: term, Index: index} }

// The commit index reaches the disk only with the next write, so this node may have given a receipt for entry 3.
func TestAnOverrideDiscardsNoEntryThatMayHaveBeenCommitted(t *testing.T) {
	restarted := func() *Replica { return startWith("a", 2, Divergence{}, commandAt(2, 3, 7)) }
	if discardsFor(t, restarted(), trio.Override("b", roster.Remains{}, at(1, 2), 0)) {
		t.Error("the node has discarded an entry that the override lacks")
	}
	if !discardsFor(t, restarted(), trio.Override("b", roster.Remains{}, at(2, 3), 0)) {
		t.Error("the node has nothing that the override lacks, and does not rejoin")
	}
}

func TestASecondOverrideDoesNotHideWhatTheFirstGaveUp(t *testing.T) {
	away := func() *Replica { return startWith("a", 3, Divergence{}, commandAt(2, 3, 7)) }
	twice := func(first roster.Position) *roster.Membership {
		return trio.Override("b", roster.Remains{}, first, 0).Override("b", roster.Remains{}, at(9, 100), 0)
	}
	if discardsFor(t, away(), twice(at(1, 2))) {
		t.Error("the node has discarded an entry that the first override gave up")
	}
	if !discardsFor(t, away(), twice(at(2, 3))) {
		t.Error("the node has nothing that either override lacks, and does not rejoin")
	}
}

func TestOfTwoOverridesThatKnewNothingOfEachOtherNeitherIsDiscarded(t *testing.T) {
	ours := founding(2, 3, trio.Override("a", roster.Remains{}, at(1, 2), 1), []byte("genesis"))
	if discardsFor(t, startWith("a", 4, Divergence{}, ours...), trio.Override("b", roster.Remains{}, at(9, 100), 2)) {
		t.Error("the node has discarded all that it committed since its own override")
	}
}

// Such a node has not yet applied the override, so it meets it for a second time.
func TestANodeThatRestartsWhileItRejoinsAfterAnOverrideGoesOn(t *testing.T) {
	next := trio.Override("b", roster.Remains{}, at(1, 2), 0)
	fetched := founding(2, 3, next, []byte("genesis"))
	if !discardsFor(t, startWith("a", 2, Divergence{}, fetched...), next) {
		t.Error("the node takes the override's own entries for ones that were given up")
	}
}

func waitOutTheStart(r *Replica) {
	for range noContactTicks {
		r.Tick()
		r.Saved(len(r.Output().Writes))
	}
}

// docs/design/fence.md: an override "refuses while it can see a serving majority, or a node with a newer log".
func TestAnOverrideIsRefusedBesideAServingNodeWithANewerLog(t *testing.T) {
	r := startWith("c", 2, Divergence{})
	waitOutTheStart(r)
	// Node a leads and commits with b, which c does not hear.
	newer := roster.Position{Term: 2, Index: 1000}
	r.Receive(trio.Members[0].Address(), Message{Report: &Report{
		Answer: fence.Answer{Term: 2, Last: newer, Commit: newer}, Trust: fence.Trusted, Epoch: trio.Epoch, Ready: true, Leads: true, Serves: true,
	}})
	if plan, err := r.PlanOverride(); err == nil {
		t.Errorf("a is serving with 1000 entries, and c would go on: %s", plan[:strings.Index(plan, "Receipts")])
	}
}

// The machine has taken a snapshot whose sender lost the lead meanwhile. It skips every entry up to that snapshot's.
func TestAnOverrideIsNotWrittenBehindTheMachine(t *testing.T) {
	a, b, c := trio.Members[0], trio.Members[1], trio.Members[2]
	r := startWith(c.Name, 2, Divergence{})
	entries := Genesis(trio, a.Replica, []byte("genesis")).Entries
	for index := uint64(3); index <= 100; index++ {
		entries = append(entries, commandAt(2, index, 7))
	}
	mark, offer := markAfter(entries...), Offer{Address: a.Address(), From: a.Replica, To: c.Replica, Term: 2}
	if !r.WantsSnapshot(offer, mark) {
		t.Fatal("the snapshot is not wanted")
	}
	r.Receive(b.Address(), Message{Raft: &pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(b.Replica), To: new(c.Replica), Term: new(uint64(3))}})
	r.Applied(mark.At.Index)
	r.Restored(offer, mark)

	waitOutTheStart(r)
	plan, _ := r.PlanOverride()
	if r.Override(nil, []byte("new history"), roster.Remains{}) != nil {
		return // to refuse is safe too
	}
	for _, w := range r.Output().Writes {
		if len(w.Entries) > 0 && w.Entries[0].GetIndex() <= mark.At.Index {
			t.Errorf("the machine is at entry %d, and the override is entry %d. The plan was: %.70s", mark.At.Index, w.Entries[0].GetIndex(), plan)
		}
	}
}

// The snapshot would take the machine past the override's entries, which it would then skip.
func TestAnOverrideIsRefusedWhileASnapshotArrives(t *testing.T) {
	a, c := trio.Members[0], trio.Members[2]
	r := startWith(c.Name, 2, Divergence{})
	mark := markAfter(append(Genesis(trio, a.Replica, []byte("genesis")).Entries, commandAt(2, 3, 7))...)
	if !r.WantsSnapshot(Offer{Address: a.Address(), From: a.Replica, To: c.Replica, Term: 2}, mark) {
		t.Fatal("the snapshot is not wanted")
	}
	waitOutTheStart(r)
	if _, err := r.PlanOverride(); err == nil {
		t.Error("the override is allowed")
	}
	r.RestoreFailed()
	if _, err := r.PlanOverride(); err != nil {
		t.Errorf("once the snapshot has broken off: %v", err)
	}
}

// startEmpty starts c with an empty disk, and tells it of a log incarnation.
func startEmpty(m *roster.Membership) *Replica {
	config := Config{Self: trio.Members[2].Address(), Rand: rand.New(rand.NewPCG(1, 0)), Log: slog.New(slog.DiscardHandler)}
	r := New(config, Blank(), Origin(), fence.Lost)
	r.Receive(trio.Members[0].Address(), Message{LogIncarnation: m.LogIncarnation, Report: &Report{Epoch: m.Epoch, Membership: m}})
	return r
}

// The node has been readmitted after one override, and meets a rival one before it has any entry.
func TestANodeWithoutALogTakesNothingFromOneOverrideIntoAnother(t *testing.T) {
	first := trio.Override("a", roster.Remains{Incarnation: 1}, at(1, 2), 0)
	rival := trio.Override("b", roster.Remains{Incarnation: 2}, at(1, 2), 0)
	meetRival := func(r *Replica) {
		r.Receive(trio.Members[1].Address(), Message{LogIncarnation: rival.LogIncarnation, Report: &Report{Epoch: rival.Epoch, Membership: rival}})
	}
	r := startEmpty(first)
	r.Receive(trio.Members[0].Address(), Message{LogIncarnation: first.LogIncarnation, Claim: Claim{Index: 4, LogHash: 7}, Report: &Report{Epoch: first.Epoch}})
	r.readmitted(3)
	meetRival(r)
	if claim := r.peer("a").compared.claim; claim != (Claim{}) || !r.fence.Silent() {
		t.Errorf("it will compare the rival's log with the claim %+v, and is silent until readmitted there: %v", claim, r.fence.Silent())
	}

	// The rival's entries must not be applied to a snapshot of the first log incarnation.
	r = startEmpty(first)
	r.readmitted(3)
	mark := markAfter(append(Genesis(trio, trio.Members[0].Replica, []byte("genesis")).Entries, founding(2, 3, first, []byte("genesis"))...)...)
	if !r.WantsSnapshot(Offer{Address: trio.Members[0].Address(), From: first.Members[0].Replica, To: r.id, Term: 3, LogIncarnation: first.LogIncarnation}, mark) {
		t.Fatal("the snapshot is not wanted")
	}
	meetRival(r)
	if r.Known().LogIncarnation == rival.LogIncarnation {
		t.Error("it follows the rival while a snapshot of the first lineage is replacing its machine")
	}
}

// Node a has fetched the log of an override as far as an entry that only the override committed, and has restarted.
func TestANodeThatIsRejoiningAfterAnOverrideIsNotTakenForAFork(t *testing.T) {
	next := trio.Override("b", roster.Remains{}, at(2, 3), 0)
	remembered := startEmpty(next).Output().Divergence
	if remembered == nil {
		t.Fatal("a node without a log does not remember the override")
	}
	rejoining := startWith("a", 3, *remembered, commandAt(2, 3, 7))
	old := startWith("c", 3, Divergence{}, commandAt(2, 3, 8))
	tell(rejoining, old)
	tell(old, rejoining)
	if rejoining.Mismatches()+old.Mismatches() > 0 || old.member() {
		t.Errorf("they count %d and %d mismatches, and the old node takes part: %v", rejoining.Mismatches(), old.Mismatches(), old.member())
	}
}

// Node a overrode, and is lost. Node b has all of a's log, but no vote: it is in a's zone, or was still fetching uploads.
func TestAnOverrideIsRefusedBesideANodeWithoutAVoteThatHasTheLogOfAnEarlierOverride(t *testing.T) {
	r := startWith("c", 2, Divergence{})
	waitOutTheStart(r)
	next := trio.Override("a", roster.Remains{Incarnation: 10}, at(1, 2), 0)
	r.Receive(trio.Members[1].Address(), Message{LogIncarnation: next.LogIncarnation, Report: &Report{
		Answer: fence.Answer{Term: 3, Last: at(3, 1000), Commit: at(3, 1000)}, Trust: fence.Trusted, Epoch: next.Epoch, Membership: next, Process: 7,
	}})
	if plan, err := r.PlanOverride(); err == nil {
		t.Errorf("b answers with 1000 entries of the later history, and c would go on: %.130s", plan)
	}
}

// overrideInDoubt carries out an override, and gives the indices of the commands that it has marked as in doubt.
func overrideInDoubt(t *testing.T, r *Replica) (marked []uint64) {
	t.Helper()
	if err := r.Override([]byte("doubt"), []byte("new history"), roster.Remains{}); err != nil {
		t.Fatal(err)
	}
	writes := r.Output().Writes
	r.Saved(len(writes))
	for _, e := range writes[len(writes)-1].Entries {
		if _, _, command := CommandOf(e); strings.HasPrefix(string(command), "doubt") {
			marked = append(marked, e.GetIndex())
		}
	}
	r.Output()
	return marked
}

func TestAnOverrideMarksJustTheCommandsThatAreNotKnownToBeCommitted(t *testing.T) {
	tail := []*pb.Entry{commandAt(2, 3, 7), commandAt(2, 4, 7), commandAt(2, 5, 7)}
	for name, c := range map[string]struct {
		learn func(*Replica)
		want  []uint64
	}{
		"alone":                    {func(*Replica) {}, []uint64{4, 5}},
		"the machine is ahead":     {func(r *Replica) { r.Applied(4) }, []uint64{5}},
		"a peer knows more":        {func(r *Replica) { tell(startWith("b", 4, Divergence{}, tail...), r) }, []uint64{5}},
		"a peer has other entries": {func(r *Replica) { tell(startWith("b", 4, Divergence{}, tail[0], commandAt(2, 4, 8)), r) }, []uint64{4, 5}},
	} {
		r := startWith("a", 3, Divergence{}, tail...)
		c.learn(r)
		waitOutTheStart(r)
		if got := overrideInDoubt(t, r); !slices.Equal(got, c.want) {
			t.Errorf("%s: the entries %v are marked, want %v", name, got, c.want)
		}
	}
}

// A sole voter gives a receipt before its commit index is on its disk. After a power cut it waits for the dead node.
func TestAnOverrideKeepsTheNumbersThatASoleVoterHasGiven(t *testing.T) {
	alone := trio.Override("a", roster.Remains{}, at(1, 2), 0)
	self, _ := alone.Named("a")
	promotion := &pb.Entry{Term: new(uint64(2)), Index: new(uint64(4)), Type: pb.EntryConfChangeV2.Enum(), Data: encodeMembership(alone.Promote("b"))}
	disk := Genesis(alone, self.Replica, []byte("genesis"))
	disk.Term = 2
	disk.Entries = append(disk.Entries, commandAt(2, 3, 7), promotion, commandAt(2, 5, 7))
	for last, want := range map[int][]uint64{3: nil, 5: {5}} {
		disk := Disk{State: disk.State, Entries: disk.Entries[:last]}
		r := New(Config{Self: self.Address(), Rand: rand.New(rand.NewPCG(1, 0)), Log: slog.New(slog.DiscardHandler)}, disk, Origin(), fence.Lost)
		waitOutTheStart(r)
		if got := overrideInDoubt(t, r); !slices.Equal(got, want) {
			t.Errorf("of %d entries, %v are marked, want %v", last, got, want)
		}
	}
}

func TestANodeKeepsItsLedgerIfAnOverrideHasRenumberedWhatItCommitted(t *testing.T) {
	survivor := startWith("a", 2, Divergence{}, commandAt(2, 3, 7))
	waitOutTheStart(survivor)
	overrideInDoubt(t, survivor)
	waitOutTheStart(survivor)
	for commit, wantKept := range map[uint64]bool{2: false, 3: true} {
		returning := startWith("b", commit, Divergence{}, commandAt(2, 3, 7))
		tell(returning, survivor)
		tell(survivor, returning)
		if discards := returning.Output().ResetMachine; discards == wantKept || returning.stranded() != wantKept {
			t.Errorf("having committed %d entries, the node discards its ledger: %v, and is stranded: %v", commit, discards, returning.stranded())
		}
	}
}

// An earlier override has left both nodes behind, and its survivor is lost.
func TestASecondOverrideMarksNothingThatAPeerKnowsToBeCommitted(t *testing.T) {
	tail := []*pb.Entry{commandAt(2, 3, 7), commandAt(2, 4, 7)}
	left := Divergence{Overridden: Overridden{OverriddenBy: 1 << 32}}
	r := startWith("a", 2, left, tail...)
	waitOutTheStart(r)
	tell(startWith("b", 4, left, tail...), r)
	if marked := overrideInDoubt(t, r); marked != nil {
		t.Errorf("b answers, and has committed the entries %v, which are marked", marked)
	}
}

// The old address of a machine that was replaced may come to lead to its successor.
func TestANoticeForARemovedMachineIsNotTakenForAMembersReport(t *testing.T) {
	a := trio.Override("a", roster.Remains{Silent: []string{"b"}}, at(1, 2), 0)
	replaced, err := roster.Change{Verb: roster.Replace, Node: roster.Member{Name: "b", Peer: "new"}}.Apply(a)
	if err != nil {
		t.Fatal(err)
	}
	start := func(name string) *Replica {
		self, _ := replaced.Named(name)
		config := Config{Self: self.Address(), Rand: rand.New(rand.NewPCG(self.Replica, 0)), Log: slog.New(slog.DiscardHandler)}
		return New(config, Genesis(replaced, self.Replica, []byte("genesis")), Origin(), fence.Trusted)
	}
	leader, successor := start("a"), start("b")
	waitOutTheStart(leader)
	tell(leader, successor)
	leader.notifyRemoved()
	notices := slices.DeleteFunc(leader.Output().Messages, func(e Envelope) bool { return !e.ToRemoved })
	successor.Receive(leader.Self, notices[0].Message)
	if report, _ := successor.recent("a"); !report.Leads {
		t.Error("the notice has taken the place of the leader's report")
	}
}

func TestANodeKeepsItsLedgerIfARenumberedEntryHasSinceBeenTrimmed(t *testing.T) {
	tail := []*pb.Entry{commandAt(2, 3, 7), commandAt(2, 4, 7)}
	survivor := startWith("a", 3, Divergence{}, tail...)
	waitOutTheStart(survivor)
	overrideInDoubt(t, survivor)
	waitOutTheStart(survivor)
	survivor.log.trim(6)
	for commit, wantKept := range map[uint64]bool{3: false, 4: true} {
		returning := startWith("b", commit, Divergence{}, tail...)
		tell(returning, survivor)
		tell(survivor, returning)
		if discards := returning.Output().ResetMachine; discards == wantKept {
			t.Errorf("having committed %d entries, the node discards its ledger: %v", commit, discards)
		}
	}
}

func TestANodeStandsForElectionOnlyOnceItHasAskedTheOutsiders(t *testing.T) {
	alone := roster.Found([]roster.Member{{Name: "a", Peer: "a"}})
	self := alone.Members[0]
	config := Config{Self: self.Address(), Rand: rand.New(rand.NewPCG(1, 0)), Log: slog.New(slog.DiscardHandler)}
	r := New(config, Genesis(alone, self.Replica, []byte("genesis")), Origin(), fence.Trusted)
	for _, asking := range []bool{true, false} {
		r.SetAskingOutsiders(asking)
		if waitOutTheStart(r); r.leads() == asking {
			t.Errorf("asking: %v; leading: %v", asking, r.leads())
		}
	}
}
