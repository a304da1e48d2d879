package node

import (
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// Revocations has every revocation, rotation, withdrawal and erasure that was made before the call.
func (n *Node) Revocations(c Caller) (wire.Revocations, error) {
	list := wire.Revocations{Format: wire.Format, Authority: n.Authority, Time: n.WallClock().UTC()}
	b, err := n.Barrier()
	if err != nil {
		return list, err
	}
	list.Time = list.Time.Add(-n.clockError())
	err = exchange.ListRevocations(&list, func(read func(*exchange.State) error) error {
		return n.after(b, func(s *exchange.State) error {
			if refusal := s.Recognise(c.Principal); refusal != nil {
				return refusal
			}
			return read(s)
		})
	})
	// Some things are noted only in the audit log.
	lacksAncestors := !list.Follows(wire.AuditPoint{})
	if err != nil || !lacksAncestors && list.Level < wire.Level2 {
		return list, err
	}
	log, err := n.auditEntries()
	exchange.CompleteFromAuditLog(&list, log)
	return list, n.refusal(err)
}
