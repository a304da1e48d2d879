package exchange

import (
	"cmp"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/wire"
)

// AwaitedSet names a validation set whose labels a restore has undone. Its scores wait until the operator has given it again.
type AwaitedSet struct {
	Name     string
	Manifest wire.Digest `json:",omitzero"`
	// Earlier has the names of the sets that it had replaced. To give one of those again does not end the wait.
	Earlier []string `json:",omitempty"`
	// Weighs says that uploads are weighed meanwhile as beside a validation set, even if the backup had none.
	Weighs bool `json:",omitempty"`
}

// weighsByScores is false if every upload gets the full quality weight.
func (e *Exchange) weighsByScores() bool {
	return e.HasValidationSet() || e.Awaited != nil && e.Awaited.Weighs
}

// fullyWeighted gives a site's Profile.FullyWeighted for a list of revocations.
func (e *Exchange) fullyWeighted(id uint32) UploadSet {
	if !e.Validation.AddedLater || e.Sites[id].Live == 0 {
		return e.Sites[id].FullyWeighted
	}
	var found uploadSetBuilder
	for shard, seat := range e.seatsOf(id) {
		sh := &e.shards[shard]
		if r := sh.receipt(seat); sh.seats[seat].liveGeneration != 0 && r.Calibration == wire.Identity && areFull(e.allWeights(sh, seat)) {
			found.add(shard, r.Revision)
		}
	}
	return e.Sites[id].FullyWeighted.union(found.set)
}

// areFull says whether a row's weights have the full quality in each class from which it does not abstain.
func areFull(weights []byte) bool {
	positives, quality := weights[:len(weights)/2], weights[len(weights)/2:]
	for class := range positives {
		if positives[class] != 0 && quality[class] != scoring.FullQuality {
			return false
		}
	}
	return slices.Contains(quality, scoring.FullQuality)
}

func (e *Exchange) hadFullWeight(u *Upload) bool {
	return e.hadReceiptBelow(u, e.state.versionFloor()) && e.TestedSite(u.Site).FullyWeighted.has(u.Shard, u.Revision)
}

// endWaitFor follows the arrival of a validation set. The caller must save the progress.
func (e *Exchange) endWaitFor(name string) {
	switch {
	case e.Awaited == nil:
	case e.Awaited.Name == name:
		e.ValidationManifest = e.Awaited.Manifest
		e.Awaited = nil
	case !slices.Contains(e.Awaited.Earlier, name):
		e.Awaited = nil
	}
}

func (e *Exchange) replacedSets() []string { return *cmp.Or(e.ReplacedSets, new([]string)) }

// MayHaveLostSet is true of a name that a restored exchange does not know, until the operator gives any set or confirms that none is missing.
// Only a site can tell whether there was such a set.
func (e *Exchange) MayHaveLostSet(name string) bool {
	isResumedAtLevel2 := e.Resumed.Bound != nil
	return isResumedAtLevel2 && e.Awaited == nil && e.Validation.Serial == e.Resumed.ValidationSerial &&
		!e.Resumed.LostNoSet && !slices.Contains(e.replacedSets(), name) &&
		!slices.ContainsFunc(e.TestedValidation().Earlier, func(set NamedLabels) bool { return set.Name == name })
}
