package simulation

import (
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
)

// renewAnchor does what package ledger does.
func (p *process) renewAnchor() {
	p.anchoredAt = p.w.now
	p.disk.notes = p.replica.Notes()
	if p.disk.notes.Finding == replica.Behind && !p.everLost && !p.unrecovered && !p.w.divergent && p.w.sabotage == "" {
		p.w.fail("false alarm", "a peer recalls more of %s than it has, though it has lost nothing", p.Name)
	}
}

// copyFiles stops the node, and makes its files copies of what they were.
func (n *node) copyFiles() {
	n.kill()
	if n.disk.stamp != 0 && n.disk.notes.Finding != replica.Behind {
		n.disk.notes.Finding = replica.Copied
	}
}

// vouch gives the running process an operator's word, and says why that was refused, if it was.
func (n *node) vouch(v replica.Vouch) (err error) {
	p := n.process
	p.do(func() { err = p.replica.Vouch(v) })
	if err == nil {
		n.w.logf("the operator vouches for %s: %+v", n.Name, v)
		n.w.vouches++
	}
	return err
}

// operate vouches for every disk that has lost nothing, and states no more than is true. It also tries each disk that was
// restored from copies, as an operator might who does not know of the restore.
func (w *world) operate() {
	for _, n := range w.nodes {
		if n.process == nil || n.process.paused {
			continue
		}
		if !n.unrecovered {
			_ = n.vouch(replica.Vouch{Moved: true, Stopped: n.stoppedHolders()})
		} else if n.process.replica.Found.Finding == replica.Copied && n.vouch(replica.Vouch{}) == nil {
			w.fail("vouched", "for the restored files of %s", n.Name)
		}
	}
	w.after(w.upTo(time.Second), w.operate)
}

// stoppedHolders names the nodes that run no process with which this one has left its marker.
func (n *node) stoppedHolders() (names []string) {
	for _, other := range n.w.members() {
		if other.process == nil || !slices.Contains(n.holders, other.process) {
			names = append(names, other.Name)
		}
	}
	return names
}

// strikeForTheOperator draws a fault that lasts for long enough to be worked around, by an operator or through another node.
func (n *nemesis) strikeForTheOperator(target, other *node) {
	switch n.rand.IntN(6) {
	case 0:
		target.copyFiles()
		n.lasting("move the files of "+target.Name, target.start)
	case 1:
		n.logf("cut between %s and %s, and cut the power of all", target.Name, other.Name)
		heal := n.separate(target, other)
		n.rebootAll(n.members())
		n.run(n.upTo(6 * time.Second))
		heal()
	case 2:
		n.logf("isolate %s, and cut the power of the others", target.Name)
		heal := n.isolate(target)
		n.rebootAll(without(n.members(), target))
		n.run(n.upTo(8 * time.Second))
		heal()
	case 3:
		n.trapARestore(target)
	default:
		n.trapAnExcusedHolder(target)
	}
}

func (w *world) rebootAll(nodes []*node) {
	for _, n := range nodes {
		n.powerCut()
		n.start()
	}
}

// trapARestore backs a node up while the laggards cannot hear it, and restores it while its partners are away.
func (n *nemesis) trapARestore(target *node) {
	others := n.shuffled(without(n.members(), target))
	var heals []func()
	for _, laggard := range others[:len(others)/2] {
		heals = append(heals, n.isolate(laggard))
	}
	n.run(200 * ms)
	target.backUp()
	n.run(3 * time.Second)
	for _, partner := range others[len(others)/2:] {
		partner.kill()
		n.lasting("kill "+partner.Name, partner.start)
	}
	if n.affordable(target, n.change) {
		target.replaceDisk(target.backups[len(target.backups)-1])
		n.lasting("roll back "+target.Name, target.start)
	}
	for _, heal := range heals {
		heal()
	}
	n.run(n.upTo(4 * time.Second))
}

// trapAnExcusedHolder gives a node that has shut down the time to come back without its holder, and then restores it while its partners are away.
func (n *nemesis) trapAnExcusedHolder(target *node) {
	holder := n.stopCleanly(0, target)[0]
	if holder == nil {
		target.start()
		return
	}
	others := n.shuffled(without(n.members(), target, holder))
	behind := append([]*node{holder}, others[:max(len(others)-1, 0)/2]...)
	var heals []func()
	for _, laggard := range behind {
		heals = append(heals, n.isolate(laggard))
	}
	n.rebootAll([]*node{target})
	n.runUntil(6*time.Second, target.ready)
	n.run(time.Second)
	for _, partner := range without(others, behind...) {
		partner.kill()
		n.lasting("kill "+partner.Name, partner.start)
	}
	n.restore(target, target.images[len(target.images)-1])
	for _, heal := range heals {
		heal()
	}
	n.run(n.upTo(4 * time.Second))
}
