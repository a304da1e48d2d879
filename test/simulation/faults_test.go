package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// nemesis draws faults. Any number of nodes may be killed, paused, cut off or without
// power at once. Only the loss of synced writes is kept to a minority.
type nemesis struct {
	*world
	// undo has what ends each fault that is in force.
	undo []func()
	// change is being asked for, until it is done.
	change  *roster.Change
	changes bool
}

func randomRun(w *world) {
	w.keepBytes = pick(w, 1<<10, 4<<10, 1<<20)
	if w.longSnapshots != nil {
		w.keepBytes *= 8 // the log that is held for a peer must outlast a snapshot
	}
	w.delay, w.jitter = pick(w, ms/4, ms/4, 10*ms, 50*ms), pick(w, ms, 20*ms)
	w.lossPercent = pick(w, 0, 0, 2, 10)
	n := &nemesis{world: w, changes: w.chance(40) || w.membership.Zoned()}
	gap := pick(w, 300*ms, time.Second, 3*time.Second)
	w.load(300)
	if w.hasOperator {
		w.operate()
	}
	w.run(time.Second)
	n.planZones()
	for range 30 {
		n.strike()
		n.ask()
		if w.chance(25) {
			// What follows an election or a change of membership at once finds the narrow windows.
			terms, epoch := len(w.leaders), w.membership.Epoch
			w.runUntil(3*time.Second, func() bool { return len(w.leaders) != terms || w.membership.Epoch != epoch })
			w.run(w.upTo(2*w.delay + 5*ms))
		} else {
			w.run(w.upTo(gap))
		}
		w.checkPayloads()
		if backed := pick(w, w.nodes...); w.chance(60) {
			backed.backUp()
		}
	}
	w.logf("healing")
	for _, undo := range n.undo {
		undo()
	}
	w.lossPercent = 0
	w.runUntil(time.Minute, func() bool { n.ask(); return n.change == nil })
	if w.membership.Zoned() { // a move is several rounds of repair, each at one peer chosen at random
		w.runUntil(2*time.Minute, w.settled)
	}
	w.settle(30 * time.Second)
	if n.change != nil {
		w.fail("stuck", "%+v was never done", *n.change)
	}
}

// lasting ends a fault after a while, or at the healing.
func (n *nemesis) lasting(what string, undo func()) {
	d, ended := n.upTo(pick(n.world, 100*ms, 2*time.Second, 8*time.Second)), false
	n.logf("%s for %v", what, d)
	end := func() {
		if !ended {
			ended = true
			undo()
		}
	}
	n.undo = append(n.undo, end)
	n.after(d, end)
}

func (n *nemesis) strike() {
	w := n.world
	target := pick(w, w.members()...)
	if leader := w.leader(); leader != nil && w.chance(40) {
		target = leader
	}
	other := pick(w, w.members()...)
	if w.hasOperator && w.chance(25) {
		n.strikeForTheOperator(target, other)
		return
	}
	if w.cleanReboots && w.chance(50) {
		n.strikeAroundAReboot(target, other)
		return
	}
	switch w.rand.IntN(14) {
	case 0:
		target.kill()
		target.hangUp()
		n.lasting("kill "+target.Name, target.start)
	case 1:
		target.powerCut()
		n.lasting("cut the power of "+target.Name, target.start)
	case 2:
		for _, victim := range w.members() {
			if w.chance(80) {
				victim.powerCut()
				n.lasting("cut the power of "+victim.Name, victim.start)
			}
		}
	case 3:
		if p := target.process; p != nil {
			p.paused = true
			n.lasting("pause "+target.Name, p.resume)
		}
	case 4, 5:
		n.lasting("isolate "+target.Name, w.isolate(target))
	case 6:
		n.lasting(fmt.Sprintf("cut %s to %s", other.Name, target.Name), w.cut([]*node{other}, []*node{target}))
	case 7:
		d := w.upTo(3 * time.Second)
		w.logf("hold up %s to %s for %v", target.Name, other.Name, d)
		w.way(target, other).clogged = w.now + d
	case 8:
		target.syncTime = pick(w, 50*ms, 500*ms, 2*time.Second)
		n.lasting(fmt.Sprintf("slow %s by %v", target.Name, target.syncTime), func() { target.syncTime = 0 })
	case 9:
		if n.changes && n.change == nil {
			n.plan(target)
		}
	default:
		n.loseDisk(target)
	}
}

func (n *nemesis) loseDisk(target *node) {
	if !n.affordable(target, n.change) {
		return
	}
	what, d := "wipe ", blankDisk()
	if k := len(target.backups); k > 0 && n.chance(75) {
		what, d = "roll back ", pick(n.world, target.backups[k-1], pick(n.world, target.backups...))
	} else if n.chance(30) {
		what, d = "reset the machine of ", target.disk
		d.machine = replica.Origin()
	}
	if n.chance(15) { // to just before its last payload, with its log as it is
		what, d = "take the last payload from ", target.disk.clone()
		if i := slices.IndexFunc(n.uploads, func(u upload) bool { return u.index+3 > uint64(len(n.incarnation)) }); i >= 0 {
			delete(d.payloads, n.uploads[i].payload)
		}
		d.tally = 0
	}
	target.replaceDisk(d)
	if n.chance(60) {
		what = "reboot and " + what
		target.powerCut()
	}
	n.lasting(what+target.Name, target.start)
}

// affordable says whether, with this disk lost too, the losses are a minority of the
// voters, both before and after the change.
func (n *nemesis) affordable(target *node, change *roster.Change) bool {
	if n.membership.Zoned() {
		return n.affordableInZones(target, change)
	}
	voters, lost := len(n.voters()), 0
	for _, member := range n.members() {
		if member.unrecovered || member == target {
			lost++
		}
	}
	if change != nil && change.Verb != roster.Add && change.Verb != roster.SetZones {
		voters--
	}
	return 2*lost < voters
}

func (n *nemesis) plan(target *node) {
	if n.membership.Zoned() {
		n.planInZone(target)
		return
	}
	size := len(n.members())
	change := &roster.Change{Verb: pick(n.world, roster.Add, roster.Add, roster.Remove, roster.Replace), Node: target.Member}
	if change.Verb == roster.Add && size >= 5 || change.Verb == roster.Replace && len(n.voters()) < 3 || !n.affordable(nil, change) {
		return
	}
	if change.Verb != roster.Remove {
		name := target.Name
		if change.Verb == roster.Add {
			name = string(rune('a' + len(n.nodes)))
		}
		fresh := n.newNode(name)
		change.Node = fresh.Member
		n.lasting("wait with the start of "+fresh.Peer, fresh.start)
	}
	// A machine that is removed or replaced is left running.
	n.logf("ask to %s %s", change.Verb, change.Node.Name)
	n.change = change
}

func (n *nemesis) ask() {
	if n.change != nil && n.change.Done(n.membership) {
		n.change = nil
		for _, node := range n.nodes {
			if node.process != nil {
				node.process.replica.Ask(nil)
			}
		}
	}
	if asked := pick(n.world, n.members()...); n.change != nil && asked.ready() {
		asked.process.do(func() { asked.process.replica.Ask(n.change) })
	}
}

// cut drops what any of from sends to any of to, and returns what ends that.
func (w *world) cut(from, to []*node) func() {
	add := func(n int) {
		for _, a := range from {
			for _, b := range to {
				if a != b {
					w.way(a, b).cuts += n
				}
			}
		}
	}
	add(1)
	return func() { add(-1) }
}

func (w *world) isolate(n *node) func() {
	in, out := w.cut(w.nodes, []*node{n}), w.cut([]*node{n}, w.nodes)
	return func() { in(); out() }
}

func (w *world) leader() *node {
	for _, n := range w.members() {
		if n.ready() && n.process.replica.Leads() {
			return n
		}
	}
	return nil
}

// settle demands that every member becomes a healthy voter, unaided, and answers.
func (w *world) settle(limit time.Duration) {
	if !w.runUntil(limit, func() bool {
		return w.settled() && !slices.ContainsFunc(w.members(), func(n *node) bool { return !n.ready() })
	}) {
		w.stuck("not every member is a sound voter")
	}
	w.awaitAnswers(10*time.Second, w.members()...)
	w.checkPayloads()
}

// awaitAnswers demands a receipt and a read at each node for what is asked from now on, and returns how long that took.
func (w *world) awaitAnswers(limit time.Duration, nodes ...*node) time.Duration {
	began, floor := w.now, w.unique()
	before := map[*node]int{}
	for _, n := range nodes {
		if p := n.process; n.ready() { // the load is random, and may pass a node over for long
			p.do(p.upload)
			p.do(p.read)
		}
		before[n] = n.process.answers
	}
	if !w.runUntil(limit, func() bool {
		all := true
		for _, n := range nodes {
			p := n.process
			all = all && p.answers > before[n] && p.receiptFor > floor
		}
		return all
	}) {
		w.stuck("no answers")
	}
	return w.now - began
}

func (w *world) stuck(what string) {
	for _, n := range w.members() {
		if n.process != nil {
			s := n.process.replica.Status()
			what += fmt.Sprintf("\n%s, term %d, leader %q, voter %v: %s", n.Name, s.Term, s.Leader, s.Voter, s.Why)
		}
	}
	w.fail("stuck", "%s", what)
}
