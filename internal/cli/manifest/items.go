package manifest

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
		for _, l := range part {
			if !l.further {
				items = append(items, l.path)
			}
		}
	}
	return items, nil
}
