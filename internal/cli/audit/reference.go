// Package audit draws the items that an operator has labelled in secret, and reads their labels back.
package audit

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strconv"

	"github.com/lanternway/logitx/internal/cli/manifest"
	"github.com/lanternway/logitx/internal/wire"
)

// Reference is an exchange's reference set and its validation set.
type Reference struct {
	wire.Exchange
	// Folder has the manifest. It is empty if the items are known only by their numbers, and the lists of files are then nil.
	Folder string
	// Files has the path of each reference item, and ValidationFiles that of each validation item if the manifest lists those.
	Files, ValidationFiles []string
	// ReplacedFiles are in another validation set of the manifest, and in neither of those lists.
	ReplacedFiles []string
	// DrawnShards, unless it is nil, has the only shards on which Draw picks items, in rising order.
	DrawnShards []uint32
}

// NewReference takes the names of the items from the manifest in a folder, unless that is empty.
func NewReference(x wire.Exchange, folder string) (Reference, error) {
	r := Reference{Exchange: x, Folder: folder}
	if folder == "" {
		return r, nil
	}
	m, err := manifest.Describe(folder)
	switch {
	case err != nil:
		return r, err
	case m.Shards != int(x.Shards) || m.ItemsPerShard != int(x.ItemsPerShard):
		return r, fmt.Errorf("the manifest has %d shards of %d items, and exchange %s has %d of %d", m.Shards, m.ItemsPerShard, x.Name, x.Shards, x.ItemsPerShard)
	case x.Manifest != wire.Digest{} && x.WholeManifest() != m.Digest:
		return r, fmt.Errorf("exchange %s is pinned to another manifest than that in %s", x.Name, folder)
	}
	if r.Files, err = manifest.Items(folder); err != nil {
		return r, err
	}
	if r.ValidationFiles, err = r.readValidationFiles(); err != nil {
		return r, err
	}
	r.ReplacedFiles, err = r.readReplacedFiles()
	return r, err
}

func (r Reference) readValidationFiles() ([]string, error) {
	files, digest, err := manifest.ValidationItems(r.Folder, r.ValidationSet)
	isPinned := r.ValidationManifest != wire.Digest{}
	switch {
	case r.ValidationItems == 0, errors.Is(err, fs.ErrNotExist) && !isPinned:
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("reading the list of the validation set %s: %w", r.ValidationSet, err)
	case len(files) != int(r.ValidationItems), isPinned && digest != r.ValidationManifest:
		return nil, fmt.Errorf("the validation set %s of exchange %s has other items than %s lists for it", r.ValidationSet, r.Name, r.Folder)
	}
	return files, nil
}

func (r Reference) readReplacedFiles() ([]string, error) {
	sets, err := manifest.ValidationSets(r.Folder)
	if err != nil {
		return nil, err
	}
	replaced := map[string]bool{}
	for _, set := range slices.DeleteFunc(sets, func(set string) bool { return set == r.ValidationSet }) {
		files, _, err := manifest.ValidationItems(r.Folder, set)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			replaced[file] = true
		}
	}
	for _, file := range slices.Concat(r.Files, r.ValidationFiles) {
		delete(replaced, file)
	}
	return slices.Sorted(maps.Keys(replaced)), nil
}

// A Row is what one row of a table is about. The reference items come first, then the validation items, and then those of
// replaced validation sets. No table has these numbers, since appending shards changes them.
type Row uint64

func (r Reference) firstCheckRow() Row { return Row(r.Shards) * Row(r.ItemsPerShard) }

func (r Reference) firstReplacedRow() Row { return r.firstCheckRow() + Row(r.ValidationItems) }

// name is an item's path if it has one, and otherwise its number.
func (r Reference) name(row Row) string {
	switch first := r.firstCheckRow(); {
	case row < first && r.Files != nil:
		return r.Files[row]
	case row < first:
		return strconv.FormatUint(uint64(row), 10)
	case r.ValidationFiles != nil:
		return r.ValidationFiles[row-first]
	default:
		return fmt.Sprintf("validation %s %d", r.ValidationSet, row-first)
	}
}

var (
	numberedCheckRow = regexp.MustCompile(`^(?i:validation) +(\S+) +(\d+)$`)
	neutralNames     = regexp.MustCompile(`^case-[0-9a-f]{16}`)
)

// neutralName tells nothing of an item to one who lacks the manifest. It follows from the path, so a draw leaves no key to be lost.
func neutralName(file string) string {
	sum := sha256.Sum256([]byte(file))
	return fmt.Sprintf("case-%x", sum[:8])
}
