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

// restoreNotes are lines for the summary, about each exchange whose sites wait for the operator after a restore.
func (n *Node) restoreNotes() (lines []string) {
	n.Machine.View(func(s *exchange.State) {
		if s.IsClosed() { // which comes first, and may end these waits
			return
		}
		for _, e := range s.Existing() {
			if highest := e.MayReturnTo(); highest != 0 {
				lines = append(lines, fmt.Sprintf(`A restore has put exchange %s back to generation %d, and it may have reached %d. Uploads that would be stale by then wait, `+
					`for at most 11 minutes from the first site's call. If you know that it got no further, run "logitx exchange set %[1]s --settle-generation".`,
					e.Name, e.Generation, highest))
			}
			if e.UnconfirmedAppends() != nil {
				lines = append(lines, fmt.Sprintf(`Classes or shards have been appended to exchange %s since a restore or an override, so uploads that may be for undone ones wait until they are stale. `+
					`If nothing has taken the place of other classes or items, run "logitx exchange set %[1]s --confirm-repeated".`, e.Name))
			}
			if sites, highest := e.AwaitingBacking(); sites > 0 {
				lines = append(lines, fmt.Sprintf(`A restore has put exchange %s back to generation %d, and it refuses %d of its sites, which had seen up to %d. `+
					`If you had shortened its period since the backup, repeat that with "logitx exchange set %[1]s --generation". You may lengthen it again at once.`,
					e.Name, e.Generation, sites, highest))
			}
		}
	})
	return lines
}
