package readpath

import (
	"errors"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/relay"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// fewestFollowed is the length of list that costs so much to blend that its sums are kept before they have proved useful.
	// It is above the 634 sites of a network whose students go through 4,000 shards in turn, which would only evict each other.
	fewestFollowed = 1024
	// fewestSummed is the length of list below which sums take more memory than they save time. They are about a megabyte at most.
	fewestSummed = 64
)

// uploadsOf expects the version's calibrations to have been found. The result lasts as long as the reading.
func (r *reading) uploadsOf(v *exchange.Version) []blend.Upload {
	r.uploads = r.uploads[:0]
	for i := range v.List {
		r.uploads = append(r.uploads, uploadOf(v, i))
	}
	return r.uploads
}

func uploadOf(v *exchange.Version, i int) blend.Upload {
	l := &v.List[i]
	return blend.Upload{
		Site: v.Sites[i], Version: l.Version, Digest: v.Digests[i], Generation: l.Generation,
		Pool: l.Pool, Group: l.Group, Calibration: v.Calibrations[i], Positives: l.Positives, Quality: l.Quality,
	}
}

// A task is a whole list that is to be blended.
type task struct {
	*job
	// divided says that the store is cold, and that one node keeps this shard's sums for all.
	// It is decided once, so that every stage of a read acts on the same answer.
	divided bool
}

func (p *Path) taskOf(job *job) task { return task{job, p.divides(len(job.Uploads))} }

func (t task) shardKey() shardKey { return shardKey{t.Exchange, t.Shard} }

func (t task) size() blend.Size { return blend.SizeOf(t.Shape, t.Rule, t.Uploads) }

var versionLayout = checksum.LayoutOf[exchange.Version]()

// Both blends share their list and their payloads, so neither shows a bit that flips in those. They are tested afterwards.

// checkCopy fails if a version, or the uploads that the reading has made of it, have changed since it had a checksum.
func (p *Path) checkCopy(memory *reading, v *exchange.Version, copied checksum.Sum) error {
	intact := copied == versionLayout.Of(0, v)
	for i := 0; intact && i < len(memory.uploads); i++ {
		intact = len(memory.uploads) == len(v.List) && memory.uploads[i].IsCopyOf(uploadOf(v, i))
	}
	if !intact {
		p.ReportBadMemory(v.Shard)
		return blend.ErrChanged
	}
	return nil
}

// labelsOfCopy gives the labels of a list that was not taken under its shard's turn, such as an earlier version's.
// If the cache has that version under the given key, which may be zero, they are the very labels that its readers got.
func (r *reader) labelsOfCopy(key cacheKey, job *job) (*blend.Labels, error) {
	if read := r.cache.peek(key); read != nil && read.number == job.Number && read.labels != nil && read.intact(withoutList) {
		return read.labels, nil
	}
	labels, _, err := r.labelsOf(job, nil)
	return labels, err
}

// labelsOf is the way of every whole list to its labels.
// own is nil unless the caller has the turn of the shard's newest version. Only then may it be given sums to keep.
func (r *reader) labelsOf(job *job, own *base) (*blend.Labels, *blend.Twins, error) {
	t := r.taskOf(job)
	if r.mayDecline && r.declines(t) {
		return nil, nil, relay.ErrDeclined
	}
	if own != nil && !t.divided {
		return r.blendList(t, *own)
	}
	labels, err := r.blendGiven(t)
	return labels, nil, err
}

// blendGiven blends a list with the sums that any version of its shard may use. It compares lists, never version numbers.
func (r *reader) blendGiven(t task) (*blend.Labels, error) {
	if !t.Keep && !t.divided {
		return r.blendAnew(t, t.size())
	}
	given := t.checksum()
	inputs, err := blend.Inputs(t.Shape, t.HalfLife, t.Rule, t.Uploads)
	if err != nil {
		return nil, err
	}
	key := t.shardKey().forGivenLists()
	if r.isLate(t) {
		key.purpose = forLateLists
	}
	s := r.cache.find(key)
	if err := r.awaitTurn(s); err != nil {
		return nil, err
	}
	defer s.endTurn()
	if v := s.version.Load(); v != nil && v.inputs == inputs && v.intact(withoutList) {
		return v.labels, nil
	}
	from := r.takeIntact(s, withoutList)
	labels, sums, err := r.blendList(t, from)
	if err != nil {
		return nil, err
	}
	if given != t.checksum() { // the labels would be kept as those of the right list
		r.ReportBadMemory(t.Shard)
		return nil, blend.ErrChanged
	}
	made := &sharedVersion{number: t.Number, receipts: len(t.Uploads), labels: labels, inputs: inputs}
	r.cache.store(s, made.withChecksums(), r.shrink(t.Shard, sums, from.version))
	return labels, nil
}

// blendList blends a whole list here, with the help of the sums of the version that was read last.
// It returns the sums that are worth keeping for the next read, if any are.
func (r *reader) blendList(t task, from base) (*blend.Labels, *blend.Twins, error) {
	from.sums = r.sweeping.orSwept(t, from.sums)
	if from.sums == nil && len(t.Uploads) >= fewestLong && r.cold.on.Load() && !r.isMostlyResident(t.Uploads) {
		leave, err := r.awaitDisk(t)
		if err != nil {
			return nil, nil, err
		}
		defer leave()
		if err := r.lease.hold(); err != nil {
			return nil, nil, err
		}
		from.sums = r.sweeping.orSwept(t, nil)
	}
	// The shard's rule may have changed, or an override may have given the exchange's number to another.
	if from.sums != nil && !from.sums.IsFor(t.Shape, t.HalfLife, t.Rule) {
		from.sums = nil
	}
	labels, sums, err := r.blendFrom(t, from)
	if from.sums != nil && errors.Is(err, blend.ErrChanged) { // the bit may have flipped while the sums were kept
		labels, sums, err = r.blendFrom(t, base{version: from.version})
	}
	return labels, sums, err
}

// blendFrom is one attempt of blendList. The base's sums are used up, whatever the outcome.
func (r *reader) blendFrom(t task, from base) (*blend.Labels, *blend.Twins, error) {
	sums, size := from.sums, t.size()
	keepsSums := r.worthSums(t, from.version) && r.hasRoomFor(t, size)
	if sums == nil && !keepsSums {
		labels, err := r.blendAnew(t, size)
		return labels, nil, err
	}
	if sums == nil {
		sums = blend.NewTwins(t.Shape, t.HalfLife, t.Rule)
	}
	var labels *blend.Labels
	var left []wire.Digest
	err := r.withMemory(size.Kept, func() (err error) {
		labels, left, err = sums.BecomeAndList(t.Uploads, r.fetcher(t.Shard, t.Shape))
		return err
	})
	if t.divided && from.version != nil && from.version.number < t.Number && !r.isLate(t) {
		r.store.Retire(left)
	}
	if errors.Is(err, blend.ErrChanged) {
		r.ReportBadMemory(t.Shard)
		if from.sums != nil {
			return nil, nil, err // no other blend gets their memory
		}
	}
	if err != nil || !keepsSums {
		sums.Release()
		return labels, nil, err
	}
	return labels, sums, nil
}

// worthSums says whether to keep the sums of a list, of whose shard last is the version that was read before, or nil.
func (p *Path) worthSums(t task, last *sharedVersion) bool {
	switch receipts := len(t.Uploads); {
	case t.divided:
		return p.copies.IsBlender(t.Shard) && !p.isLate(t) || p.cache.hasRoomForSums()
	case receipts >= p.lists.Followed:
		return true
	case receipts < fewestSummed:
		return false
	case last == nil: // nobody knows yet how much changes between two reads
		return p.cache.hasRoomForSums()
	}
	return last.isNear(t.Uploads) && p.cache.wouldKeep(last)
}

// hasRoomFor is false for large sums that would not fit the cache even at rest, or would take more memory than the payloads that they stand for.
func (p *Path) hasRoomFor(t task, size blend.Size) bool {
	return size.Kept <= largestOrdinaryBytes || size.Kept/2 <= min(p.cache.mostSumsBytes(), int64(len(t.Uploads))*int64(t.Shape.ContentBytes()))
}

// blendAnew keeps no sums.
func (r *reader) blendAnew(t task, size blend.Size) (labels *blend.Labels, _ error) {
	err := r.withMemory(size.Anew, func() (err error) {
		labels, err = blend.Twice(t.Shape, t.HalfLife, t.Rule, t.Uploads, r.fetcher(t.Shard, t.Shape))
		return err
	})
	if errors.Is(err, blend.ErrChanged) {
		r.ReportBadMemory(t.Shard)
	}
	return labels, err
}

// advance moves sums on by the changes that a reading has.
func (r *reader) advance(sums *blend.Twins, config *exchange.Config, memory *reading) (labels *blend.Labels, _ error) {
	v := &memory.version
	err := r.withMemory(sums.BytesToAdvance(), func() (err error) {
		labels, err = sums.Advance(memory.left(), memory.uploadsOf(v), r.fetcher(v.Shard, config.ShapeWith(v.Classes)))
		return err
	})
	return labels, err
}
