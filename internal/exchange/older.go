package exchange

import (
	"math"

	"github.com/lanternway/logitx/internal/wire"
)

// everyVersion is the UntrimmedBelow of a backup from before level 0, until an incarnation goes on from it.
const everyVersion = math.MaxUint64

// KeepVersionsUntrimmed is for the state of a release from before level 0, which never trimmed the clinics.
// Its versions keep their labels, and the later ones follow the present rule.
func (m *Meta) KeepVersionsUntrimmed() { m.UntrimmedBelow = everyVersion }

// FoundOnBackup is Found for a state that has been read from a backup. The cluster has the backup's level, or g's if that is higher.
// One from before level 0 goes on at level 1 at least, since no release of level 0 could read it.
func (s *State) FoundOnBackup(g Genesis) {
	if s.UntrimmedBelow == everyVersion {
		s.testMeta()
		s.UntrimmedBelow = uint64(g.Incarnation) << versionBits
		s.updateMetaChecksum()
		g.Level = max(g.Level, wire.Level1)
	}
	s.Found(g)
}

// ruleOf gives a version's rule from that of its last receipt. A row from before level 0 looks like one of level 0.
func ruleOf(number uint64, ofReceipt wire.Rule, untrimmedBelow uint64) wire.Rule {
	if number < untrimmedBelow {
		return wire.RuleBeforeLevels
	}
	return ofReceipt
}
