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
	err = exchange.ListRevocations(&list, func(read func(*exchange.State) error) error {
		return n.after(b, func(s *exchange.State) error {
			if refusal := s.Recognise(c.Principal); refusal != nil {
				return refusal
			}
			return read(s)
		})
	})
	if reachesFirstIncarnation := list.Follows(wire.AuditPoint{}); err != nil || reachesFirstIncarnation {
		return list, err
	}
	log, err := n.Machine.AuditEntries()
	list.Ancestors = exchange.AncestorsIn(log[:min(uint64(len(log)), list.AuditEntries)])
	return list, n.refusal(err)
}
