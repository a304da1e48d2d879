package readpath

import (
	"cmp"
	"math"
	"time"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/wire"
)

// A sharedVersion never changes, so all the readers of a version use the same one.
type sharedVersion struct {
	number     uint64
	generation uint32
	rule       wire.Rule
	classes    int
	receipts   int
	labels     *blend.Labels    // nil for forListAlone, and once the version has been superseded
	list       *wire.SharedList // nil unless the shard is followed
	// inputs is set only for forGivenLists, where the number proves nothing.
	inputs wire.Digest
	// madeAt is since the process began. It affects only costs.
	madeAt time.Duration
	// The labels have a checksum of their own. storedHeadChecksum covers the numbers and inputs.
	storedHeadChecksum checksum.Sum
	storedListChecksum uint32
}

var processBegan = time.Now()

func (v *sharedVersion) age() time.Duration { return time.Since(processBegan) - v.madeAt }

// withChecksums must be called before the version is shared.
func (v *sharedVersion) withChecksums() *sharedVersion {
	v.madeAt = cmp.Or(v.madeAt, time.Since(processBegan))
	v.storedHeadChecksum = v.headChecksum()
	if v.list != nil {
		v.storedListChecksum = v.list.Checksum()
	}
	return v
}

func (v *sharedVersion) headChecksum() checksum.Sum {
	return checksum.Of(0, v.inputs[:]).With(v.number, uint64(v.generation), uint64(v.rule), uint64(v.classes), uint64(v.receipts))
}

// intact says whether the version is still as it was checksummed. It must be asked before each use, since no peer ever
// compares what is in the cache. A version that is not intact is treated as absent, and so is made again.
// Of the list it tests what has changed after version since.
func (v *sharedVersion) intact(since uint64) bool {
	return v.storedHeadChecksum == v.headChecksum() && (v.labels == nil || v.labels.Intact()) &&
		(v.list == nil || since == withoutList || v.storedListChecksum == v.list.Checksum() && v.list.IntactSince(since))
}

// withoutList is later than every version.
const withoutList = math.MaxUint64

// isFollowable says whether a later version has so few changes that it should be made from those. A version adds
// one receipt at most. More changes would take as long as the whole list, and as much memory, for which they reserve none.
func (v *sharedVersion) isFollowable(later uint64) bool {
	return later-v.number <= uint64(v.receipts/2+1)
}

// mayHelpWith says whether the version's sums could still save work for a later one. They do if its list has only grown.
func (v *sharedVersion) mayHelpWith(later uint64) bool {
	return later-v.number <= 2*uint64(v.receipts)
}

// sumsCostAsPayloads is about what it takes to fetch sums from memory, copy them and test them.
const sumsCostAsPayloads = 32

// isNear says whether the version's sums would save at least a quarter of the work of blending a list.
// The answer affects only costs, so it can trust the version numbers.
func (v *sharedVersion) isNear(uploads []blend.Upload) bool {
	fresh := 0
	for i := range uploads {
		if uploads[i].Version > v.number {
			fresh++
		}
	}
	gone := v.receipts - (len(uploads) - fresh) // negative only for a list from before v
	saved := len(uploads) - fresh - max(gone, -gone)
	return v.number != 0 && saved >= max(len(uploads)/4, sumsCostAsPayloads)
}
