package logbackup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// confirmedFile, beside the chains, says how far a replay must come. A log cannot show by itself that its end is missing.
// The file is written before the folder's first sumFile, and again before each confirmation. Release 0.4 wrote none.
const confirmedFile = "confirmed.json"

// confirmed is the latest state that the cluster may have been told of, and the number of the chain that led to it.
type confirmed struct {
	wire.AuditPoint
	Chain int `json:"chain"`
}

func (f *follower) ensureConfirmedFile() error {
	if err := config.CreateJSON(filepath.Join(f.Dir, confirmedFile), confirmed{}); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// noteConfirmed also mends a file that has been damaged or deleted.
func (f *follower) noteConfirmed() error {
	path := filepath.Join(f.Dir, confirmedFile)
	var noted confirmed
	if readJSON(path, &noted) == nil && noted.AuditPoint == f.saved.AuditPoint {
		return nil
	}
	return config.WriteJSON(path, confirmed{f.saved.AuditPoint, f.trail.chain.number})
}

// A goal is what a folder says of how far its log went.
type goal struct {
	confirmed
	path string
	// unknown is why confirmed could not be read, or nil.
	unknown error
}

func readGoal(dir string) goal {
	g := goal{path: filepath.Join(dir, confirmedFile)}
	g.unknown = readJSON(g.path, &g.confirmed)
	return g
}

// check fails if acts may have been confirmed beyond the point that a replay of some chains has reached.
func (g goal) check(reached wire.AuditPoint, chains []*chain) error {
	switch {
	case g.unknown == nil:
		if reached.Incarnation < g.Incarnation || reached.Incarnation == g.Incarnation && reached.AuditEntries < g.AuditEntries {
			return fmt.Errorf("it ends at line %d of the audit log in history %d, but %s says that acts were confirmed up to line %d in history %d, by chain %d",
				reached.AuditEntries, reached.Incarnation, g.path, g.AuditEntries, g.Incarnation, g.Chain)
		}
	case !errors.Is(g.unknown, fs.ErrNotExist), slices.ContainsFunc(chains, (*chain).hasSum):
		return fmt.Errorf("nothing shows where it should end, since %s cannot be read: %w", g.path, g.unknown)
	}
	// Where the file does not speak for a chain, this is the only sign: a follower goes on saving the log after a full backup.
	for _, c := range chains {
		isCovered := g.unknown == nil && c.hasSum()
		if paths, _ := c.segments(); !isCovered && len(paths) == 0 && (c.hasFull() || c.damage != nil) {
			return fmt.Errorf("%s has none of its *.log files", c.dir)
		}
	}
	return nil
}

func (c *chain) hasSum() bool {
	_, err := os.Stat(filepath.Join(c.dir, sumFile))
	return err == nil
}
