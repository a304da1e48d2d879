package state

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/exchange"
)

// From level 1, a snapshot may leave out the archive, which can be a hundred times the rest of the state. Its receiver
// keeps the rows that it had, so that no row comes to be on fewer disks, and notes which ones it lacks.
//
// That works because every node numbers the archive's rows alike, in the order in which they left their slots, and a row's
// volume follows from its number. So a row has one key everywhere, and the rows of any nodes can simply be put together.

// gaps says what a store's archive may lack. It is replaced, never modified.
type gaps struct {
	// Rows is in rising order. Once it is empty, the archive has yet to be compared with its sums.
	Rows []span
	// Buckets are those in which the rows may be. When all of those are forgotten, so are the rows.
	Buckets []bucketKey
}

// A span is the rows with the numbers from From up to, but not including, To.
type span struct{ From, To uint64 }

func volumeSpan(volume uint32) span {
	return span{uint64(volume) * volumeRows, (uint64(volume) + 1) * volumeRows}
}

// without gives the rows of some spans that are in none of the others.
func without(spans, others []span) []span {
	for _, other := range others {
		var left []span
		for _, s := range spans {
			left = append(left, span{s.From, min(s.To, other.From)}, span{max(s.From, other.To), s.To})
		}
		spans = slices.DeleteFunc(left, func(s span) bool { return s.From >= s.To })
	}
	return spans
}

func (h *head) buckets() (buckets []bucketKey) {
	for _, b := range h.Meta.Hashes.Archive {
		buckets = append(buckets, bucketKey{b.Exchange, b.Bucket})
	}
	return buckets
}

// lackedRows leaves out those that are forgotten for sure.
func (h *head) lackedRows() []span {
	if h.Gaps == nil || !slices.ContainsFunc(h.buckets(), func(b bucketKey) bool { return slices.Contains(h.Gaps.Buckets, b) }) {
		return nil
	}
	return h.Gaps.Rows
}

// ErrArchiveLacking means that the answer may depend on a row of the archive that this node has yet to fetch.
var ErrArchiveLacking = errors.New("it is still fetching the archive of replaced receipts")

// ArchiveLacks says whether the archive is not known to be whole, and how many rows it lacks at most. Any goroutine may call it at any time.
func (s *Store) ArchiveLacks() (rows uint64, lacking bool) {
	h := s.inUse.Load().head.Load()
	for _, lacked := range h.lackedRows() {
		rows += lacked.To - lacked.From
	}
	return rows, h.Gaps != nil
}

// HasArchiveWithinReach says whether the archive is whole, or lacks only what every member does. Any goroutine may call it at any time.
func (s *Store) HasArchiveWithinReach() bool {
	d := s.inUse.Load()
	return d.head.Load().Gaps == nil || d.gapsAreShared.Load()
}

// BeginFetch gives an index by which every lacked row had been archived. The caller reports with took from which members it
// has since taken each lacked volume, read at that index or later, and whether those are all the others.
func (f ArchiveFiller) BeginFetch() (index uint64, took func(givers []string, all bool) error) {
	return f.db.head.Load().Position.Index, func(givers []string, all bool) error {
		f.db.givers.Store(&givers)
		if !all {
			return nil
		}
		return f.withHead(func(*head) error {
			if err := f.db.flush(); err != nil { // a giver may be removed as soon as this node counts as whole
				return err
			}
			f.db.gapsAreShared.Store(true)
			return nil
		})
	}
}

// ArchiveGivers names the members that are known to have no row that the archive lacks.
func (s *Store) ArchiveGivers() []string {
	if givers := s.db.givers.Load(); givers != nil {
		return *givers
	}
	return nil
}

// LackedVolumes lists those that are to be fetched, the newest first.
func (s *Store) LackedVolumes() (volumes []uint32) {
	for _, lacked := range s.inUse.Load().head.Load().lackedRows() {
		for volume := lacked.From / volumeRows; volume <= (lacked.To-1)/volumeRows; volume++ {
			volumes = append(volumes, uint32(volume))
		}
	}
	slices.Reverse(volumes)
	return slices.Compact(volumes)
}

// setGaps changes nothing else in the head. It must not overlap with a save.
func (d *database) setGaps(h head, g *gaps) error {
	rest := h.Checksum
	rest.Rows -= h.withOwn(exchange.Checksum{}).Rows
	h.Gaps = g
	h.Checksum = h.withOwn(rest)
	encoded, err := json.Marshal(h)
	if err == nil {
		err = d.Set(keyOf(nil, h), encoded, pebble.NoSync)
	}
	if err == nil {
		d.head.Store(&h)
	}
	return err
}

// inheritArchive is for a database that has the rows of a snapshot, and is to replace the current one. If it shares the
// files of that one's archive, shared is the head that they go with. Otherwise it copies what it can. Then it notes its gaps.
func (s *Store) inheritArchive(d *database, shared *head) error {
	h, err := readHead(d)
	if err != nil {
		return err
	}
	earlier := cmp.Or(shared, s.db.head.Load())
	held := earlier.heldRows()
	if shared == nil {
		if err := s.db.flush(); err != nil {
			return err
		}
		if held, err = d.salvageArchive(s.db, &h); err != nil {
			return err
		}
	}
	if err := s.salvageSetAside(d, &h, held); err != nil {
		return err
	}
	g := &gaps{Buckets: h.buckets()}
	for _, b := range earlier.buckets() {
		if !slices.Contains(g.Buckets, b) {
			start := key(nil, kindArchived, b.Exchange, ^b.Bucket)
			if err := d.DeleteRange(start, afterVolume(volumeKey(nil, b.Exchange, b.Bucket, 0)), pebble.NoSync); err != nil {
				return err
			}
		}
	}
	g.Rows = without([]span{{0, h.Archived}}, held)
	return d.setGaps(h, g)
}

// heldRows are those that the archive has, or has forgotten.
func (h *head) heldRows() []span { return without([]span{{0, h.Archived}}, h.lackedRows()) }

// oldestVolume gives the lowest that has a row, or else the one that will have the next.
func oldestVolume(db pebble.Reader, h *head) (uint32, error) {
	oldest := uint32(h.Archived / volumeRows)
	for _, b := range h.buckets() {
		it, err := db.NewIter(&pebble.IterOptions{
			LowerBound: key(nil, kindArchived, b.Exchange, ^b.Bucket), UpperBound: afterVolume(volumeKey(nil, b.Exchange, b.Bucket, 0)),
		})
		if err != nil {
			return 0, err
		}
		if it.Last() && len(it.Key()) > volumeKeyBytes {
			oldest = min(oldest, volumeOf(it.Key()))
		}
		if err := it.Close(); err != nil {
			return 0, err
		}
	}
	return oldest, nil
}

// isFiledAlike says whether every node has each row of the archive under the same key. A release of level 0 put all rows
// of one save into one volume, and nodes save at different moments.
func isFiledAlike(db pebble.Reader, h *head) (bool, error) {
	if h.FiledAlikeFrom == nil || *h.FiledAlikeFrom <= volumeRows {
		return h.FiledAlikeFrom != nil, nil
	}
	oldest, err := oldestVolume(db, h)
	return volumeSpan(oldest).From >= *h.FiledAlikeFrom, err
}
