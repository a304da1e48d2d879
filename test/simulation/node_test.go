package simulation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/ledger/fence"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// node is a machine: what outlives a process.
type node struct {
	roster.Member
	w       *world
	disk    disk
	marker  testimony
	process *process
	backups []disk
	// images are the backups that were taken while the machine was off after a clean shutdown.
	images []disk
	// syncTime is the least that a sync takes.
	syncTime time.Duration
	// replayTime is what its machine takes for each entry of a backlog.
	replayTime time.Duration
	// badLinks names the peers that its table of health would say large messages do not reach.
	badLinks []string
	// unrecovered is set from the loss of any synced write until the node says that it is healthy.
	unrecovered bool
	// everLost is set for good by the first such loss.
	everLost bool
	// markerRestored is set by a script that puts back an image with its marker, at which the node must raise an alarm.
	markerRestored bool
	// oldStamp is that of the last marker that was put back with copies of files.
	oldStamp uint64
	// holders are the processes that it has ever left its marker with.
	holders []*process
}

// disk is all that a backup covers.
type disk struct {
	log replica.Disk
	// stamp is the last write's, and before the rollback marker's at that time.
	stamp, before uint64
	// machine stands for a state: the oracle has checked that every history is the same.
	machine  replica.Mark
	payloads map[uint64]bool
	tally    uint64
	// flaw, unless it is 0, makes the machine's state differ from what its entries call for.
	flaw       uint64
	divergence replica.Divergence
	// notes are as the anchor would give them to a start.
	notes replica.Notes
	// marker is what a backup has that also covers the rollback marker.
	marker testimony
}

type testimony struct {
	stamp, tally uint64
	trust        fence.Trust
}

func blankDisk() disk {
	return disk{log: replica.Blank(), machine: replica.Origin(), payloads: map[uint64]bool{}, notes: replica.NoNotes()}
}

func (d disk) clone() disk {
	d.log.Entries, d.payloads = slices.Clone(d.log.Entries), maps.Clone(d.payloads)
	return d
}

func (d *disk) write(w replica.Write) {
	kept := d.log.Entries
	if gone := w.State.Base.Index - d.log.Base.Index; w.Replace || gone >= uint64(len(kept)) {
		kept = nil
	} else {
		kept = kept[gone:]
	}
	if len(w.Entries) > 0 {
		kept = append(kept[:w.Entries[0].GetIndex()-w.State.Base.Index-1], w.Entries...)
	}
	d.log = replica.Disk{State: w.State, Entries: kept}
}

func (w *world) newNode(name string) *node {
	n := &node{Member: roster.Member{Name: name, Peer: fmt.Sprint("machine", len(w.nodes))}, w: w, disk: blankDisk()}
	w.nodes = append(w.nodes, n)
	for _, other := range w.nodes {
		if other.process != nil {
			other.process.replica.SetSeeds(w.addresses())
		}
	}
	return n
}

// addresses are what every node's file names.
func (w *world) addresses() (addresses []roster.Address) {
	for _, n := range w.nodes {
		addresses = append(addresses, n.Address())
	}
	return addresses
}

func (n *node) create(log replica.Disk) {
	n.disk.log, n.disk.stamp, n.Replica = log, n.w.unique(), log.Replica
	n.marker = testimony{stamp: n.disk.stamp, trust: fence.Trusted}
	n.disk.notes = replica.Notes{Finding: replica.InPlace}
	n.backUp()
}

func (n *node) backUp() {
	backup := n.disk.clone()
	backup.marker = n.marker
	n.backups = append(n.backups, backup)
}

// verdict does what package marker does.
func (n *node) verdict() fence.Trust {
	switch s := n.w.sabotage; {
	case s == noFence, s == trustReboots && n.marker.trust < fence.Voting:
		return fence.Trusted
	case n.marker.trust < fence.Voting:
		n.marker.stamp = 0
		return fence.Doubtful
	case n.marker.stamp != n.disk.stamp && n.marker.stamp != n.disk.before:
		return fence.Lost
	case n.marker.tally != n.disk.tally && s != noTally:
		n.marker.trust = fence.Voting
	}
	return n.marker.trust
}

func (n *node) start() {
	if n.process != nil {
		return
	}
	w, trust := n.w, n.verdict()
	w.logf("%s starts with trust %d, term %d, entries %d+%d, machine at %d", n.Name, trust,
		n.disk.log.Term, n.disk.log.Base.Index, len(n.disk.log.Entries), n.disk.machine.At.Index)
	if w.sabotage == noFence && n.Replica != 0 {
		n.disk.log.Lost, n.disk.log.Replica = false, n.Replica
	}
	n.tally()
	config := replica.Config{Self: n.Address(), KeepBytes: w.keepBytes, Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0)), Log: n.logger()}
	if !w.passesAllEntries {
		config.DirectBytes = replica.UsualDirectBytes
	}
	config.Divergence = n.disk.divergence
	config.Matches = n.matcher()
	config.Seeds = w.addresses()
	config.Found, config.TrustsDisk = n.disk.notes, w.trustsDisks
	if w.sabotage == noAnchor && config.Found.Finding == replica.Copied {
		config.Found.Finding = replica.InPlace
	}
	p := &process{node: n, mark: n.disk.machine, offers: map[uint64]bool{}}
	p.replica = replica.New(config, n.disk.clone().log, p.mark, trust)
	n.process = p
	p.renewAnchor()
	p.check()
	p.openPayloads()
	if _, healthy := p.replica.Healthy(); !healthy {
		p.mustHold = uint64(len(w.incarnation))
	}
	p.do(p.tick)
}

func (n *node) tally() {
	n.disk.tally = n.w.unique()
	n.marker.tally = n.disk.tally
}

// kill may leave the write under way on the disk, unwitnessed, and the machine ahead of its checkpoint.
func (n *node) kill() {
	p, w := n.process, n.w
	if p == nil {
		return
	}
	if len(p.syncing) > 0 && w.sabotage != noSync && w.chance(50) {
		p.persist()
	}
	if w.chance(30) {
		n.disk.machine = p.mark
	}
	n.process = nil
}

// hangUp is the kernel closing a dead process's connections.
func (n *node) hangUp() {
	for _, other := range n.w.nodes {
		if other != n {
			n.w.send(n, other, true, func(p *process) { p.replica.Disconnected(n.Name) })
		}
	}
}

func (n *node) powerCut() {
	n.kill()
	n.marker = testimony{}
}

func (n *node) replaceDisk(d disk) {
	n.kill()
	for number := range n.w.rotten {
		if d.payloads[number] && !n.disk.payloads[number] {
			n.w.broughtBack[number] = true
		}
	}
	n.disk, n.unrecovered, n.everLost = d.clone(), true, true
	// An image that matches a marker which an earlier restore has put back would be one that is restored with its marker.
	markerIsOld := n.oldStamp != 0 && n.marker.stamp == n.oldStamp && (n.oldStamp == d.stamp || n.oldStamp == d.before)
	if n.w.trustsDisks || n.w.hasOperator && n.w.chance(50) || markerIsOld {
		n.copyFiles()
		if d.marker.trust >= fence.Voting && n.w.chance(50) {
			n.marker, n.oldStamp = d.marker, d.marker.stamp
		}
	}
	n.disk.marker = testimony{}
}

func (n *node) ready() bool {
	return n.process != nil && !n.process.paused && !n.process.shuttingDown && n.process.replica.Condition() == replica.Ready
}
