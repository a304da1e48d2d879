package node

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAnOverrideDoesNotDateItsStateByAnActFromTheFuture(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	log := []wire.AuditEntry{{Time: now.Add(-2 * time.Hour)}, {Time: now.Add(-time.Hour)}, {Time: now.Add(time.Hour)}}
	if got := lastDateBefore(now, log); !got.Equal(log[1].Time) {
		t.Errorf("the state is dated %s from now", got.Sub(now))
	}
}

func TestAnOverridesOwnListHasTheDateOfItsState(t *testing.T) {
	next := exchange.Genesis{BackupTime: time.Unix(1_800_000_000, 0)}
	own := &wire.Revocations{Time: next.BackupTime.Add(time.Hour)}
	next.Apply(own)
	dateOwnList(&next, own)
	var applied wire.Revocations
	if err := json.Unmarshal(next.Revocations, &applied); err != nil || !applied.Time.Equal(next.BackupTime) {
		t.Errorf("the list is dated %s after the state (%v)", applied.Time.Sub(next.BackupTime), err)
	}
}
