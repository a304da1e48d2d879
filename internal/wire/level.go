package wire

// Level numbers the rules that a cluster follows. Every release carries out all the levels from 0 to NewestLevel,
// so that a log gives the same state whichever release replays it.
type Level uint32

// The levels; CHANGELOG.md says what each has changed.
const (
	Level0 Level = iota
	Level1

	// NewestLevel is the highest that this release knows, and the one at which new clusters start.
	NewestLevel = Level1
)
