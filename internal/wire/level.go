package wire

import (
	"fmt"
	"runtime/debug"
	"sync"
)

// Level numbers the rules that a cluster follows. Every release carries out all the levels from 0 to NewestLevel,
// so that a log gives the same state whichever release replays it.
type Level uint32

// The levels; CHANGELOG.md says what each has changed.
const (
	Level0 Level = iota
	Level1
	Level2
	Level3
	Level4

	// NewestLevel is the highest that this release knows, and the one at which new clusters start.
	NewestLevel = Level4
)

// Check refuses the level of something that a later release has written.
func (l Level) Check() error {
	if l > NewestLevel {
		return fmt.Errorf("it needs level %d, and release %s knows the levels up to %d: install a later release", l, Release(), NewestLevel)
	}
	return nil
}

// ReleaseNumber is shared with the Python package.
const ReleaseNumber = "0.5.0"

// Release names this build: its number, and its commit if Go has stamped one on it.
var Release = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.8s", ReleaseNumber, setting.Value)
			}
		}
	}
	return ReleaseNumber
})

// Build is what a node runs. A release from before levels says none of this, and knows only level 0.
type Build struct {
	Release     string `json:"release,omitempty"`
	NewestLevel Level  `json:"newest_level"`
}

// ThisBuild describes the running program.
func ThisBuild() Build { return Build{Release: Release(), NewestLevel: NewestLevel} }

// Upgrade says how far an upgrade has come.
type Upgrade struct {
	// Level is the cluster's.
	Level Level `json:"level"`
	// NewestLevel is the highest that this release, or that of any node, knows.
	NewestLevel Level `json:"newest_level"`
	// CanFinalize is true if NewestLevel is above Level, and every member has just said that it knows it.
	CanFinalize bool `json:"can_finalize"`
	// CanGoBack is true while a release that does not know NewestLevel can still run a node.
	CanGoBack bool `json:"can_go_back"`
	// OutdatedClients names, below level 3, the sites and readers whose last call came from release 0.1 or 0.2.
	OutdatedClients []string `json:"outdated_clients,omitempty"`
	// Summary says all this in words.
	Summary []string      `json:"summary"`
	Nodes   []NodeUpgrade `json:"nodes"`
}

// NodeUpgrade is one member's part in an upgrade. Of a member that is unreachable, only the name is known.
type NodeUpgrade struct {
	Name  string `json:"name"`
	State string `json:"state"`
	Build
	// Level is the cluster's, as far as the node has applied the ledger.
	Level Level `json:"level"`
}

// Finalization asks the cluster to rise to a level. Repeating it is harmless.
type Finalization struct {
	Level Level `json:"level"`
}
