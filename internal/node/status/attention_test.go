package status

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAnOverdueBackupNeedsAttention(t *testing.T) {
	taken := time.Unix(1_800_000_000, 0)
	s := exchange.Load(&exchange.Changes{Meta: exchange.Meta{Level: wire.Level1, BackedUpUnixMs: taken.UnixMilli()}})
	for age, want := range map[time.Duration]int{25 * time.Hour: 0, 37 * time.Hour: 1} {
		if notes := AttentionNotes(s, nil, taken.Add(age)); len(notes) != want {
			t.Errorf("after %s: %q", age, notes)
		}
	}
}

func TestANodeWhoseClockIsBehindSaysThatTheBackupIsOld(t *testing.T) {
	taken := time.Unix(1_800_000_000, 0)
	for age, want := range map[time.Duration]int{25 * time.Hour: 0, 37 * time.Hour: 1} {
		meta := exchange.Meta{Level: wire.Level3, BackedUpUnixMs: taken.UnixMilli(), BackupNotedMs: 1, ClockMs: uint64(age.Milliseconds())}
		if notes := AttentionNotes(exchange.Load(&exchange.Changes{Meta: meta}), nil, taken); len(notes) != want {
			t.Errorf("after %s: %q", age, notes)
		}
	}
}
