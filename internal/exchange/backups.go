package exchange

import (
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// noteBackup ignores a backup that is no newer than the last, and so also a repeat.
func (s *State) noteBackup(b *wire.SavedBackup) string {
	if b.Time.UnixMilli() <= s.BackedUpUnixMs {
		return ""
	}
	s.BackedUpUnixMs = b.Time.UnixMilli()
	return fmt.Sprintf("saved backup %s, taken at %s", b.Checksum, b.Time.UTC().Format(time.RFC3339))
}

// BackupAge is that of the last backup that was saved or, if there is none, how long the cluster has served.
// It is 0 at level 0, which keeps no such record.
func (s *State) BackupAge(now time.Time) time.Duration {
	switch {
	case s.Level < wire.Level1:
		return 0
	case s.BackedUpUnixMs == 0:
		return time.Duration(s.ClockMs) * time.Millisecond
	}
	return max(now.Sub(time.UnixMilli(s.BackedUpUnixMs)), 0)
}
