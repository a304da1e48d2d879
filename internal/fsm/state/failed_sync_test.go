package state

import (
	"log/slog"
	"testing"

	"github.com/lanternway/logitx/test/memdisk"
)

// A node trims its log up to the state that it finds at a start. That is safe only because Pebble then writes a new manifest.
func TestTheStateThatIsFoundAfterAFailedSyncSurvivesAReboot(t *testing.T) {
	fs := memdisk.NewPageCache()
	start := func() *Store { return must(Open(fs, "data/state", slog.New(slog.DiscardHandler))) }
	s := start()
	saveAt(s, 5)
	check(s.Flush())
	saveAt(s, 6)
	fs.FailSyncs("MANIFEST", nil)
	check(s.Flush())
	check(s.Close())
	fs.FailSyncs("", nil)

	s = start()
	wantAt(t, s, 6)
	check(s.Close())
	check(fs.Reboot())
	wantAt(t, open(t, fs), 6)
}
