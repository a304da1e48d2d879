package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/health"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/pace"
	"github.com/lanternway/logitx/internal/wire"
)

// processorProbe is the sleep whose lateness shows how long work waits for the processor.
const processorProbe = 20 * time.Millisecond

// ownHealth is the verdict on this node, for the goroutines that serve clients.
type ownHealth struct {
	report atomic.Pointer[health.Report]
	// welcome ends when the node begins to send its clients away, with the refusal as its cause.
	// It is replaced when the node takes them again.
	welcome atomic.Pointer[welcome]
	// longestBatch is the most that a batch of uploads has taken since the last observation, in nanoseconds.
	longestBatch atomic.Int64
}

type welcome struct {
	ctx context.Context
	end context.CancelCauseFunc
}

func (h *ownHealth) init() {
	h.report.Store(new(health.Report))
	h.welcomeClients()
}

func (h *ownHealth) welcomeClients() {
	w := new(welcome)
	w.ctx, w.end = context.WithCancelCause(context.Background())
	h.welcome.Store(w)
}

// noteBatch may lose a figure to another batch's. A node whose uploads are slow has plenty more.
func (h *ownHealth) noteBatch(began time.Time) {
	if took := int64(time.Since(began)); took > h.longestBatch.Load() {
		h.longestBatch.Store(took)
	}
}

// Health is what this node last told the others of its speed.
func (n *Node) Health() health.Report { return *n.health.report.Load() }

// Shedding is cheap. It refuses while this node is so slow that its clients are better off at the others.
func (n *Node) Shedding() error {
	if report := n.health.report.Load(); report.Sheds {
		return n.tooSlow(report.Verdict)
	}
	return nil
}

func (n *Node) tooSlow(v health.Verdict) error {
	return wire.Refuse(wire.Unavailable, "node %s is slow (%s), and the other nodes can serve without it", n.Self.Name, v.Cause)
}

// watchHealth measures this node, has it judged beside its peers, and hands the verdicts to all that act on them.
func (n *Node) watchHealth(ctx context.Context) {
	began := time.Now()
	judge := health.NewJudge(n.Self.Name)
	var smoother health.Smoother
	for last := began; ctx.Err() == nil; {
		measured := health.Delays{Processor: longestOversleep(ctx, health.Interval), Links: n.Copies.LinkDelays()}
		if n.SyncTime != nil {
			measured.Disk = n.SyncTime()
		}
		own := smoother.Add(measured, time.Since(last))
		last = time.Now()
		members := n.Ledger.Membership()
		peers := n.Ledger.PeerHealth()
		report := judge.Observe(health.Observation{
			Now: time.Since(began), Own: own, Ready: n.Ledger.Ready() == nil, Behind: n.Copies.Behind(),
			UploadTime: time.Duration(n.health.longestBatch.Swap(0)),
			Peers:      peers, Members: len(members.Members), Copies: members.Seats(),
			CanServe: func(among func(string) bool) bool { return canServe(members, among) },
		})
		n.Ledger.ShareHealth(report)
		n.Copies.SetHealth(report.Verdict, peers)
		n.actOn(report)
	}
}

// longestOversleep takes short sleeps for the given time, and returns the most by which any was too long.
func longestOversleep(ctx context.Context, total time.Duration) (longest time.Duration) {
	for began := time.Now(); time.Since(began) < total; {
		asleep := time.Now()
		if !pace.Sleep(ctx, processorProbe) {
			break
		}
		longest = max(longest, time.Since(asleep)-processorProbe)
	}
	return longest
}

// canServe says whether some of the members are a majority of the voters, and of the owners of every shard.
func canServe(m *ledger.Membership, among func(name string) bool) bool {
	var replicas []uint64
	voters := 0
	for _, member := range m.Members {
		if !among(member.Name) {
			continue
		}
		replicas = append(replicas, member.Replica)
		if member.Voter {
			voters++
		}
	}
	return 2*voters > m.Seats() && (!m.Zoned() || m.Spare(replicas) >= 0)
}

func (n *Node) actOn(report health.Report) {
	before := n.health.report.Load()
	if before.Sheds && !report.Sheds {
		n.health.welcomeClients()
	}
	n.health.report.Store(&report)
	switch {
	case report.Sheds && !before.Sheds:
		n.Log.Warn("this node is slow, and sends its clients to the others", "why", report.Verdict.String())
		n.health.welcome.Load().end(n.tooSlow(report.Verdict))
	case report.Slow() && !before.Slow():
		n.Log.Warn("this node is slow", "why", report.Verdict.String())
	case before.Slow() && !report.Slow():
		n.Log.Info("this node no longer counts as slow")
	}
}
