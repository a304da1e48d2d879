package exchange

import (
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// SetLevel finalizes an upgrade: from this entry on, every node follows the rules of Level. The level never falls.
type SetLevel struct {
	Level wire.Level
	// By and Time are for the audit log.
	By   string
	Time time.Time
}

func (s *State) setLevel(c *SetLevel) {
	if c.Level <= s.Level {
		return
	}
	s.raiseLevel(c.Level)
	s.log(&Act{Time: c.Time, By: Principal{Name: c.By}}, fmt.Sprintf("finalized the upgrade to level %d", c.Level))
}

// raiseLevel is the one place at which a state of a lower level is converted.
func (s *State) raiseLevel(to wire.Level) {
	s.Level = max(s.Level, to)
}

// Require refuses what the cluster's level does not allow yet. A node must ask this before it proposes a command that
// an earlier release cannot read, because that release stops at such a command.
func (s *State) Require(level wire.Level, what string) *wire.Refusal {
	if s.Level >= level {
		return nil
	}
	return wire.Refuse(wire.NeedsUpgrade, "%s needs level %d, and the cluster is at level %d", what, level, s.Level).
		With("level", uint64(s.Level)).With("needed_level", uint64(level))
}
