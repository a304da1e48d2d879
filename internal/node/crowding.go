package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// recordTurnedAwayEvery is short beside any useful period. The ledger is told only once in a generation.
	recordTurnedAwayEvery = 100 * time.Millisecond
	// futilePause spares the other nodes a stream of questions while no expiry can help.
	futilePause = time.Second
	// An exchange that has had a site turned away within crowdedLately is expected to give up its share of the disks.
	crowdedLately = time.Hour
)

// crowdedOut is the sites that this node has lately refused for lack of room. The ledger must hear of
// them, or else full disks would stop the expiry that is to empty them.
type crowdedOut struct {
	mu    sync.Mutex
	sites map[exchange.Principal]struct{}
	// noRoomAt is when this node last refused, for lack of room, an upload to a shard that it holds. It is nil once there is room again.
	noRoomAt atomic.Pointer[time.Time]
}

const (
	// noRoomLasts is how long that finding stands at least. It is the wait that disk_full asks for, so the uploads that were refused come first.
	noRoomLasts = 2 * time.Second
	// askForRoomEvery is how often the nodes are asked after that.
	askForRoomEvery = 500 * time.Millisecond
)

// refuseScoreWithoutRoom keeps scores from using up the room that expiry frees for uploads. The site counts as turned away,
// because it sends no upload until its model is scored.
func (t *crowdedOut) refuseScoreWithoutRoom(site exchange.Principal) error {
	if t.noRoomAt.Load() == nil {
		return nil
	}
	t.add(site)
	return wire.Refuse(wire.DiskFull, "too few nodes have room for uploads, so no model is scored")
}

// watchForRoom lets scores pass again. Uploads cannot show when that is due, since their sites are waiting for scores.
func (n *Node) watchForRoom(ctx context.Context) {
	for pace.Sleep(ctx, askForRoomEvery) {
		if at := n.crowdedOut.noRoomAt.Load(); at != nil && time.Since(*at) > noRoomLasts && !n.heldShardsLackRoom(ctx) {
			n.crowdedOut.noRoomAt.CompareAndSwap(at, nil)
		}
	}
}

// heldShardsLackRoom says whether no shard that this node holds can take an upload, and a full disk is among the reasons.
// With zones some may have room, and their sites need scores.
func (n *Node) heldShardsLackRoom(ctx context.Context) bool {
	membership := n.Ledger.Membership()
	var haveRoom []uint64
	var atFull ledger.Partitions
	for i, polled := range n.statuses.askAll(ctx, membership.Members, statusQuestion{}) {
		member := membership.Members[i]
		if polled.err == nil && polled.answer.ShortBytes == 0 {
			haveRoom = append(haveRoom, member.Replica)
		} else if polled.err == nil {
			atFull = atFull.Or(membership.HeldBy(member.Name))
		}
	}
	held := membership.HeldBy(n.Self.Name)
	return held.Without(membership.Uncovered(haveRoom)).IsZero() && !held.And(atFull).IsZero()
}

func (t *crowdedOut) add(site exchange.Principal) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sites == nil {
		t.sites = map[exchange.Principal]struct{}{}
	}
	t.sites[site] = struct{}{}
}

func (t *crowdedOut) take() map[exchange.Principal]struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	sites := t.sites
	t.sites = nil
	return sites
}

// RefusedWhileCatchingUp is told of each request of a site that is refused because this node is not in sync.
//
// If too few nodes can get in sync for lack of room, sites never get as far as sending an upload, so any request counts.
func (n *Node) RefusedWhileCatchingUp(site exchange.Principal) {
	if n.keptOutByRoom() {
		n.crowdedOut.add(site)
	}
}

// keptOutByRoom says whether this node has the log, but is not in sync and has no room to fetch what it lacks.
func (n *Node) keptOutByRoom() bool {
	_, inSync := n.Ledger.Replica()
	return !inSync && n.Ledger.Follows() && !n.Payloads.HasRoomForRepair()
}

// wedged says whether this node is kept out by a lack of room while the cluster refuses uploads. Expiry gets it in sync
// whatever has filled the disks, because a node need not fetch an upload that has expired.
// A single full node beside a cluster that serves is not wedged: the generations go on without its help.
func (n *Node) wedged(ctx context.Context) bool {
	if !n.keptOutByRoom() {
		return false
	}
	if n.Ledger.Leads() { // it would have handed over the lead if any voter were in sync
		return true
	}
	if n.Payloads.Stats().Missing == 0 { // it is waiting for something that expiry cannot give
		return false
	}
	membership := n.Ledger.Membership()
	var mayTakeUploads []uint64
	for i, polled := range n.statuses.askAll(ctx, membership.Members, statusQuestion{}) {
		// Ageing can cost labels, so a node that does not answer is given the benefit of the doubt.
		if polled.err != nil || !polled.answer.DiskFull && polled.answer.Serves() {
			mayTakeUploads = append(mayTakeUploads, membership.Members[i].Replica)
		}
	}
	return !membership.Uncovered(mayTakeUploads).IsZero()
}

func (n *Node) recordTurnedAway(ctx context.Context) {
	crowdedAt := map[uint32]time.Time{} // by exchange
	for pace.Sleep(ctx, recordTurnedAwayEvery) {
		records := map[uint32]*exchange.RecordTurnedAway{} // one for each exchange is enough
		sites := n.crowdedOut.take()
		n.Machine.View(func(s *exchange.State) {
			for site := range sites {
				crowdedAt[site.Exchange] = time.Now()
				if record := s.NoteTurnedAway(site); record != nil {
					records[site.Exchange] = record
				}
			}
		})
		if len(records) == 0 {
			continue
		}
		if !n.wedged(ctx) && !n.expiryCanMakeRoom(ctx, crowdedAt) {
			pace.Sleep(ctx, futilePause)
			continue
		}
		for _, record := range records {
			_ = n.commandFollowing(ctx, exchange.Command{RecordTurnedAway: record}) // if it fails, the sites will try again
		}
	}
}

// expiryCanMakeRoom says whether shards that are refused now would be taken if the crowded exchanges had no payloads.
// If not, ageing them would only cost their labels.
func (n *Node) expiryCanMakeRoom(ctx context.Context, crowdedAt map[uint32]time.Time) bool {
	var crowdedBytes, allBytes uint64
	exchange.WithTotals(n.Machine.View, func(s *exchange.State, totals exchange.AllTotals) {
		for _, e := range s.Existing() {
			bytes := totals[e.ID].PayloadBytes
			allBytes += bytes
			if time.Since(crowdedAt[e.ID]) < crowdedLately {
				crowdedBytes += bytes
			}
		}
	})
	if crowdedBytes == 0 {
		return false
	}
	share := float64(crowdedBytes) / float64(allBytes)

	membership := n.Ledger.Membership()
	var haveRoom, wouldHaveRoom []uint64
	for i, polled := range n.statuses.askAll(ctx, membership.Members, statusQuestion{}) {
		status, replica := polled.answer, membership.Members[i].Replica
		if polled.err != nil {
			continue
		}
		if !status.DiskFull && status.Serves() {
			haveRoom = append(haveRoom, replica)
		}
		if float64(status.ShortBytes) <= share*float64(status.PayloadBytes) {
			wouldHaveRoom = append(wouldHaveRoom, replica)
		}
	}
	return !membership.Uncovered(haveRoom).Without(membership.Uncovered(wouldHaveRoom)).IsZero()
}
