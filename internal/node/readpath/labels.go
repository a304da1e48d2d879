package readpath

import (
	"errors"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/delegate"
)

const (
	// fewestFollowed is the length of list that costs so much to blend that its sums are kept before they have proved useful.
	// It is above the 634 sites of a network whose students go through 4,000 shards in turn, which would only evict each other.
	fewestFollowed = 1024
	// fewestSummed is the length of list below which sums take more memory than they save time. They are about a megabyte at most.
	fewestSummed = 128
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

// jobOf is uploadsOf, with all else that the labels depend on.
func (r *reading) jobOf(config *exchange.Config, v *exchange.Version) *delegate.Job {
	return &delegate.Job{Uploads: r.uploadsOf(v), Head: delegate.Head{
		Exchange: config.ID, Shard: v.Shard, Number: v.Number, Options: delegate.NewOptions(v.Rule, true),
		Classes: uint32(v.Classes), Items: config.ItemsPerShard, HalfLife: config.HalfLifeOf(v),
	}}
}

var versionLayout = checksum.LayoutOf[exchange.Version]()

// Both blends share their list and their payloads, so neither shows a bit that flips in those. They are tested afterwards.

// checkCopy fails if a version, or the uploads that the reading has made of it, have changed since it had a checksum.
func (n *Path) checkCopy(r *reading, v *exchange.Version, copied checksum.Sum) error {
	intact := copied == versionLayout.Of(0, v)
	for i := 0; intact && i < len(r.uploads); i++ {
		intact = len(r.uploads) == len(v.List) && r.uploads[i].IsCopyOf(uploadOf(v, i))
	}
	if !intact {
		n.ReportBadMemory(v.Shard)
		return blend.ErrChanged
	}
	return nil
}

// labelsOf gives the labels of a list that has been copied whole, such as an earlier version's.
// If the cache has that version under the given key, which may be zero, they are the very labels that its readers got.
func (n *reader) labelsOf(key cacheKey, job *delegate.Job) (*blend.Labels, error) {
	if read := n.cache.peek(key); read != nil && read.number == job.Number && read.labels != nil && read.intact(withoutList) {
		return read.labels, nil
	}
	if labels, err := n.askPeer(job); labels != nil || err != nil {
		return labels, err
	}
	return n.blendGiven(job)
}

// blendGiven blends a list here, whichever node's state it is from. It compares lists, never version numbers.
func (n *reader) blendGiven(job *delegate.Job) (*blend.Labels, error) {
	if !job.Cache() && !n.divides(len(job.Uploads)) {
		return n.blendAnew(job)
	}
	given := job.Checksum()
	inputs, err := blend.Inputs(job.Shape(), job.HalfLife, job.Rule(), job.Uploads)
	if err != nil {
		return nil, err
	}
	key := shardKey{job.Exchange, job.Shard}.forGivenLists()
	if n.isLate(job) {
		key.purpose = forLateLists
	}
	s := n.cache.find(key)
	if err := n.awaitTurn(s); err != nil {
		return nil, err
	}
	defer s.endTurn()
	if v := s.version.Load(); v != nil && v.inputs == inputs && v.intact(withoutList) {
		return v.labels, nil
	}
	last, sums := n.takeIntact(s, withoutList)
	labels, sums, err := n.blendList(job, last, sums)
	if err != nil {
		return nil, err
	}
	if given != job.Checksum() { // the labels would be kept as those of the right list
		n.ReportBadMemory(job.Shard)
		return nil, blend.ErrChanged
	}
	made := &sharedVersion{number: job.Number, receipts: len(job.Uploads), labels: labels, inputs: inputs}
	n.cache.store(s, made.withChecksums(), sums)
	return labels, nil
}

// blendList blends a whole list, with the help of the sums of the version that was read last.
// It returns the sums that are worth keeping for the next read, if any are.
func (n *reader) blendList(job *delegate.Job, last *sharedVersion, sums *blend.Twins) (*blend.Labels, *blend.Twins, error) {
	if sums == nil && len(job.Uploads) >= fewestSwept && n.cold.on.Load() {
		swept, leave, err := n.awaitSumsOrDisk(job)
		if err != nil {
			return nil, nil, err
		}
		defer leave()
		sums = swept
	}
	return n.blendFrom(job, last, sums)
}

func (n *reader) blendFrom(job *delegate.Job, last *sharedVersion, sums *blend.Twins) (*blend.Labels, *blend.Twins, error) {
	// The shard's rule may have changed, or an override may have given the exchange's number to another.
	if sums != nil && !sums.IsFor(job.Shape(), job.HalfLife, job.Rule()) {
		sums = nil
	}
	// Sums are of no use where most uploads change between two reads.
	// At a first read nobody knows, so they are kept while there is room to spare.
	changedLittle := last != nil && last.isNear(job.Uploads) && n.cache.wouldKeep(last) || last == nil && n.cache.mayFollow(cacheKey{})
	keepsSums := len(job.Uploads) >= n.lists.Followed || len(job.Uploads) >= fewestSummed && changedLittle
	if n.divides(len(job.Uploads)) {
		keepsSums = n.copies.IsBlender(job.Shard) && !n.isLate(job) || n.cache.mayFollow(cacheKey{})
	}
	if sums == nil && !keepsSums {
		labels, err := n.blendAnew(job)
		return labels, nil, err
	}
	wereKept := sums != nil
	if !wereKept {
		sums = blend.NewTwins(job.Shape(), job.HalfLife, job.Rule())
	}
	labels, err := sums.Become(job.Uploads, n.fetcher(job.Shard, job.Shape()))
	if errors.Is(err, blend.ErrChanged) {
		n.ReportBadMemory(job.Shard)
		if wereKept {
			return n.blendFrom(job, last, nil)
		}
	}
	if err != nil || !keepsSums {
		sums.Release()
		return labels, nil, err
	}
	return labels, sums, nil
}

// blendAnew keeps no sums.
func (n *reader) blendAnew(job *delegate.Job) (*blend.Labels, error) {
	labels, err := blend.Twice(job.Shape(), job.HalfLife, job.Rule(), job.Uploads, n.fetcher(job.Shard, job.Shape()))
	if errors.Is(err, blend.ErrChanged) {
		n.ReportBadMemory(job.Shard)
	}
	return labels, err
}
