package payload

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/wire"
)

// isRefusedUpToRelease04 is the test of names that those releases make before they touch a store.
func isRefusedUpToRelease04(name string) bool {
	m := regexp.MustCompile(`^[0-9a-f]{16}\.[a-z]+([0-9]+)$`).FindStringSubmatch(name)
	return m != nil && m[1] != "2"
}

func TestAReleaseThatDoesNotKnowAStoresLevelRefusesItUntouched(t *testing.T) {
	disk, items := vfs.NewCrashableMem(), newItems(3, 100)
	list := func() []string {
		names, err := disk.List(testDir)
		must(t, err)
		slices.Sort(names)
		return names
	}
	for _, level := range []wire.Level{wire.Level3, wire.Level4, wire.NewestLevel + 1} {
		s := openStill(t, disk)
		must(t, s.Put(items, 1))
		s.NoteLevel(level)
		s.reclaim()
		disk = crash(disk, 0, 0)
		if refused := slices.ContainsFunc(list(), isRefusedUpToRelease04); refused != (level > wire.Level3) {
			t.Errorf("at level %d, whether release 0.4 refuses the store is %t", level, refused)
		}
	}
	before := list()
	_, err := open(disk, testDir, testOptions())
	for _, err := range []error{err, CheckFormat(disk, testDir)} {
		if err == nil || !strings.Contains(err.Error(), "install a later release") {
			t.Errorf("a store of a later level gave %v", err)
		}
	}
	if !slices.Equal(before, list()) {
		t.Errorf("it had %v, and has %v", before, list())
	}
}
