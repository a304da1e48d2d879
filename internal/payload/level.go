package payload

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/lanternway/logitx/internal/wire"
)

// A new level may allow stored forms that an earlier release would take for damage, and the store may be all that is left of
// a node's data. So the store has the cluster's level too, in the name of an empty file: 0000000000000000.level4.
// Releases up to 0.4 read that as a file of another format, and refuse the store before they touch it.
// For that reason there is none up to level 3, at which release 0.4 must still open it.
const (
	levelKind       = "level"
	firstNotedLevel = wire.Level4
)

func nameOfLevel(level uint64) string { return fmt.Sprintf("%016x.%s%d", 0, levelKind, level) }

// checkLevel is given the number in such a name.
func checkLevel(number string) error {
	level, err := strconv.ParseUint(number, 10, 32)
	if err != nil {
		return err
	}
	return wire.Level(level).Check()
}

// NoteLevel tells the store that the cluster has reached a level. It does no I/O.
func (s *Store) NoteLevel(level wire.Level) { raise(&s.level, uint64(level)) }

// writeLevel is a part of reclaim, and so is tried again if it fails.
func (s *Store) writeLevel() {
	level := s.level.Load()
	if level < uint64(firstNotedLevel) || level == s.writtenLevel {
		return
	}
	f, err := s.fs.Create(s.fs.PathJoin(s.dir, nameOfLevel(level)), writeCategory)
	if err == nil && errors.Join(f.Close(), s.syncDir(s.dir)) == nil {
		s.writtenLevel = level
	}
}
