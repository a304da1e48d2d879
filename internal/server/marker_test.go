package server

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/disk/volume"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAMarkerThatASnapshotWouldCoverIsRefusedOrWarnedOf(t *testing.T) {
	data := volume.Volume{ID: 1, Disk: "sda"}
	for name, c := range map[string]struct {
		marker volume.Volume
		// place is empty if the marker must be refused.
		place string
		warns bool
	}{
		"memory":                 {volume.Volume{ID: 2, InMemory: true}, wire.MarkerInMemory, false},
		"another disk":           {volume.Volume{ID: 2, Disk: "sdb"}, wire.MarkerOnDevice, false},
		"another partition":      {volume.Volume{ID: 2, Disk: "sda"}, wire.MarkerOnDevice, true},
		"the data's file system": {data, "", false},
	} {
		var logged strings.Builder
		place, err := judgeMarker(new(config.Node), c.marker, data, slog.New(slog.NewTextHandler(&logged, nil)))
		if place != c.place || (err != nil) != (c.place == "") || (logged.Len() > 0) != c.warns {
			t.Errorf("%s: place %q, error %v, log %q", name, place, err, logged.String())
		}
	}
}
