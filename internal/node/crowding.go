package node

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/pace"
)

// recordTurnedAwayEvery gathers many sites into one command. Each site is recorded once in a generation.
const recordTurnedAwayEvery = 100 * time.Millisecond

// crowdedOut is the sites that this node has lately refused for lack of room. They count as taking
// part in the generation, or else full disks would stop the expiry that is to empty them.
type crowdedOut struct {
	mu    sync.Mutex
	sites map[exchange.Principal]struct{}
}

func (t *crowdedOut) add(site exchange.Principal) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sites == nil {
		t.sites = map[exchange.Principal]struct{}{}
	}
	t.sites[site] = struct{}{}
}

func (t *crowdedOut) take() []exchange.Principal {
	t.mu.Lock()
	defer t.mu.Unlock()
	sites := slices.SortedFunc(maps.Keys(t.sites), func(a, b exchange.Principal) int {
		return cmp.Or(cmp.Compare(a.Exchange, b.Exchange), cmp.Compare(a.ID, b.ID))
	})
	t.sites = nil
	return sites
}

// RefusedWhileCatchingUp is told of each request of a site that is refused because this node is not in sync.
//
// If no node can get in sync for lack of room, sites never get as far as sending an upload, so any request counts.
// Only the leader counts them: it would have handed over the lead if any voter were in sync, and so a single full
// node beside a cluster that serves counts nobody.
func (n *Node) RefusedWhileCatchingUp(site exchange.Principal) {
	if n.Ledger.Leads() && n.Ledger.Follows() && !n.Payloads.HasRoomForRepair() {
		n.crowdedOut.add(site)
	}
}

func (n *Node) recordTurnedAway(ctx context.Context) {
	for pace.Sleep(ctx, recordTurnedAwayEvery) {
		var record exchange.RecordTurnedAway
		sites := n.crowdedOut.take()
		n.Machine.View(func(s *exchange.State) {
			for _, site := range sites {
				if note, isNews := s.NoteTurnedAway(site); isNews {
					record.Sites = append(record.Sites, note)
				}
			}
		})
		if len(record.Sites) > 0 {
			_ = n.commandFollowing(ctx, exchange.Command{RecordTurnedAway: &record}) // if it fails, the sites will try again
		}
	}
}
