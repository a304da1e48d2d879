package exchange

import (
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// noteBackup ignores a repeat. From level 3 the order of the reports decides which backup is the last, so a wrong date
// misleads only until the next one. Below that, the dates decide.
func (s *State) noteBackup(b *wire.SavedBackup) string {
	takenMs := b.Time.UnixMilli()
	if takenMs == s.BackedUpUnixMs || takenMs < s.BackedUpUnixMs && s.Level < wire.Level3 {
		return ""
	}
	s.BackedUpUnixMs = takenMs
	if s.Level >= wire.Level3 {
		s.BackupNotedMs = max(s.ClockMs, 1)
	}
	return fmt.Sprintf("saved backup %s, taken at %s", b.Checksum, b.Time.UTC().Format(time.RFC3339))
}

// BackupAge is that of the last backup that was saved or, if there is none, how long the cluster has served.
// A wall clock can be wrong, and the ledger's stands still in an outage, so the greater of their two ages counts.
// It is 0 at level 0, which keeps no such record.
func (s *State) BackupAge(now time.Time) time.Duration {
	sinceNoted := time.Duration(s.ClockMs-min(s.BackupNotedMs, s.ClockMs)) * time.Millisecond
	sinceTaken := max(now.Sub(time.UnixMilli(s.BackedUpUnixMs)), 0)
	switch {
	case s.Level < wire.Level1:
		return 0
	case s.BackedUpUnixMs == 0:
		return sinceNoted
	case s.BackupNotedMs == 0:
		return sinceTaken
	}
	return max(sinceNoted, sinceTaken)
}
