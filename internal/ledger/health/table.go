// Package health is a node's one table of how it and its peers are doing, and the only place that judges it.
//
// The table has two kinds of measurement. Real work is timed as it happens: each push of payloads until its sync, and
// each batch of uploads until its commit. Probes, small and large, test every link even while there is no work, and
// bring back the peer's own row of the table.
//
// The rest of a node acts on four verdicts:
//
//   - This node is Slow, compared with what a majority achieves. It then offers the lead to another node, advises its
//     clients to leave, and is not counted on by status.
//   - A peer has a Rank, by which it is asked first, last or not at all for payloads and labels.
//   - Receipts are late, because admission holds uploads back or they queue behind it. Background work then gives way.
//   - They are late because a link is Congested. Reads and repair then give way on that link.
//
// A verdict is only ever advice. No node refuses anything because of one, so a wrong verdict can cost time, but neither
// an answer nor the cluster's availability. Elections keep their own timer for the same reason.
package health

import (
	"context"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/ledger/timing"
	"github.com/lanternway/logitx/internal/network/peer"
)

const (
	// RoundEvery is how often the table is judged, and how often a small probe goes to each peer.
	RoundEvery = timing.Tick
	// lateAfter is longer than receipts queue in a cluster whose admission keeps up.
	lateAfter = timing.Late
	// A link that is carrying wideBytesPerS of payloads is not called congested. Busy processors and disks delay probes and
	// pushes just as a link does, and at that rate the usual in-flight limit keeps any of their queues short.
	wideBytesPerS = 32 << 20
	// A node is crowded once admission holds back leastCrowding bytes for each that it admits. Bursts alone cause less.
	leastCrowding = 0.1
	// reportAfter is how long a trouble must last before the operator is told. A busy machine has many shorter ones.
	reportAfter = 1250 * time.Millisecond
)

// Config is what a Table needs of its node.
type Config struct {
	Self    string
	Network *peer.Network
	// Members may return nil on a node that knows nothing yet.
	Members func() *roster.Membership
	// Leader names the node that leads the ledger, as far as this one knows. It may be nil.
	Leader func() string
	// OthersCouldElect says whether the ledger hears a majority of voters without its leader. It is needed only if Leader is set.
	OthersCouldElect func() bool
	// InSync says whether this node's copies of payloads may be counted.
	InSync func() bool
	// DiskWait is for how long the oldest unfinished write, sync or stuck read has been outstanding. It must not wait for the disk.
	DiskWait func() time.Duration
	// ApplyWait is for how long settled entries of the ledger have waited to be applied. It may be nil.
	ApplyWait func() time.Duration
	// Advise is told whenever this node turns slow, or well again. It is called at once, since a node that is short of
	// processor time would wait long for any other goroutine to look.
	Advise func(slow bool)
	// UnderQuota says whether a quota holds this node to a fraction of a core. It may be nil.
	UnderQuota func() bool
	Log        *slog.Logger
}

// Table is safe for concurrent use. Until Run it has only the measurements of real work, and nobody is slow.
type Table struct {
	cfg Config
	// Store times this node's writes of payloads, whoever they are for, from the queue to the sync.
	Store Work
	// Receipts times this node's batches of uploads, from the save of their payloads to the commit of their record.
	Receipts Work

	budget budget
	// crowding is nil until WatchAdmission.
	crowding atomic.Pointer[func() float64]
	// runQueue is the next round's Sample.RunQueue. It belongs to Run.
	runQueue time.Duration
	// verdict is never nil.
	verdict atomic.Pointer[verdict]

	mu    sync.Mutex
	peers map[string]*Peer
}

// verdict is the outcome of one round.
type verdict struct {
	// own is the row as of the time at.
	own row
	at  time.Time
	// awaitsRepair is true while no receipt can be given until a node has caught up.
	awaitsRepair bool
	// why is empty unless the node is slow, as it has been from slowSince.
	why                 Cause
	slowSince           time.Time
	congested           bool
	receiptsLate        bool
	starved             bool
	needsPeerUnderQuota bool
	slowLinks           []string
	roundTrip           time.Duration
}

// ownNow includes a wait for a processor that no round has measured yet. After a stop, a probe may be answered first.
func (v *verdict) ownNow() row {
	own := v.own
	if wait := time.Since(v.at) - RoundEvery; !v.at.IsZero() && wait > own.Processor {
		own.Processor = withProcessorWait(own.Processor, wait)
	}
	return own
}

// New answers the peers' probes from now on.
func New(cfg Config) *Table {
	t := &Table{cfg: cfg, peers: map[string]*Peer{}}
	t.budget.line = make(chan struct{}, 1)
	t.verdict.Store(new(verdict))
	cfg.Network.Handle(probeService, t.serveProbes)
	return t
}

// Peer returns a node's entry.
func (t *Table) Peer(name string) *Peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[name]
	if p == nil {
		p = new(Peer)
		p.Hear() // a new peer has the benefit of the doubt
		t.peers[name] = p
	}
	return p
}

// Slow says whether other nodes would serve a client, or lead, much better than this one.
func (t *Table) Slow() bool { return t.verdict.Load().why != "" }

// WatchAdmission gives the table the bytes of uploads that wait at this node for each that is admitted. crowding must not block.
func (t *Table) WatchAdmission(crowding func() float64) { t.crowding.Store(&crowding) }

func (t *Table) isCrowded() bool {
	crowding := t.crowding.Load()
	return crowding != nil && (*crowding)() > leastCrowding
}

// ReceiptsLate says whether uploads wait, for admission or behind it, at this node or at a peer that is not slow. Work that can wait should then do so.
// Admission keeps its batches quick by holding uploads back, so their time alone would let such work take their place.
func (t *Table) ReceiptsLate() bool { return t.verdict.Load().receiptsLate }

// Starved says whether this node keeps waiting for a processor, or has lately.
func (t *Table) Starved() bool { return t.verdict.Load().starved }

// NeedsPeerUnderQuota says whether this node is not under a small quota, but every receipt waits for a peer that is.
// It must then ask no more of that peer than it would of itself.
func (t *Table) NeedsPeerUnderQuota() bool { return t.verdict.Load().needsPeerUnderQuota }

// Congested says whether receipts are late because of a link to or from this node.
func (t *Table) Congested() bool { return t.verdict.Load().congested }

// RoundTrip is how long it takes to hear back from a majority when nothing queues. It is 0 while no majority answers.
func (t *Table) RoundTrip() time.Duration { return t.verdict.Load().roundTrip }

// Troubles is for the operator, and has only what has lasted. It says why this node is slow, if it is, and names the
// peers that answer small probes but with which large ones get through late or not at all.
func (t *Table) Troubles() (slow Cause, slowLinks []string) {
	v := t.verdict.Load()
	if v.why != "" && time.Since(v.slowSince) >= reportAfter {
		slow = v.why
	}
	return slow, v.slowLinks
}

// Run probes the members and judges the table until ctx ends.
func (t *Table) Run(ctx context.Context) {
	var probing sync.WaitGroup
	defer probing.Wait()
	stops := map[roster.Address]context.CancelFunc{}
	var judge Judge
	for last := time.Now(); pace.Sleep(ctx, RoundEvery); {
		others := t.others()
		for _, to := range others {
			if stops[to] == nil {
				stops[to] = t.startProbes(ctx, to, &probing)
			}
		}
		maps.DeleteFunc(stops, func(to roster.Address, stop context.CancelFunc) bool {
			gone := !slices.Contains(others, to)
			if gone {
				stop()
			}
			return gone
		})
		now := time.Now()
		runtime.Gosched()
		t.runQueue = time.Since(now)
		t.round(&judge, others, now.Add(t.runQueue), now.Sub(last))
		last = now.Add(t.runQueue)
	}
}

func (t *Table) others() (others []roster.Address) {
	m := t.cfg.Members()
	if m == nil {
		return nil
	}
	for _, member := range m.Members {
		if member.Name != t.cfg.Self {
			others = append(others, member.Address())
		}
	}
	return others
}

func (t *Table) isAside(name string) bool {
	m := t.cfg.Members()
	if m == nil || !m.Zoned() {
		return false
	}
	self, _ := m.Named(t.cfg.Self)
	other, _ := m.Named(name)
	return !other.Voter || other.Zone == self.Zone
}

// round draws the verdicts. elapsed is the time since the last round.
func (t *Table) round(judge *Judge, others []roster.Address, now time.Time, elapsed time.Duration) {
	sample := Sample{Elapsed: elapsed, RunQueue: t.runQueue, Disk: t.cfg.DiskWait(), Store: t.Store.Wait(), Receipts: t.Receipts.Wait()}
	if t.cfg.ApplyWait != nil {
		sample.Apply = t.cfg.ApplyWait()
	}
	leads := t.cfg.Leader != nil && t.cfg.Leader() == t.cfg.Self
	for _, to := range others {
		link := t.Peer(to.Name).link(now)
		link.aside = t.isAside(to.Name)
		link.leads = t.cfg.Leader != nil && to.Name == t.cfg.Leader()
		sample.Links = append(sample.Links, link)
	}
	sample.LeadsWithoutProbes = leads && sample.linkDelay() == unknown && t.cfg.OthersCouldElect()
	before := t.verdict.Load()
	v := &verdict{at: now, why: judge.Round(sample), slowSince: before.slowSince}
	// A long write shows in the peers' pushes only later, when it must still explain them.
	recentStore := max(sample.Store, min(before.own.Store, StalledAfter)*7/8)
	v.own = row{
		Averages: judge.Averages(), Store: recentStore, Receipts: sample.Receipts,
		OutOfSync: !t.cfg.InSync(), Slow: v.why != "",
		ReceiptsLate: sample.queueing(sample.Receipts) > lateAfter, Crowded: t.isCrowded(),
		UnderQuota: t.cfg.UnderQuota != nil && t.cfg.UnderQuota(),
	}
	v.receiptsLate = sample.uploadsWait(v.own)
	v.needsPeerUnderQuota = sample.needsPeerUnderQuota(v.own)
	v.roundTrip = sample.roundTrip()
	v.awaitsRepair = sample.awaitsRepair(v.own)
	congested, atThisEnd := sample.congestion(v.own)
	isNarrow := t.budget.payloadBytesPerS < wideBytesPerS
	// A starved node needs large batches, so uploads keep their room beside one.
	// Otherwise the room stays small for as long as reads are held back, or uploads would take all that those may grow into.
	needsStarved := judge.neededStarvation.lasts(sample.needsStarved(v.own), elapsed)
	v.starved = judge.ownStarvation.lasts(v.own.Processor > starvedAfter, elapsed)
	v.congested = (congested || t.Limited() && sample.probesQueue(v.own)) && !needsStarved && isNarrow
	for i, to := range others {
		if t.Peer(to.Name).noteLink(now, judge.linkIsSlow(sample.Links[i])) {
			v.slowLinks = append(v.slowLinks, to.Name)
		}
	}
	switch {
	case before.why == "" && v.why != "":
		v.slowSince = now
		if v.why == SlowDisk {
			v.slowSince = now.Add(-enoughForDisk) // which has lasted that long already
		}
		t.cfg.Log.Warn("this node is slow; it advises its clients to use another", "why", v.why, "delay", v.own.Delay, "disk", v.own.Disk)
	case before.why != "" && v.why == "":
		t.cfg.Log.Info("this node is no longer slow")
	}
	t.verdict.Store(v)
	if v.own.Slow != before.own.Slow {
		t.cfg.Advise(v.own.Slow)
	}
	t.budget.narrow = isNarrow && sample.probesQueue(v.own)
	t.budget.nearlyFull = isNarrow && sample.nearlyFull(v.own)
	t.budget.slowestReceipts = sample.slowestReceipts(v.own)
	if v.needsPeerUnderQuota || v.own.UnderQuota { // so much of their time is no queue on a link
		t.budget.slowestReceipts = max(t.budget.slowestReceipts-timing.Stalled, 0)
	}
	// Late pushes alone neither begin a limit nor keep one, since they are late on busy processors too.
	t.budget.adjust(isNarrow && atThisEnd || congested && t.Limited() && t.budget.nearlyFull, elapsed)
	if sample.linkDelay() > SilentAfter {
		t.budget.lift() // no receipt is to be had from a node that is cut off, and its readers must not hang
	}
}
