package status

import (
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// oldestBackup lets a daily backup be half a day late. deploy/alerts.yaml has the same limit.
const oldestBackup = 36 * time.Hour

// AttentionNotes says what needs a person although no node is at fault.
func AttentionNotes(s *exchange.State, totals exchange.AllTotals, now time.Time) (notes []string) {
	if closed := s.DescribeClosure(); closed != nil {
		notes = append(notes, closedNote(closed))
	}
	for _, e := range s.Existing() {
		switch silence := e.Silence(totals[e.ID]); {
		case e.Awaited != nil:
			notes = append(notes, fmt.Sprintf(`A restore or an override has undone the validation set %s of exchange %s, and its models' uploads wait. `+
				`Give it again with "logitx exchange replace-validation %[2]s --set %[1]s".`, e.Awaited.Name, e.Name))
		case silence.Whole:
			notes = append(notes, fmt.Sprintf("Exchange %s is silent: no site has uploaded for %s. Have a site run `logitx doctor`.", e.Name, silence.Idle))
		case len(silence.Regions) > 0:
			notes = append(notes, fmt.Sprintf("In exchange %s, these regions have been silent for over %s: %s. See `logitx site list`.",
				e.Name, silence.RegionLimit, exchange.FirstFew(silence.Regions)))
		}
		if overdue := e.Overdue(totals[e.ID]); overdue.NeedsAttention() {
			notes = append(notes, fmt.Sprintf("In exchange %s: %s", e.Name, overdue.Why))
		}
	}
	if age := s.BackupAge(now); age > oldestBackup {
		notes = append(notes, fmt.Sprintf("The cluster knows of no backup from the last %d hours. Run `logitx backup`, and check its timer.", age/time.Hour))
	}
	return notes
}

func closedNote(c *wire.Closure) string {
	after := fmt.Sprintf("line %d of the audit log", c.AuditEntries)
	if !c.Time.IsZero() {
		after = fmt.Sprintf("%s (%s)", c.Time.Format(time.RFC3339), after)
	}
	return fmt.Sprintf("The cluster is closed to sites and readers, because a restore or an override may have undone what was done after %s. "+
		"`logitx audit-log` shows what it has. Repeat the rest, such as revocations, withdrawals and erasures, and then run `logitx open`.", after)
}

// logBackupBehind is three of the follower's reports.
const logBackupBehind = 15 * time.Second

// WithLogBackupNotes adds the line about the log backup to the summary's plain notes, or to those that need a person.
func WithLogBackupNotes(notes, attention []string, b *wire.LogBackup) (_, _ []string) {
	switch {
	case b == nil:
	case b.Interrupted:
		attention = append(attention, "The log backup has been off since a restore or an override. Acts take effect, but are not confirmed. Start `logitx backup --follow`. "+
			"If `logitx user list` shows its user as needs_token, run `logitx user rotate` first. To do without it, run `logitx backup --unfollow`.")
	case b.LagS > logBackupBehind.Seconds():
		attention = append(attention, fmt.Sprintf("The log backup is %s behind, and lacks %d of the acts in the audit log. Acts take effect, but are not confirmed. "+
			"Check `logitx backup --follow` or, to do without it, run `logitx backup --unfollow`.", time.Duration(b.LagS)*time.Second, b.UnsavedActs))
	case b.UnsavedActs > 0:
		notes = append(notes, fmt.Sprintf("The log backup has yet to save the last %d of the acts in the audit log.", b.UnsavedActs))
	default:
		notes = append(notes, "The log backup is up to date.")
	}
	return notes, attention
}
