package node

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

func TestAnOverrideDoesNotDateItsStateByAnActFromTheFuture(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	log := []wire.AuditEntry{{Time: now.Add(-2 * time.Hour)}, {Time: now.Add(-time.Hour)}, {Time: now.Add(time.Hour)}}
	if got := lastDateBefore(now, log); !got.Equal(log[1].Time) {
		t.Errorf("the state is dated %s from now", got.Sub(now))
	}
}
