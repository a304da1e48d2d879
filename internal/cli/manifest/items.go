package manifest

import "github.com/lanternway/logitx/internal/wire"

// Items gives the path of every item of the reference set under root, in the order of the shards and their rows.
func Items(root string) (items []string, err error) {
	top, err := hashIndex(root)
	if err != nil {
		return nil, err
	}
	index, err := read(root, top)
	if err != nil {
		return nil, err
	}
	for _, listing := range index {
		part, err := read(root, listing)
		if err != nil {
			return nil, err
		}
		items = appendItems(items, part)
	}
	return items, nil
}

// ValidationItems gives the paths of a validation set's items, in the order in which sites predict them, and the digest of that list.
func ValidationItems(root, set string) ([]string, wire.Digest, error) {
	file, err := hash(root, validationName(set))
	if err != nil {
		return nil, wire.Digest{}, err
	}
	part, err := read(root, file)
	return appendItems(nil, part), file.digest, err
}

func appendItems(items []string, part []line) []string {
	for _, l := range part {
		if !l.further {
			items = append(items, l.path)
		}
	}
	return items
}
