package exchange

import (
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// SetLevel finalizes an upgrade: from this entry on, every node follows the rules of Level. The level never falls.
type SetLevel struct {
	Level wire.Level
	// Epoch is that of the membership whose members have all said that they know Level. Whoever applies the command checks it first.
	// After UntilMs on the ledger's clock their word is too old. Either sets no condition if it is 0.
	Epoch, UntilMs uint64
	// By and Time are for the audit log.
	By   string
	Time time.Time

	void bool
}

// Voided gives what is applied in place of a command that was made for another membership.
func (c Command) Voided() Command {
	if c.SetLevel == nil {
		return Command{}
	}
	return Command{SetLevel: &SetLevel{Level: c.SetLevel.Level, void: true}}
}

// checkLevel refuses a command after which this release would follow the wrong rules.
func (c Command) checkLevel() error {
	switch {
	case c.SetLevel != nil:
		return c.SetLevel.Level.Check()
	case c.Genesis != nil:
		return c.Genesis.Level.Check()
	}
	return nil
}

// LoggedLevel is the least that a release must know to read the log. It stops even at a SetLevel that is void.
func (m *Meta) LoggedLevel() wire.Level { return max(m.Level, m.VoidLevel) }

func (s *State) setLevel(c *SetLevel) {
	if c.Level <= s.Level {
		return
	}
	if c.void || c.UntilMs != 0 && s.ClockMs > c.UntilMs {
		s.VoidLevel = max(s.VoidLevel, c.Level)
		return
	}
	s.raiseLevel(c.Level, c.Time)
	s.log(&AdminOp{Time: c.Time, By: Principal{Name: c.By}}, fmt.Sprintf("finalized the upgrade to level %d", c.Level))
}

// raiseLevel is the one place at which a state of a lower level is converted.
func (s *State) raiseLevel(to wire.Level, now time.Time) {
	if s.Level < wire.Level1 && to >= wire.Level1 {
		for _, e := range s.Exchanges {
			e.drawKey()
		}
	}
	reachesLevel2 := s.Level < wire.Level2 && to >= wire.Level2
	reachesLevel4 := s.Level < wire.Level4 && to >= wire.Level4
	s.Level = max(s.Level, to)
	if reachesLevel2 {
		s.gatherEndedTokens(now)
	}
	for _, e := range s.Exchanges {
		if reachesLevel2 {
			e.countAppendedClasses()
			e.findWithdrawnUploads()
		}
		e.setReferenceLoss() // so that no site keeps the quality weights of the lower level
		if reachesLevel4 && !e.Deleted {
			e.testSettings()
			e.reviewProtection()
		}
	}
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
