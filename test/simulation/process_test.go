package simulation

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger/health"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

// process is the replica's host. It does what package ledger does.
type process struct {
	*node
	replica *replica.Replica
	paused  bool
	backlog []func()
	// tickedAt is 0 before the first tick.
	tickedAt time.Duration
	// anchoredAt is when it last saved its notes.
	anchoredAt time.Duration

	payloadState
	// mustHold is the last entry whose payload it must hold before it is in sync; 0 once it is.
	mustHold uint64

	writes, syncing []replica.Write
	syncBegan       time.Duration
	health          health.Judge
	// mark is where the machine stands, in memory.
	mark        replica.Mark
	appliesAt   time.Duration
	machineJobs []func()
	offers      map[uint64]bool
	// checkpoints counts those that are under way.
	checkpoints int
	// resetting is set from the discarding of the log until the machine is new too.
	resetting bool
	// restoring is set while a long snapshot arrives, and crowding counts those that fill this process's link.
	restoring bool
	crowding  int
	flushing  bool
	wasReady  bool
	// A process that is shuttingDown answers no client, and once it has surrendered its marker it acknowledges no write.
	shuttingDown, surrendered bool

	reads   []read
	answers int
	// receiptFor is the latest upload of its own that it has applied.
	receiptFor uint64
}

// do runs an event, if and when the process can.
func (p *process) do(event func()) {
	switch {
	case p.process != p:
	case p.paused:
		p.backlog = append(p.backlog, event)
	default:
		event()
		p.carryOut(p.replica.Output())
	}
}

func (p *process) after(d time.Duration, event func()) { p.w.after(d, func() { p.do(event) }) }

func (p *process) resume() {
	backlog := p.backlog
	p.paused, p.backlog = false, nil
	for _, event := range backlog {
		p.do(event)
	}
}

func (p *process) tick() {
	p.judge(0)
	if p.tickedAt != 0 {
		p.replica.Missed(max(int64((p.w.now-p.tickedAt)/replica.TickInterval)-1, 0))
	}
	p.tickedAt = p.w.now
	p.replica.Tick()
	if p.w.now-p.anchoredAt >= time.Second {
		p.renewAnchor()
	}
	if index := p.replica.WholeWanted(); index != 0 && p.whole(index) {
		p.replica.Whole(index)
	}
	p.repair()
	if fork := p.replica.UnannouncedFork(); fork != 0 && p.replica.Follows() {
		p.awaited[p.replica.Propose([]byte("a new history"))] = func(exchange.Outcome) { p.replica.ForkAnnounced(fork) }
	}
	p.after(replica.TickInterval+p.w.upTo(ms), p.tick)
}

func (p *process) carryOut(out replica.Output) {
	w := p.w
	for _, e := range out.Messages {
		if len(e.Raft.GetEntries()) > 0 && e.Bulk() && w.way(p.node, w.at(e.To)).losesEntries {
			continue
		}
		if e.Report != nil && w.way(p.node, w.at(e.To)).losesReports {
			continue
		}
		if e.Report != nil && w.recallsNothing {
			e.Report.Recalls = replica.Recollection{}
		}
		way := w.way(p.node, w.at(e.To))
		way.queue(w.now, e.Raft.GetEntries())
		if e.Passed {
			w.passed++
		}
		take := func(to *process) {
			w.logIncarnations.noteMessage(to, e.Message)
			to.replica.Receive(p.Address(), e.Message)
		}
		if e.Bulk() && w.now < way.bulkHeldUntil {
			w.after(way.bulkHeldUntil-w.now, func() { w.send(p.node, w.at(e.To), true, take) })
		} else {
			w.send(p.node, w.at(e.To), !e.Bulk() || way.bytesPerS > 0, take)
		}
	}
	p.writes = append(p.writes, out.Writes...)
	p.sync()
	if out.ResetMachine {
		p.resetting = true
		logIncarnation := p.replica.Known().LogIncarnation
		p.toMachine(func() { p.resetMachine(logIncarnation) })
	}
	if len(out.Committed) > 0 {
		w.checkCommitted(p, out.Committed)
		p.handToMachine(out.Committed)
	}
	if out.Checkpoint {
		p.checkpoints++
		p.after(p.syncTime+w.upTo(100*ms), func() {
			p.checkpoints--
			p.disk.machine = p.mark
			p.replica.Checkpointed(p.mark.At.Index)
		})
	}
	for _, offer := range out.Snapshots {
		p.sendSnapshot(offer)
	}
	for _, confirmed := range out.Reads {
		p.confirm(confirmed)
	}
	if out.Divergence != nil {
		p.disk.divergence = *out.Divergence
	}
	if !p.flushing && p.replica.Queued() {
		p.flushing = true
		p.after(w.upTo(3*ms), func() {
			p.flushing = false
			p.replica.Flush()
		})
	}
	if ready := p.ready(); ready != p.wasReady {
		if p.wasReady = ready; !ready {
			p.replica.Abandon()
			p.reads = nil
		}
	}
	w.checkProcess(p)
}

func (p *process) sync() {
	if len(p.syncing) > 0 || len(p.writes) == 0 {
		return
	}
	p.syncing, p.writes = p.writes, nil
	p.syncBegan = p.w.now
	n := len(p.syncing)
	if p.w.sabotage == noSync {
		p.after(0, func() { p.replica.Saved(n) })
	}
	p.after(p.syncTime+p.w.upTo(5*ms), func() {
		if p.surrendered {
			return // the write may still reach the disk, when the process ends
		}
		p.persist()
		p.marker.stamp, p.marker.trust = p.disk.stamp, p.syncing[n-1].Trust
		if p.syncing = nil; p.w.sabotage != noSync {
			p.replica.Saved(n)
		}
	})
}

func (p *process) persist() {
	for _, write := range p.syncing {
		p.disk.write(write)
	}
	p.disk.stamp, p.disk.before = p.w.unique(), p.marker.stamp
}

// toMachine runs jobs in order, a little late.
func (p *process) toMachine(job func()) {
	p.appliesAt = max(p.appliesAt, p.w.now+p.w.upTo(2*ms))
	p.after(p.appliesAt-p.w.now, func() {
		p.machineJobs = append(p.machineJobs, job)
		p.runMachineJobs()
	})
}

// runMachineJobs stops at a long snapshot, which holds the machine up until all of it has arrived.
func (p *process) runMachineJobs() {
	for len(p.machineJobs) > 0 && !p.restoring {
		job := p.machineJobs[0]
		p.machineJobs = p.machineJobs[1:]
		job()
	}
}

// handToMachine has entries applied together or, if they are a backlog on a slow machine, one by one.
func (p *process) handToMachine(entries []*pb.Entry) {
	const backlog = 20
	if p.replayTime == 0 || len(entries) < backlog {
		p.toMachine(func() { p.apply(entries) })
		return
	}
	for entry := range slices.Chunk(entries, 1) {
		p.appliesAt = max(p.appliesAt, p.w.now) + p.replayTime
		p.toMachine(func() { p.apply(entry) })
	}
}

func (p *process) apply(entries []*pb.Entry) {
	first := p.mark.At.Index + 1
	for _, e := range entries {
		if e.GetIndex() <= p.mark.At.Index {
			continue
		}
		if e.GetIndex() != p.mark.At.Index+1 {
			p.w.fail("gap", "%s was to apply entry %d after %d", p.Name, e.GetIndex(), p.mark.At.Index)
		}
		previousHash := p.mark.LogHash
		p.mark.Advance(e)
		p.check()
		p.w.logIncarnations.checkApplied(p, e, previousHash)
		command, outcome := p.w.applyEntry(p.state, e, p.mark.Membership)
		process, number, _ := replica.CommandOf(e)
		if process != p.replica.Process() {
			continue
		}
		if command.Record != nil {
			p.receiptFor = max(p.receiptFor, command.Record.Uploads[0].Revision)
		}
		if then := p.awaited[number]; then != nil {
			delete(p.awaited, number)
			then(outcome)
		}
	}
	p.accounts.Count(p.state, first, p.mark.At.Index, p.mark.Membership)
	p.replica.Applied(p.mark.At.Index)
}

func (p *process) resetMachine(logIncarnation uint64) {
	if l := p.w.logIncarnations; l != nil {
		l.discards = append(l.discards, discard{p.Name, p.mark, logIncarnation})
	}
	p.resetting = false
	p.mark = replica.Origin()
	p.disk.machine = p.mark
	p.loadState()
	p.check()
	p.replica.Applied(0)
	p.replica.MachineReset()
}

func (p *process) sendSnapshot(offer replica.Offer) {
	if p.offers[offer.To] {
		return
	}
	p.offers[offer.To] = true
	if takes := p.w.way(p.node, p.w.at(offer.Address)).snapshotTime; takes > 0 {
		p.sendCrawlingSnapshot(offer, takes)
		return
	}
	p.deliverSnapshot(offer)
}

func (p *process) deliverSnapshot(offer replica.Offer) {
	if p.w.longSnapshots != nil {
		p.sendLongSnapshot(offer)
		return
	}
	w, mark, taken, received := p.w, p.mark, false, offer
	received.Address = p.Address()
	w.send(p.node, w.at(offer.Address), false, func(to *process) {
		to.toMachine(func() {
			if w.way(p.node, to.node).losesSnapshots || !to.replica.WantsSnapshot(received, mark) {
				return
			}
			to.after(w.upTo(200*ms), func() {
				taken = true
				to.restore(received, mark)
			})
		})
	})
	p.after(2*w.delay+300*ms, func() {
		delete(p.offers, offer.To)
		p.replica.SnapshotSent(offer, taken)
	})
}

func (p *process) restore(offer replica.Offer, mark replica.Mark) {
	if mark.At.Index > p.mark.At.Index {
		p.mark = mark
		p.loadState()
	}
	p.disk.machine = p.mark
	p.check()
	p.replica.Applied(p.mark.At.Index)
	p.replica.Restored(offer, mark)
}

// read must see all that was committed when it began.
type read struct{ round, floor uint64 }

func (p *process) read() {
	floor := uint64(len(p.w.incarnation))
	if l := p.w.logIncarnations; l != nil {
		floor = l.applied[p.replica.Known().LogIncarnation]
	}
	p.reads = append(p.reads, read{p.replica.Read(), floor})
}

func (p *process) confirm(confirmed replica.ReadIndex) {
	p.reads = slices.DeleteFunc(p.reads, func(r read) bool {
		if r.round > confirmed.Round {
			return false
		}
		if confirmed.Index < r.floor && (!p.w.divergent || p.w.logIncarnations != nil) {
			p.w.fail("stale read", "%s read at entry %d, though %d was committed", p.Name, confirmed.Index, r.floor)
		}
		p.answers++
		return true
	})
}
