package api

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
)

// A HeldList is a shard's list as a reader keeps it, to ask for only what has changed. The zero value holds nothing.
type HeldList struct {
	number int
	places map[int]heldEntry
}

type heldEntry struct {
	Entry
	sum [sha256.Size]byte
}

// Changes fetches the newest version with exact labels, and rebuilds its list from the held one, which it brings up to date.
func (c *Client) Changes(node int, exchange string, shard int, held *HeldList) (Version, error) {
	path := Path(exchange, "/shards/%d?list=true&labels=exact&since=%d", shard, held.number)
	response, err := c.Do(node, "GET", path, nil, "Accept", "application/vnd.logitx.version")
	if err != nil {
		return Version{}, err
	}
	data, err := readAll(response)
	if err != nil {
		return Version{}, err
	}
	v, err := decodeAgainst(data, held)
	if err != nil {
		*held = HeldList{}
	}
	return v, err
}

// apply follows "Only what has changed" in docs/api.md, and gives v its whole list.
func (h *HeldList) apply(r *reader, v *Version, classes int) error {
	base := r.number(8)
	digest := [sha256.Size]byte(r.take(sha256.Size))
	switch base {
	case 0:
		h.places = map[int]heldEntry{}
	case h.number:
	default:
		return fmt.Errorf("%w: changes since version %d, to a reader that holds %d", ErrGarbled, base, h.number)
	}
	for range r.number(4) {
		placeBytes := r.take(4)
		placeReader := reader(placeBytes)
		place := placeReader.number(4)
		if r.number(1) == 0 {
			delete(h.places, place)
			continue
		}
		before := *r
		entry := r.entry(classes)
		entryBytes := before[:len(before)-len(*r)]
		h.places[place] = heldEntry{entry, sha256.Sum256(slices.Concat(placeBytes, entryBytes))}
	}
	h.number = v.Number
	for _, place := range slices.Sorted(maps.Keys(h.places)) {
		entry := h.places[place]
		v.List = append(v.List, entry.Entry)
		for i := range digest {
			digest[i] ^= entry.sum[i]
		}
	}
	if digest != [sha256.Size]byte{} || len(v.List) != v.Count {
		return fmt.Errorf("%w: the changes from version %d to %d do not give the list's digest and length", ErrGarbled, base, v.Number)
	}
	v.Changed = base != 0
	return nil
}
