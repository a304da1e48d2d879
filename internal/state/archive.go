package state

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/exchange"
)

// siteKeyBytes is the part of an archived row's key before its revision.
const siteKeyBytes = 17

// Search implements exchange.Archive for the rows that have been saved. It makes one pass, in key order.
func (s *Store) Search(ex, shard uint32, searches []exchange.Search) (err error) {
	unanswered := func(s exchange.Search) bool { return s.Found == nil }
	if !slices.ContainsFunc(searches, unanswered) {
		return nil
	}
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: key(nil, kindArchived, ex), UpperBound: key(nil, kindArchived, ex+1)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	var seek []byte
	for era := uint32(math.MaxUint32); slices.ContainsFunc(searches, unanswered); era-- {
		if !it.SeekGE(key(seek, kindArchived, ex, ^era)) {
			break
		}
		era = ^be.Uint32(it.Key()[5:]) // the next that has any row
		for i := range searches {
			if search := &searches[i]; search.Found == nil {
				seek = archivedKey(seek, ex, era, shard, search.Site, search.MaxRevision)
				if err := searchFrom(it, seek, ex, shard, search); err != nil {
					return err
				}
			}
		}
		if era == 0 {
			break
		}
	}
	return nil
}

func searchFrom(it *pebble.Iterator, seek []byte, ex, shard uint32, search *exchange.Search) error {
	for ok := it.SeekGE(seek); ok && bytes.HasPrefix(it.Key(), seek[:siteKeyBytes]); ok = it.Next() {
		r, err := parseRow(ex, shard, search.Site, it.Value())
		if err != nil {
			return err
		}
		if search.Wants(&r.Receipt) {
			r.Weights = slices.Clone(r.Weights)
			search.Found = new(r)
			break
		}
	}
	return it.Error() // the next seek would forget it, and a row that could not be read is not a forgotten one
}
