package status

import (
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestStatusNamesANodeWithNoRoomForASnapshot(t *testing.T) {
	notes := snapshotNotes([]wire.NodeStatus{
		{Name: "roomy", FreeBytes: 13e9, StateBytes: 12e9},
		{Name: "cramped", FreeBytes: 5e9, StateBytes: 12e9},
		{Name: "unreachable"},
	})
	if len(notes) != 1 || !strings.HasPrefix(notes[0], "cramped has 5000 MB free, and would need 12000 MB") {
		t.Errorf("the notes are %q", notes)
	}
}
