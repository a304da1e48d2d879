package node

import (
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// oldestBackup lets a daily backup be half a day late. deploy/alerts.yaml has the same limit.
const oldestBackup = 36 * time.Hour

// attentionNotes says what needs a person although no node is at fault.
func attentionNotes(s *exchange.State, now time.Time) (notes []string) {
	if closed := s.DescribeClosure(); closed != nil {
		notes = append(notes, closedNote(closed))
	}
	for _, e := range s.Existing() {
		switch silence := e.Silence(); {
		case e.Awaited != nil:
			notes = append(notes, fmt.Sprintf(`A restore has undone the validation set %s of exchange %s, and its models' uploads wait. `+
				`Give it again with "logitx exchange replace-validation %[2]s --set %[1]s".`, e.Awaited.Name, e.Name))
		case silence.Whole:
			notes = append(notes, fmt.Sprintf("Exchange %s is silent: no site has uploaded for %s. Have a site run `logitx doctor`.", e.Name, silence.Idle))
		case len(silence.Regions) > 0:
			notes = append(notes, fmt.Sprintf("In exchange %s, these regions have been silent for over %s: %s. See `logitx site list`.",
				e.Name, silence.RegionLimit, firstNames(silence.Regions)))
		}
		if overdue := e.Overdue(); overdue.NeedsAttention() {
			notes = append(notes, fmt.Sprintf("In exchange %s: %s", e.Name, overdue.Why))
		}
	}
	if age := s.BackupAge(now); age > oldestBackup {
		notes = append(notes, fmt.Sprintf("The cluster knows of no backup from the last %d hours. Run `logitx backup`, and check its timer.", age/time.Hour))
	}
	return notes
}

// NoteBackup records that a backup has been saved.
func (n *Node) NoteBackup(c Caller, b wire.SavedBackup) error {
	if b.Time.Unix() <= 0 || b.Checksum == (wire.Digest{}) {
		return wire.Refuse(wire.Malformed, "the body needs the backup's time and checksum")
	}
	// Below level 3, a time in the future would hide a failing job until then. The node that took the backup may be a little ahead.
	if n.level() < wire.Level3 {
		if now := n.agreedTime(); b.Time.After(now.Add(time.Minute)) {
			return wire.Refuse(wire.Malformed, "the backup's time is after %s, which the nodes' clocks say", now.Format(time.RFC3339))
		}
	}
	b.Time = b.Time.UTC()
	return n.Administer(c, exchange.AdminOp{BackedUp: &b})
}
