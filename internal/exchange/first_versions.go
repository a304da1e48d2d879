package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Readers may have seen versions that a restore, an override or a fork has undone. So from level 3, an incarnation begins
// with a version of every shard, which repeats the one before it. Its number is the versionFloor, which nothing else takes.
// No slot changes, and no row is saved but the exchange's progress. See journal/bugs/REST-60-version-falls-at-a-restore.md.

// A shard that has had no upload may have had one that was undone. Its first version has an empty list, this generation
// and rule, and the classes that the exchange was created with.
const (
	generationBeforeUploads = 1
	ruleBeforeUploads       = wire.RuleUnaudited
)

// publishFirstVersions passes over the exchanges that have theirs. A shard that is past its first version keeps its newest.
func (s *State) publishFirstVersions() {
	// The override that has kept a command in doubt comes next, and publishes its own.
	if s.Level < wire.Level3 || s.IncarnationIsProvisional || s.keptBy != 0 {
		return
	}
	number := s.versionFloor()
	for _, e := range s.Existing() {
		e.testSettings()
		if number > max(e.lastFirstVersion(), e.VersionFloor) {
			e.FirstVersions = new(append(slices.Clip(e.firstVersions()), number))
			e.saveProgress()
			e.raiseToFirstVersion(e.shards)
		}
	}
}

// raiseToFirstVersion keeps each shard's generation, so one that has outlived the staleness bound keeps its list too.
func (e *Exchange) raiseToFirstVersion(shards []shard) {
	number := e.lastFirstVersion()
	if number == 0 {
		return
	}
	for i := range shards {
		sh := &shards[i]
		e.testVersion(sh)
		if sh.version == 0 {
			sh.rule, sh.classes = ruleBeforeUploads, uint16(e.firstClassCount())
		}
		sh.setVersion(max(sh.version, number), max(sh.generation, generationBeforeUploads))
	}
}

func (e *Exchange) firstVersions() []uint64 {
	if e.FirstVersions == nil {
		return nil
	}
	return *e.FirstVersions
}

// lastFirstVersion is 0 if there is none.
func (e *Exchange) lastFirstVersion() uint64 {
	numbers := e.firstVersions()
	if len(numbers) == 0 {
		return 0
	}
	return numbers[len(numbers)-1]
}

func (c *Config) firstClassCount() int {
	if len(c.ClassCounts) > 0 {
		return int(c.ClassCounts[0])
	}
	return len(c.Classes)
}

func (e *Exchange) hasHadUpload(shard uint32) bool {
	sh := &e.shards[shard]
	return len(sh.seats) > 0 || e.freedOf(sh).End != 0
}
