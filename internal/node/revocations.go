package node

import (
	"fmt"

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

// awaitedSetNotes are lines for the summary, about each exchange whose sites wait for the operator after a restore.
func (n *Node) awaitedSetNotes() (lines []string) {
	n.Machine.View(func(s *exchange.State) {
		for _, e := range s.Existing() {
			if e.Awaited != nil {
				lines = append(lines, fmt.Sprintf(`A restore has undone the validation set %s of exchange %s, and its models' uploads wait. `+
					`Give it again with "logitx exchange replace-validation %[2]s --set %[1]s".`, e.Awaited.Name, e.Name))
			}
		}
	})
	return lines
}
