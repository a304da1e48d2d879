package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/knownbug"
)

// A shard keeps the backup's version until its next upload, though readers have seen later ones.
func TestAShardsVersionDoesNotFallAtARestore(t *testing.T) {
	if knownbug.Expect(t, "REST-60", "the version has fallen") {
		return
	}
	lost := newCluster(t, wire.Level3)
	lost.send("site-0", 0, 1, 1, "")
	backup := lost.backup()
	lost.send("site-0", 0, 2, 1, "")
	seen := lost.x().NewestNumber(0)
	if now := lost.restore(backup, nil).open().x().NewestNumber(0); now < seen {
		t.Errorf("the version has fallen from %d to %d", seen, now)
	}
}
