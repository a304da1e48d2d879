package exchange

import (
	"math"

	"github.com/lanternway/logitx/internal/wire"
)

// everyVersion is the UntrimmedBelow of a backup from before level 0, until a history goes on from it.
const everyVersion = math.MaxUint64

// KeepVersionsUntrimmed is for the state of a release from before level 0, which never trimmed the clinics.
// Its versions keep their labels, and the later ones follow the present rule.
func (m *Meta) KeepVersionsUntrimmed() { m.UntrimmedBelow = everyVersion }

// FoundOnBackup is Found for a state that has been read from a backup. The cluster has the level that the backup had.
// One from before level 0 goes on at level 1, since no release of level 0 could read it.
func (s *State) FoundOnBackup(g Genesis) {
	if s.UntrimmedBelow == everyVersion {
		s.testMeta()
		s.UntrimmedBelow = uint64(g.History) << versionBits
		s.sealMeta()
		g.Level = wire.Level1
	}
	s.Found(g)
}

// UntrimmedBelow is the number below which the exchange's versions are not trimmed.
func (e *Exchange) UntrimmedBelow() uint64 { return e.state.UntrimmedBelow }
