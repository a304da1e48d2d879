package manifest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"github.com/lanternway/logitx/internal/wire"
)

// copiesAllowedOneIn leaves room for the few duplicates that real collections have.
const copiesAllowedOneIn = 20

// refuseShardItems refuses a validation set whose items are also in shards. The consensus on those is published and trained on,
// so a site could send it back in place of a model's predictions, and every learner would be scored on its own training items.
func refuseShardItems(root string, part []line) error {
	top, err := hash(root, indexName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	index, err := read(root, top)
	if err != nil {
		return err
	}
	return refuseOverlap(root, index, 0, part, "choose items that are in no shard")
}

// refuseValidationItems is refuseShardItems for the shards from firstNew on, which are built after the validation sets.
func refuseValidationItems(root string, index []line, firstNew int) error {
	sets, err := ValidationSets(root)
	if err != nil {
		return err
	}
	for _, set := range sets {
		listing, err := hash(root, validationName(set))
		if err != nil {
			return err
		}
		part, err := read(root, listing)
		if err != nil {
			return err
		}
		if err := refuseOverlap(root, index, firstNew, part, "leave the items of the validation set "+set+" out of the new shards"); err != nil {
			return err
		}
	}
	return nil
}

// refuseOverlap counts the copies in all shards, and refuses only if the shards from firstNew on add to them.
func refuseOverlap(root string, index []line, firstNew int, part []line, next string) error {
	paths, contents := map[string]bool{}, map[wire.Digest]string{}
	for _, item := range wholeItems(part) {
		paths[item.path], contents[item.digest] = true, item.path
	}
	why := "sites train on the labels of the shards, so scores on those items would be too good\nNext: " + next
	copies, example := 0, ""
	for shard, listing := range index {
		files, err := read(root, listing)
		if err != nil {
			return err
		}
		for _, item := range wholeItems(files) {
			if paths[item.path] && shard >= firstNew {
				return fmt.Errorf("the validation item %q is also in shard %d; %s", item.path, shard, why)
			}
			if copied, found := contents[item.digest]; found {
				delete(contents, item.digest)
				copies++
				if shard >= firstNew {
					example = fmt.Sprintf("%q of %q", copied, item.path)
				}
			}
		}
	}
	if example != "" && copies > max(len(paths)/copiesAllowedOneIn, 1) {
		return fmt.Errorf("%d of the %d validation items are copies of items in shards, such as %s; %s", copies, len(paths), example, why)
	}
	return nil
}

// wholeItems gives a line for each item of a part, whose digest covers the item's further files too.
// It leaves out the header of a record that has signal files, since a header holds the record's name.
func wholeItems(part []line) (items []line) {
	onlyHeaders := false
	for _, l := range part {
		isHeader := strings.EqualFold(path.Ext(l.path), ".hea")
		switch last := len(items) - 1; {
		case !l.further || last < 0:
			items, onlyHeaders = append(items, l), isHeader
		case isHeader:
		case onlyHeaders:
			items[last].digest, onlyHeaders = l.digest, false
		default:
			items[last].digest = sha256.Sum256(append(items[last].digest[:], l.digest[:]...))
		}
	}
	return items
}
