package simulation

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/ledger/timing"
)

// queue counts entries, and has them take their time on a narrow way.
func (way *way) queue(now time.Duration, entries []*pb.Entry) {
	for _, e := range entries {
		way.entryBytes += len(e.GetData())
		if way.bytesPerS > 0 {
			way.clogged = max(way.clogged, now) + time.Second*time.Duration(len(e.GetData()))/time.Duration(way.bytesPerS)
		}
	}
}

// sendCrawlingSnapshot does what the ledger's streamSnapshot does on a narrow link.
func (p *process) sendCrawlingSnapshot(offer replica.Offer, left time.Duration) {
	p.after(timing.Undelivered, func() {
		p.replica.SnapshotMoves(offer, false)
		switch left -= timing.Undelivered; {
		case !p.replica.Leads() && p.replica.Leader() != "":
			delete(p.offers, offer.To)
			p.replica.SnapshotSent(offer, false)
		case left > 0:
			p.sendCrawlingSnapshot(offer, left)
		default:
			p.deliverSnapshot(offer)
		}
	})
}

func TestALogCrossesANarrowLinkOnce(t *testing.T) {
	const crossing = 4 * time.Second
	eachSeed(t, 3, 20*ms, func(w *world, leader *node, others []*node) {
		behind := others[0]
		behind.kill()
		w.run(10 * time.Second)
		logBytes := func() (bytes int) {
			for _, e := range leader.disk.log.Entries {
				bytes += len(e.GetData())
			}
			return bytes
		}
		way := w.way(leader, behind)
		way.entryBytes = 0
		way.bytesPerS = logBytes() / int(crossing.Seconds())
		behind.start()
		if !w.runUntil(2*crossing, behind.ready) {
			w.stuck("the node has not caught up")
		}
		if way.entryBytes > logBytes()*5/4 {
			w.fail("repeats", "%d bytes were sent of a log of %d", way.entryBytes, logBytes())
		}
	})
}

// The new leader's first append to the old one is lost, and its repeats wait for a connection.
func TestALogIsNotSentAgainAndAgainOverAHealedLink(t *testing.T) {
	const fault = 8 * time.Second
	eachSeed(t, 3, ms, func(w *world, former *node, others []*node) {
		for _, other := range others {
			w.way(former, other).losesEntries = true
			w.way(other, former).losesEntries = true
			w.way(other, former).bulkHeldUntil = w.now + fault
		}
		w.run(fault / 2)
		leader := w.leader()
		way := w.way(leader, former)
		way.losesEntries = false
		w.way(former, leader).losesEntries = false
		way.entryBytes = 0
		w.run(fault/2 + time.Second)
		logBytes := 0
		for _, e := range leader.disk.log.Entries {
			logBytes += len(e.GetData())
		}
		if !former.process.replica.Follows() || way.entryBytes > 3*logBytes {
			w.fail("repeats", "%d bytes were sent of a log of %d", way.entryBytes, logBytes)
		}
	})
}

func TestALeaderWhoseSnapshotCrawlsLetsAnotherTryInTime(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		w.repairsInTurn = true
		w.way(leader, others[0]).snapshotTime = time.Minute
		w.needSnapshot(others[0])
		if !w.runUntil(3*time.Second-catchUpHeadStart, others[0].process.replica.Follows) {
			w.stuck("the node still waits for the snapshot")
		}
	})
}

func TestASnapshotArrivesThoughItCrawlsFromEveryNode(t *testing.T) {
	const takes = 20 * time.Second
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		behind, terms := others[0], len(w.leaders)
		w.way(leader, behind).snapshotTime = takes
		w.way(others[1], behind).snapshotTime = takes
		w.needSnapshot(behind)
		if !w.runUntil(takes+3*time.Second, behind.process.replica.Follows) || len(w.leaders) > terms+1 {
			w.stuck("the snapshot is begun again and again")
		}
	})
}

// Four copies of the piece take about a second at 8 Mbit/s. Heartbeats pass meanwhile, since they have their own connection.
func TestTheLeadStaysWhileAPieceOfACommandCrossesNarrowLinks(t *testing.T) {
	eachSeed(t, 5, ms, func(w *world, leader *node, others []*node) {
		holdEntries := func(hold bool) {
			for _, other := range others {
				w.way(leader, other).losesEntries = hold
			}
		}
		holdEntries(true)
		leader.process.do(func() { leader.process.replica.Propose(make([]byte, 256<<10)) })
		terms := w.termsWithin(1200*ms, leader)
		holdEntries(false)
		if terms+w.termsWithin(3*time.Second, leader) > 0 || !leader.process.replica.Leads() {
			w.fail("churn", "the leader gave up its term")
		}
	})
}

func TestANewNodeGetsNoVoteWhileItNeedsAnotherSnapshot(t *testing.T) {
	eachSeed(t, 1, ms, func(w *world, founder *node, _ []*node) {
		founder.process.replica.KeepBytes = 1 << 8
		w.run(10 * time.Second)
		fresh := w.newNode("b")
		w.way(founder, fresh).snapshotTime = 8 * time.Second
		fresh.start()
		adding := &nemesis{world: w, change: &roster.Change{Verb: roster.Add, Node: fresh.Member}}
		for end := w.now + 30*time.Second; w.now < end; w.run(100 * ms) {
			adding.ask()
			w.awaitAnswers(timing.Resume, founder)
		}
		w.way(founder, fresh).snapshotTime = 0
		if !w.runUntil(30*time.Second, func() bool { return len(w.membership.Voters()) == 2 }) {
			w.stuck("the new node never gets a vote")
		}
	})
}
