// Package logbackup keeps a copy of a cluster's log in a folder, and replays that into an ordinary backup.
// docs/design/log-backup.md has the format and the rules.
package logbackup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/base/strictjson"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/disk/dirs"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	chainFormat = 1
	chainFile   = "chain.json"
	// fullFile, with ".age" if it is encrypted, is the chain's full backup. It is nextFile until the follower has accepted it.
	fullFile = "full.backup"
	nextFile = "next.backup"
	// sumFile has the backup.Stored of the full backup, and is written before that appears. Release 0.4 wrote none.
	sumFile = "full.json"
	// A chain has asideSuffix while it is being made or deleted, so that a kill leaves no half of one.
	asideSuffix = ".aside"
)

var chainName = regexp.MustCompile(`^chain-(\d{9})$`)

// A chain is a folder with the log from some position on, and a full backup that was taken at or after that position.
// Chains are ordered by their numbers, and never by a clock.
type chain struct {
	chainHead
	dir    string
	number int
	// damage is why its head cannot be read, or nil.
	damage error
}

// chainHead is the content of chainFile, which never changes.
type chainHead struct {
	Format      int              `json:"format"`
	Authority   wire.Digest      `json:"authority"`
	Incarnation uint32           `json:"history"`
	After       wire.LogPosition `json:"after"`
	// Continues says that the log of the chain before ends at After.
	Continues bool `json:"continues"`
	// ClockMs is the ledger's clock when it began.
	ClockMs uint64 `json:"clock_ms"`
	// Keys are the public ones to which its files are encrypted.
	Keys []string `json:"keys,omitempty"`
}

// listChains gives the oldest first.
func listChains(dir string) (chains []*chain, _ error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if number, isChain := chainNumber(entry.Name()); isChain {
			chains = append(chains, openChain(filepath.Join(dir, entry.Name()), number))
		}
	}
	return chains, err
}

func chainNumber(name string) (number int, isChain bool) {
	match := chainName.FindStringSubmatch(name)
	if match == nil {
		return 0, false
	}
	number, _ = strconv.Atoi(match[1]) // nine digits
	return number, true
}

func openChain(dir string, number int) *chain {
	c := &chain{dir: dir, number: number}
	err := readJSON(filepath.Join(dir, chainFile), &c.chainHead)
	if err == nil && c.Format != chainFormat {
		err = fmt.Errorf("it has format %d, and this release reads format %d", c.Format, chainFormat)
	}
	if err != nil {
		c.chainHead, c.damage = chainHead{}, fmt.Errorf("%s cannot be read: %w", filepath.Join(dir, chainFile), err)
	}
	return c
}

func readJSON(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return strictjson.Unmarshal(text, v)
}

func makeChain(parent string, number int, head chainHead) (*chain, error) {
	head.Format = chainFormat
	c := &chain{chainHead: head, number: number, dir: filepath.Join(parent, fmt.Sprintf("chain-%09d", number))}
	aside := c.dir + asideSuffix
	if err := os.Mkdir(aside, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := config.WriteJSON(filepath.Join(aside, chainFile), head); err != nil {
		return nil, err
	}
	return c, renameDurably(aside, c.dir)
}

func renameDurably(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return dirs.Sync(vfs.Default, filepath.Dir(to))
}

// full gives the path of the chain's full backup, and whether that is there. It is there only if it was whole.
func (c *chain) full() (path string, exists bool) {
	path = filepath.Join(c.dir, fullFile)
	if _, err := os.Stat(path); err == nil {
		return path, true
	}
	_, err := os.Stat(path + ".age")
	return path + ".age", err == nil
}

func (c *chain) hasFull() bool {
	_, exists := c.full()
	return exists
}

// prune deletes the chains before the newest keep that have full backups. Segments hold labels, so they go with their backup.
func prune(dir string, keep int) error {
	chains, err := listChains(dir)
	for i := len(chains) - 1; i >= 0; i-- {
		if keep <= 0 {
			err = errors.Join(err, renameDurably(chains[i].dir, chains[i].dir+asideSuffix))
		} else if chains[i].hasFull() {
			keep--
		}
	}
	return errors.Join(err, removeLeftovers(dir))
}

// removeLeftovers frees the room of deleted chains, and of what a kill has left. No full backup may be under way.
func removeLeftovers(dir string) (err error) {
	for _, pattern := range []string{"chain-*" + asideSuffix, "chain-*/" + nextFile + "*"} {
		names, _ := fs.Glob(os.DirFS(dir), pattern) // the pattern is well formed
		for _, name := range names {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
		}
	}
	return err
}
