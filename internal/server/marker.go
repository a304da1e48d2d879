package server

import (
	"fmt"
	"log/slog"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/volume"
	"github.com/lanternway/logitx/internal/wire"
)

// locateMarker says whether the node's rollback marker is in memory or on a device. It refuses a place
// from which the marker would be restored together with the data.
func locateMarker(cfg *config.Node, env Env) (string, error) {
	if env.MarkerPlace != "" {
		return env.MarkerPlace, nil
	}
	marker, err := volume.Of(cfg.WitnessDir)
	if err != nil {
		return "", err
	}
	data, err := volume.Of(cfg.DataDir)
	if err != nil {
		return "", err
	}
	return judgeMarker(cfg, marker, data, env.Log)
}

func judgeMarker(cfg *config.Node, marker, data volume.Volume, log *slog.Logger) (string, error) {
	if marker.InMemory {
		return wire.MarkerInMemory, nil
	}
	if marker.ID == data.ID {
		return "", fmt.Errorf("the rollback marker's directory %s is on the same file system as the data in %s, "+
			"so a snapshot would restore both, and the node would take old data for current\n"+
			"Next: mount a second device there, or delete witness_dir from the node's file to keep the marker in memory",
			cfg.WitnessDir, cfg.DataDir)
	}
	if marker.Disk != "" && marker.Disk == data.Disk {
		log.Warn("the rollback marker and the data are on the same disk; restoring an image of that disk can lose receipts",
			"disk", marker.Disk, "marker", cfg.WitnessDir, "data", cfg.DataDir)
	}
	return wire.MarkerOnDevice, nil
}
