package state

import (
	"bytes"
	"cmp"
	"errors"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/exchange"
)

// The archive is filed in volumes, in the order in which rows left their slots, and by shard only within each.
// New rows then never fall between those of a full volume, so no compaction writes that again.
// Tests lower volumeRows.
var volumeRows uint64 = 1 << 20

const (
	// mostPassed is how many of a site's rows a search reads one by one. A site can have millions on one shard.
	mostPassed = 8

	volumeKeyBytes = 13
	siteKeyBytes   = volumeKeyBytes + 8
)

func volumeKey(dst []byte, ex, bucket, volume uint32) []byte {
	return key(dst, kindArchived, ex, ^bucket, ^volume)
}

// afterVolume extends a volume's key past every shard.
func afterVolume(k []byte) []byte { return append(k, 0xff) }

// appendPlace adds to a volume's key. A revision has only the bytes that it needs, after their number.
func appendPlace(k []byte, shard, site uint32, revision uint64) []byte {
	k = be.AppendUint32(be.AppendUint32(k, shard), site)
	size := (bits.Len64(revision) + 7) / 8
	k = append(k, ^byte(size))
	for size--; size >= 0; size-- {
		k = append(k, ^byte(revision>>(8*size)))
	}
	return k
}

const checksumBytes = 4

func appendArchived(b []byte, a *exchange.Archived) []byte {
	return appendRow(be.AppendUint32(b, a.Checksum), &a.Row)
}

// readArchived tests the row's checksum, and that it is filed under its own revision. The checksums of files do not cover
// a row on its way to them, or in the cache.
func (p *rowReader) readArchived(k, v []byte) (exchange.Row, error) {
	if len(k) <= siteKeyBytes || len(v) < checksumBytes {
		return exchange.Row{}, exchange.ErrRowChanged
	}
	r, err := p.read(be.Uint32(k[1:]), be.Uint32(k[volumeKeyBytes:]), be.Uint32(k[volumeKeyBytes+4:]), v[checksumBytes:])
	a := exchange.Archived{Row: r, Checksum: be.Uint32(v)}
	var place [17]byte
	if err != nil || !a.Intact() || !bytes.Equal(k[volumeKeyBytes:], appendPlace(place[:0], r.Shard, r.Site, r.Revision)) {
		return r, exchange.ErrRowChanged
	}
	return r, nil
}

// testIfArchived keeps a wrong row out of snapshots and backups, from which it would stop healthy nodes.
// It takes the row off the sums, unless they are nil.
func (p *rowReader) testIfArchived(k, v []byte, left archiveSums) error {
	if k[0] != kindArchived {
		return nil
	}
	r, err := p.readArchived(k, v)
	if err == nil && left != nil {
		left.takeOff(bucketOf(k), &r)
	}
	return err
}

func volumeOf(k []byte) uint32 { return ^be.Uint32(k[9:]) }

func bucketOf(k []byte) uint32 { return ^be.Uint32(k[5:]) }

// Search implements exchange.Archive for the rows that have been saved. It makes one pass, in key order.
func (s *Store) Search(ex, shard uint32, searches []exchange.Search) (err error) {
	var open []*exchange.Search
	for i := range searches {
		if searches[i].Found == nil {
			open = append(open, &searches[i])
		}
	}
	if len(open) == 0 {
		return nil
	}
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: key(nil, kindArchived, ex), UpperBound: key(nil, kindArchived, ex+1)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	var seek []byte
	var rows rowReader
	for more := it.First(); more; {
		seek = append(seek[:0], it.Key()[:volumeKeyBytes]...)
		for _, search := range open {
			seek = appendPlace(seek[:volumeKeyBytes], shard, search.Site, search.MaxRevision)
			// Most sites have no row in most volumes. The iterator is then past their place already.
			if more && bytes.Compare(it.Key(), seek) < 0 {
				more = it.SeekGE(seek)
			}
			for passed := 1; more && bytes.HasPrefix(it.Key(), seek[:siteKeyBytes]); passed++ {
				r, err := rows.readArchived(it.Key(), it.Value())
				if err != nil {
					return err
				}
				if search.Wants(&r.Receipt) {
					r.Weights = slices.Clone(r.Weights)
					search.Found = new(r)
					break
				}
				if passed < mostPassed {
					more = it.Next()
					continue
				}
				wanted, err := bisect(it, seek[:volumeKeyBytes], &rows, r, search)
				if err != nil {
					return err
				}
				seek = appendPlace(seek[:volumeKeyBytes], shard, search.Site, wanted)
				more = it.SeekGE(seek)
			}
		}
		if open = slices.DeleteFunc(open, func(s *exchange.Search) bool { return s.Found != nil }); len(open) == 0 || !more {
			break
		}
		more = it.SeekGE(afterVolume(seek[:volumeKeyBytes]))
	}
	return it.Error() // a row that could not be read is not a forgotten one
}

// Follow lets each sequel consider the saved rows that may be its next. It takes one seek for each in each volume, at most.
func (s *Store) Follow(ex, shard uint32, sequels []exchange.Sequel) (err error) {
	isOpen := func(q exchange.Sequel) bool { return !q.IsAdjacent() }
	if !slices.ContainsFunc(sequels, isOpen) {
		return nil
	}
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: key(nil, kindArchived, ex), UpperBound: key(nil, kindArchived, ex+1)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	var seek []byte
	var rows rowReader
	for more := it.First(); more && slices.ContainsFunc(sequels, isOpen); more = it.SeekGE(afterVolume(seek[:volumeKeyBytes])) {
		if len(it.Key()) <= siteKeyBytes {
			return exchange.ErrRowChanged
		}
		seek = append(seek[:0], it.Key()[:volumeKeyBytes]...)
		for i := range sequels {
			q := &sequels[i]
			if q.IsAdjacent() {
				continue
			}
			seek = appendPlace(seek[:volumeKeyBytes], shard, q.Site, q.After())
			if it.SeekLT(seek) && bytes.HasPrefix(it.Key(), seek[:siteKeyBytes]) {
				r, err := rows.readArchived(it.Key(), it.Value())
				if err != nil {
					return err
				}
				q.Consider(&r.Receipt)
			} else if err := it.Error(); err != nil { // the next seek would clear it
				return err
			}
		}
	}
	return it.Error()
}

// bisect returns a revision from which the site's next row in the volume is the one that the search wants, if there
// is any. late is a row of that site and volume whose version is too high. A site's versions rise with its revisions.
func bisect(it *pebble.Iterator, volume []byte, rows *rowReader, late exchange.Row, search *exchange.Search) (uint64, error) {
	// The site's oldest row in the volume says at once whether any will do.
	seek := appendPlace(slices.Clone(volume), late.Shard, search.Site, 0)
	if !it.SeekLT(seek) || !bytes.HasPrefix(it.Key(), seek[:siteKeyBytes]) {
		return 0, it.Error()
	}
	early, err := rows.readArchived(it.Key(), it.Value())
	if err != nil || !search.Wants(&early.Receipt) {
		return 0, err
	}
	// Revisions may be millions apart, so the ordinals tell much sooner that no row lies between two.
	low := early.Revision
	for late.Revision-low > 1 && late.Ordinal != early.Ordinal+1 {
		middle := low + (late.Revision-low)/2
		seek = appendPlace(seek[:volumeKeyBytes], late.Shard, search.Site, middle)
		if !it.SeekGE(seek) || !bytes.HasPrefix(it.Key(), seek[:siteKeyBytes]) {
			return 0, cmp.Or(it.Error(), exchange.ErrRowChanged) // the early row was there a moment ago
		}
		r, err := rows.readArchived(it.Key(), it.Value())
		if err != nil {
			return 0, err
		}
		if search.Wants(&r.Receipt) {
			early, low = r, middle
		} else {
			late = r
		}
	}
	return early.Revision, nil
}
