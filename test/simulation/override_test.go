package simulation

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// This file has the random runs in which an operator overrides, rightly or not, and often more than once. Each override
// begins a log incarnation with entries of its own, so these runs have their own oracle. Their commands stand for no payloads.

// overrideStream is the stream of a seed's random numbers from which such a run is drawn.
const overrideStream = 2

// inDoubt goes before the commands that an override does not know to be committed.
var inDoubt = exchange.InDoubt(1)

// logIncarnations is the oracle of a run with overrides. Its methods do nothing if it is nil.
type logIncarnations struct {
	// logHashes has the log hash at each entry that any machine has applied, and applied the last such index of each log incarnation.
	logHashes map[place]uint64
	applied   map[uint64]uint64
	// numbered has the log hash at each command that any machine has applied under the numbers of a log incarnation.
	numbered map[place]uint64
	// leaders has the process that led each term of each log incarnation.
	leaders map[place]uint64
	// previous has, for the log hash at each of those entries, the one at the entry before.
	previous map[uint64]uint64
	// began has the time of each log incarnation's override.
	began map[uint64]time.Duration
	// fork has the index of each log incarnation's override.
	fork map[uint64]uint64
	// discards are the ledgers that nodes have given up in order to rejoin.
	discards []discard
	// heard has the latest log incarnation that each disk's node has been told of.
	heard map[*node]uint64
}

// place is an index, or a term, in a log incarnation.
type place struct{ logIncarnation, number uint64 }

type discard struct {
	name string
	mark replica.Mark
	// logIncarnation is the one that the node was to follow.
	logIncarnation uint64
}

func (l *logIncarnations) noteMessage(to *process, m replica.Message) {
	if l != nil && m.Report != nil && m.Report.Membership != nil && len(to.disk.log.Entries) > 0 && to.replica.Condition() == replica.Ready {
		l.heard[to.node] = max(l.heard[to.node], m.LogIncarnation)
	}
}

// checkApplied takes an entry just after the machine has. An override commits the whole log of its node, so an entry
// counts for the log incarnation that the node follows, whichever membership is in force at it.
func (l *logIncarnations) checkApplied(p *process, e *pb.Entry, previousHash uint64) {
	if l == nil {
		return
	}
	if _, _, command := replica.CommandOf(e); command != nil && !bytes.HasPrefix(command, inDoubt) {
		at := place{p.mark.Membership.LogIncarnation, e.GetIndex()}
		if logHash, ok := l.numbered[at]; ok && logHash != p.mark.LogHash {
			p.w.fail("two meanings", "%s has applied another command %d than others under the numbers of lineage %x", p.Name, at.number, at.logIncarnation)
		}
		l.numbered[at] = p.mark.LogHash
	}
	l.previous[p.mark.LogHash] = previousHash
	at := place{p.replica.Known().LogIncarnation, p.mark.At.Index}
	if p.disk.divergence.OverriddenBy > at.logIncarnation || p.resetting {
		return
	}
	if logHash, ok := l.logHashes[at]; ok && logHash != p.mark.LogHash {
		p.w.fail("lost entry", "%s has applied another entry %d than others of lineage %x", p.Name, at.number, at.logIncarnation)
	}
	l.logHashes[at] = p.mark.LogHash
	l.applied[at.logIncarnation] = max(l.applied[at.logIncarnation], at.number)
}

// checkDiscards demands that no node has given up an applied entry which the log incarnation that it followed lacks.
func (l *logIncarnations) checkDiscards(w *world) {
	for _, d := range l.discards {
		index := l.applied[d.logIncarnation]
		if index < l.fork[d.logIncarnation] {
			continue // no machine has come as far as the override
		}
		logHash := l.logHashes[place{d.logIncarnation, index}]
		for ; index > d.mark.At.Index; index-- {
			logHash = l.previous[logHash]
		}
		if logHash != d.mark.LogHash {
			w.fail("lost entry", "%s discarded entry %d for lineage %x, which lacks it", d.name, d.mark.At.Index, d.logIncarnation)
		}
	}
}

func (l *logIncarnations) checkProcess(p *process) {
	if l == nil {
		return
	}
	w, logIncarnation := p.w, p.replica.Known().LogIncarnation
	if p.replica.Mismatches() > 0 || p.outvoted() {
		w.fail("false alarm", "%s takes a peer's log or state to differ from its own", p.Name)
	}
	if p.ready() {
		if logIncarnation < l.heard[p.node] {
			w.fail("old history", "%s answers in lineage %x, and has been told of %x", p.Name, logIncarnation, l.heard[p.node])
		}
		if applied := p.mark.Membership.LogIncarnation; applied != logIncarnation {
			w.fail("old history", "%s answers in lineage %x from a machine of lineage %x", p.Name, logIncarnation, applied)
		}
		l.heard[p.node] = logIncarnation
	}
	if by := p.disk.divergence.OverriddenBy; by > logIncarnation {
		l.heard[p.node] = max(l.heard[p.node], by)
		if l.began[by]+incarnationUnit < l.began[logIncarnation] {
			w.fail("old history", "%s gives up lineage %x for the earlier %x", p.Name, logIncarnation, by)
		}
	}
	if p.replica.Leads() {
		term := place{logIncarnation, p.replica.Status().Term}
		if other, ok := l.leaders[term]; ok && other != p.replica.Process() {
			w.fail("two leaders", "%s leads term %d of lineage %x, as another process has", p.Name, term.number, logIncarnation)
		}
		l.leaders[term] = p.replica.Process()
	}
}

// incarnationUnit stands for the second by which incarnations are numbered.
const incarnationUnit = 10 * ms

// override says whether the node has accepted one.
func (n *node) override() (accepted bool) {
	p, w := n.process, n.w
	if p == nil || p.paused {
		return false
	}
	p.do(func() {
		accepted = p.replica.Override(inDoubt, []byte("a new history"), roster.Remains{Incarnation: uint32(w.now / incarnationUnit)}) == nil
	})
	if !accepted {
		return false
	}
	writes := slices.Concat(p.syncing, p.writes)
	entries := writes[len(writes)-1].Entries
	m := replica.MembershipOf(entries[len(entries)-2])
	w.logIncarnations.began[m.LogIncarnation] = w.now
	w.logIncarnations.fork[m.LogIncarnation] = m.At.Index
	w.logf("override at %s: lineage %x begins at entry %d", n.Name, m.LogIncarnation, m.At.Index)
	return true
}

func playOverrides(seed uint64, s sabotage) (*world, error) {
	w := newZonedWorld(seed, []int{3, 5, 3, 6}[seed%4], []int{0, 0, 0, 3}[seed%4], s)
	w.rand = rand.New(rand.NewPCG(seed, overrideStream))
	w.longSnapshots = rand.New(rand.NewPCG(seed, snapshotStream))
	w.divergent = true
	w.logIncarnations = &logIncarnations{
		logHashes: map[place]uint64{}, applied: map[uint64]uint64{}, leaders: map[place]uint64{}, numbered: map[place]uint64{},
		previous: map[uint64]uint64{}, began: map[uint64]time.Duration{}, fork: map[uint64]uint64{}, heard: map[*node]uint64{},
	}
	if *narrate {
		w.trace = os.Stdout
	}
	return w, w.play(overridingRun)
}

// overrider draws the faults of a run with overrides.
type overrider struct {
	nemesis
	// wipes says whether disks may be lost for good. Without that, no run may need a last override to recover.
	wipes bool
	// rolledBack is the node that was last given an old disk. No other disk is lost until it has recovered.
	rolledBack *node
}

func overridingRun(w *world) {
	w.keepBytes = pick(w, 16<<10, 16<<10, 1<<20) // the log that is held for a peer must outlast a snapshot
	w.delay, w.jitter = pick(w, ms/4, 10*ms, 50*ms), pick(w, ms, 20*ms)
	w.lossPercent = pick(w, 0, 0, 2)
	o := &overrider{nemesis: nemesis{world: w}, wipes: w.chance(50)}
	w.loadWithoutPayloads()
	w.run(2 * time.Second)
	for range 15 {
		o.strike()
		w.run(w.upTo(pick(w, 300*ms, 2*time.Second, 6*time.Second)))
		if backed := pick(w, w.nodes...); w.chance(60) {
			backed.backUp()
		}
	}
	w.logf("healing")
	for _, undo := range o.undo {
		undo()
	}
	w.lossPercent = 0
	o.recover()
	w.logIncarnations.checkDiscards(w)
}

func (w *world) loadWithoutPayloads() {
	for _, n := range w.nodes {
		if p := n.process; n.ready() && w.chance(20) {
			p.do(func() { p.replica.Propose([]byte("filler")) })
			p.do(p.read)
		}
	}
	w.after(20*ms, w.loadWithoutPayloads)
}

func (o *overrider) strike() {
	w := o.world
	target := pick(w, w.nodes...)
	mayLoseDisk := o.rolledBack == nil || !o.rolledBack.unrecovered
	switch w.rand.IntN(10) {
	case 0, 1, 2:
		o.overrideApart(target)
	case 3:
		target.override()
	case 4:
		target.kill()
		target.hangUp()
		o.lasting("kill "+target.Name, target.start)
	case 5:
		stop := pick(w, (*node).kill, (*node).powerCut)
		for _, victim := range w.nodes {
			if w.chance(70) {
				stop(victim)
				o.lasting("stop "+victim.Name, victim.start)
			}
		}
	case 6:
		other := pick(w, w.nodes...)
		o.lasting(fmt.Sprintf("cut %s to %s", other.Name, target.Name), w.cut([]*node{other}, []*node{target}))
	case 7:
		if o.wipes && mayLoseDisk {
			o.putDisk(target, blankDisk())
			o.lasting("wipe "+target.Name, target.start)
		} else {
			target.syncTime = pick(w, 50*ms, 500*ms)
			o.lasting("slow "+target.Name, func() { target.syncTime = 0 })
		}
	case 8:
		if mayLoseDisk {
			o.setStrandedAside()
		}
	case 9:
		if w.runUntil(5*time.Second, o.recovered) {
			o.rollBack(target)
		}
	}
}

// overrideApart takes a majority away from a node, and has the operator override there while that lasts.
func (o *overrider) overrideApart(target *node) {
	w := o.world
	away := without(w.nodes, target)
	if len(away) > 2 && w.chance(50) {
		away = without(away, pick(w, away...))
	}
	end := func() {
		for _, n := range away {
			n.start()
		}
	}
	if w.chance(50) {
		rest := without(w.nodes, away...)
		in, out := w.cut(away, rest), w.cut(rest, away)
		end = func() { in(); out() }
	} else {
		for _, n := range away {
			pick(w, n.kill, n.kill, n.powerCut)()
		}
	}
	target.start()
	w.logf("take %d nodes away from %s", len(away), target.Name)
	w.runUntil(4*time.Second, target.override)
	w.run(w.upTo(time.Second))
	if w.chance(40) {
		pick(w, target.kill, target.powerCut)()
		o.lasting("stop "+target.Name, target.start)
	}
	o.lasting("keep them away", end)
}

// rollBack starts a node from an old disk before the others, which have kept theirs.
func (o *overrider) rollBack(target *node) {
	o.rolledBack = target
	o.putDisk(target, pick(o.world, target.backups...))
	for _, n := range o.nodes {
		if n == target || o.chance(70) {
			n.powerCut()
			o.lasting("cut the power of "+n.Name, n.start)
		}
	}
	o.logf("roll back %s", target.Name)
	target.start()
}

func (o *overrider) putDisk(n *node, d disk) {
	n.replaceDisk(d)
	delete(o.logIncarnations.heard, n)
}

// setStrandedAside does what status tells the operator to do, once there is a cluster that answers.
func (o *overrider) setStrandedAside() {
	for _, n := range o.nodes {
		p := n.process
		if p != nil && n.disk.divergence.Stranded && p.replica.Status().NeedsOperator && slices.ContainsFunc(o.nodes, (*node).ready) {
			o.logf("set the ledger of %s aside", n.Name)
			o.putDisk(n, blankDisk())
			n.start()
		}
	}
}

// recovered says whether all nodes answer in one log incarnation, and have the votes that they are due.
func (o *overrider) recovered() bool {
	if slices.ContainsFunc(o.nodes, func(n *node) bool { return !n.ready() }) {
		return false
	}
	m := o.nodes[0].process.mark.Membership
	voters := len(m.Members)
	if m.Zoned() {
		voters = len(m.Zones())
	}
	elsewhere := func(n *node) bool { return n.process.mark.Membership.LogIncarnation != m.LogIncarnation }
	return len(m.Voters()) == voters && !slices.ContainsFunc(o.nodes, elsewhere)
}

// recover demands that the steps of the guide bring every node back.
func (o *overrider) recover() {
	w := o.world
	for range 4 {
		if w.runUntil(20*time.Second, o.recovered) {
			before := o.logIncarnations.applied[o.nodes[0].process.mark.Membership.LogIncarnation]
			if w.runUntil(10*time.Second, func() bool { return o.recovered() && o.nodes[0].process.mark.At.Index > before }) {
				return
			}
		}
		if slices.ContainsFunc(w.nodes, (*node).ready) {
			o.setStrandedAside()
			continue
		}
		hasData := func(n *node) bool { return n.disk.log.Base.Index > 0 || len(n.disk.log.Entries) > 0 }
		if o.wipes && !slices.ContainsFunc(w.nodes, hasData) {
			return // only a backup can help
		}
		if o.wipes && !slices.ContainsFunc(w.nodes, (*node).override) {
			break
		}
	}
	what := "the cluster has not recovered"
	for _, n := range w.nodes {
		s := n.process.replica.Status()
		what += fmt.Sprintf("\n%s, lineage %x, term %d, leader %q, voter %v: %s", n.Name, n.process.replica.Known().LogIncarnation, s.Term, s.Leader, s.Voter, s.Why)
	}
	w.fail("stuck", "%s", what)
}

// The nodes that return are a majority by their own ledgers. The survivor runs, but takes a moment to call them again.
func TestNodesThatReturnTogetherHearOfAnOverrideBeforeTheyServe(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, survivor *node, others []*node) {
		w.divergent = true
		for _, n := range others {
			n.kill()
		}
		w.run(3 * time.Second)
		survivor.process.do(func() { _ = survivor.process.replica.Override(inDoubt, []byte("a new history"), roster.Remains{}) })
		w.run(time.Second)
		for _, n := range others {
			w.way(survivor, n).clogged = w.now + 700*ms
			n.start()
		}
		servesOldIncarnation := func(n *node) bool { return n.ready() && n.process.replica.Known().LogIncarnation == 0 }
		if w.runUntil(3*time.Second, func() bool { return slices.ContainsFunc(others, servesOldIncarnation) }) {
			w.fail("old history", "the nodes serve what the override has given up")
		}
	})
}

// overrideIn waits until the node accepts an override that begins an incarnation.
func (n *node) overrideIn(incarnation uint32) {
	accepted := func() (ok bool) {
		n.process.do(func() {
			ok = n.process.replica.Override(inDoubt, make([]byte, 8), roster.Remains{Incarnation: incarnation}) == nil
		})
		return ok
	}
	n.w.run(3 * time.Second)
	if !n.w.runUntil(10*time.Second, accepted) {
		n.w.stuck("no override")
	}
	n.w.runUntil(5*time.Second, n.ready)
}

func TestTheSurvivorOfAnEarlierOverrideStopsWhenANodeLeftBehindTellsItOfALaterOne(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, a *node, others []*node) {
		w.divergent = true
		b, c := others[0], others[1]
		c.kill()
		w.awaitAnswers(time.Second, a, b)
		b.kill()
		a.overrideIn(10)
		a.kill()
		c.start()
		c.overrideIn(20)
		b.start()
		if !w.runUntil(5*time.Second, func() bool { return b.disk.divergence.Stranded }) {
			w.stuck("b is not stranded")
		}
		c.kill()
		a.start()
		w.run(3 * time.Second)
		if w.runUntil(5*time.Second, a.ready) {
			w.fail("old history", "%s answers in history 10, beside a node that knows of history 20", a.Name)
		}
	})
}
