package node

import (
	"time"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload/replicate"
)

// Save is how a batch's payloads fared on their way to the disks of a majority. admission.Save describes its fields.
type Save struct {
	Bytes                             int
	Took                              time.Duration
	RoundTrip, Sync, PerMiB, HoldBack time.Duration
	Congested, ForSpace               bool
	Crowding                          float64
	NodesPerZone                      int
}

// SteerAdmission has saved called after each save of a batch, and crowding whenever the peers are told of this node's
// queues. Neither may block.
func (n *Node) SteerAdmission(saved func(Save), crowding func() float64) {
	n.queue.saved.Store(&saved)
	n.Health.WatchAdmission(crowding)
	n.Ledger.TimeSyncsWith(n.Payloads.TimeEmptySync)
	n.Copies.ReportWith(func() replicate.Report {
		return replicate.Report{
			Backlog: n.Payloads.Backlog(), Brakes: n.Payloads.BrakesHard(),
			Sync: n.Payloads.SyncTime(), PerMiB: n.Payloads.TimePerMiB(), Crowding: crowding(),
		}
	})
}

// noteSaved tells admission of uploads whose payloads are synced on a majority.
func (n *Node) noteSaved(uploads []*Upload, members *ledger.Membership, took time.Duration) {
	saved := n.queue.saved.Load()
	if saved == nil {
		return
	}
	r := n.Copies.Reports(members)
	s := Save{
		Took: took, RoundTrip: n.Health.RoundTrip(), Congested: n.Health.Congested(),
		Sync: r.Sync, PerMiB: r.PerMiB, HoldBack: r.Backlog, ForSpace: r.Brakes, Crowding: r.Crowding,
		NodesPerZone: members.NodesPerZone(),
	}
	for _, u := range uploads {
		s.Bytes += u.contentBytes
		u.holdBack = r.Backlog
	}
	(*saved)(s)
}
