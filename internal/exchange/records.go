package exchange

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// From level 2, a list of revocations has a record of each exchange and site, and a tombstone keeps the same.
// A record says what holds, and how far the numbers that only rise have come. It is no sequence of operations,
// because the uploads that a restore has undone return from the sites only after any such sequence.
// A record that has once been written must be understood for ever. See journal/revocations-after-a-backup.md.

// exchangeRecord is wire.ExchangeAccess.Record. A field that is added to Config or Progress is carried, unless withLocal names it.
type exchangeRecord struct {
	Config Config
	// Progress has the present validation set as its Awaited, since the labels are secret.
	Progress Progress
	// MostReached is as far as sites may still take the generation, after an earlier restore.
	MostReached uint32 `json:",omitempty"`
	// These are only in lists, from level 4. LowestBound is the Resumed.Bound of the generations that have yet to return.
	LowestBound *uint32 `json:",omitempty"`
	// KeptShards is what Progress.KeptShards would be if the incarnation ended with the list.
	KeptShards *[]wire.KeptShards `json:",omitempty"`
}

// siteRecord is wire.Member.Record. An operator may correct the member's other fields by hand.
type siteRecord struct {
	Place            Place
	PositivesCap     uint32
	OwnQuotaBytes    uint64    `json:",omitempty"`
	Mutes            []Mute    `json:",omitempty"`
	DroppedClasses   []uint16  `json:",omitempty"`
	WithdrawnUploads UploadSet `json:",omitempty"`
	PerhapsErased    UploadSet `json:",omitempty"`
	// FrozenScores are on validation sets that have been replaced, so the site cannot have them made again.
	FrozenScores          []listedScore `json:",omitempty"`
	WithdrawnBelowVersion uint64        `json:",omitempty"`
	FirstNumbered         FirstNumbered `json:",omitzero"`
	WasHospital           bool          `json:",omitempty"`
	FullyWeighted         UploadSet     `json:",omitempty"`
	// LastHeirs has each Score.LastHeir, by the score's revision.
	LastHeirs map[uint64]uint64 `json:",omitempty"`
	// InMarks says that the site is withdrawn and the withdrawal marks show it, which they do not of a correction.
	InMarks bool `json:",omitempty"`
}

// A listedScore has its calibration itself, in place of the id.
type listedScore struct {
	Score
	Scale  []uint8 `json:",omitempty"`
	Offset []int8  `json:",omitempty"`
}

// withLocal gives c with the fields of own that describe how one cluster has filed its rows.
func (c Config) withLocal(own Config) Config {
	c.ID, c.VersionFloor = own.ID, own.VersionFloor
	c.Deleted, c.DeletedShards = own.Deleted, own.DeletedShards
	c.Buckets, c.FirstPayloadRetention, c.ClosedBeforeMs = own.Buckets, own.FirstPayloadRetention, own.ClosedBeforeMs
	return c
}

// withLocal gives p with the fields of own that are secret, or follow from one cluster's clock, rows and labels.
func (p Progress) withLocal(own Progress) Progress {
	p.Key = own.Key
	p.StartedMs = own.StartedMs
	p.Resumed, p.GivenBack = own.Resumed, own.GivenBack
	p.Unsettled, p.KeptShards = own.Unsettled, own.KeptShards
	p.LapsedBelow = own.LapsedBelow
	p.FirstVersions = own.FirstVersions
	p.FirstBucket, p.NextToFree = own.FirstBucket, own.NextToFree
	p.CrowdedIn, p.CrowdedFor = own.CrowdedIn, own.CrowdedFor
	p.QualityRecords, p.LastCalibration = own.QualityRecords, own.LastCalibration
	p.Protected, p.DoubtedAudit = own.Protected, own.DoubtedAudit
	p.ValidationManifest = own.ValidationManifest
	return p
}

func (e *Exchange) record() exchangeRecord {
	r := exchangeRecord{Config: e.Config.withLocal(Config{}), Progress: e.Progress.withLocal(Progress{}), MostReached: e.mostReached()}
	r.Config.Shards = cmp.Or(e.Shards, e.DeletedShards)
	if e.Awaited == nil && e.HasValidationSet() {
		r.Progress.Awaited = &AwaitedSet{Name: e.Validation.Name, Manifest: e.ValidationManifest}
		for _, earlier := range e.TestedValidation().Earlier {
			r.Progress.Awaited.Earlier = append(r.Progress.Awaited.Earlier, earlier.Name)
		}
	}
	return r
}

// listedRecord is record for a list of revocations.
func (e *Exchange) listedRecord() exchangeRecord {
	r := e.record()
	r.KeptShards = e.keptShardsAtEnd()
	if e.mayRepeatBound() {
		r.LowestBound = e.Resumed.Bound
	}
	if r.Progress.Awaited != nil {
		r.Progress.Awaited = new(*r.Progress.Awaited)
		r.Progress.Awaited.Weighs = true
		if names := slices.Concat(e.replacedSets(), r.Progress.Awaited.Earlier); len(names) > 0 {
			slices.Sort(names)
			r.Progress.ReplacedSets = new(slices.Compact(names))
		}
	}
	return r
}

func (s *Site) record() siteRecord {
	return siteRecord{
		Place: Place{s.pool, s.group}, PositivesCap: s.PositivesCap, OwnQuotaBytes: s.OwnQuotaBytes,
		Mutes: s.Mutes, DroppedClasses: s.DroppedClasses, WithdrawnUploads: s.WithdrawnUploads, InMarks: s.Withdrawn,
		WithdrawnBelowVersion: s.WithdrawnBelowVersion, FirstNumbered: s.FirstNumbered, WasHospital: s.WasHospital, PerhapsErased: s.PerhapsErased,
		FullyWeighted: s.FullyWeighted,
	}
}

// keptIn gives a profile with all that the record has.
func (r siteRecord) keptIn(p Profile) Profile {
	p.Place, p.WithdrawnBelowVersion = &r.Place, r.WithdrawnBelowVersion
	p.FirstNumbered = r.FirstNumbered
	p.WasHospital = r.WasHospital
	p.PerhapsErased = r.PerhapsErased
	p.FullyWeighted = r.FullyWeighted
	p.PositivesCap, p.OwnQuotaBytes = r.PositivesCap, r.OwnQuotaBytes
	p.Mutes, p.DroppedClasses, p.WithdrawnUploads = r.Mutes, r.DroppedClasses, r.WithdrawnUploads
	return p
}

// listedRecordOf adds to a site's record its frozen scores, and the live uploads that abstain from a class in which it has ever been muted.
// They must do so again when they return, even if the mute has ended by then.
func (e *Exchange) listedRecordOf(id uint32) siteRecord {
	r := e.TestedSite(id).record()
	r.LastHeirs = e.lastHeirs(id)
	r.FullyWeighted = e.fullyWeighted(id)
	for _, score := range e.Sites[id].Scores {
		if !score.Frozen() || e.hasLapsed(&score) && r.LastHeirs[score.Revision] == 0 {
			continue
		}
		listed := listedScore{Score: score}
		if c := e.Calibration(score.Calibration); c != nil {
			listed.Calibration, listed.Scale, listed.Offset = 0, c.Scale, c.Offset
		}
		r.FrozenScores = append(r.FrozenScores, listed)
	}
	r.Mutes = e.listedMutes(id)
	return r
}

// listedMutes changes nothing, so it can be called for several sites at once. The site must have been tested.
func (e *Exchange) listedMutes(id uint32) []Mute {
	mutes := slices.Clone(e.Sites[id].Mutes)
	if len(mutes) == 0 {
		return mutes
	}
	abstaining := make([]uploadSetBuilder, len(mutes))
	for shard, seat := range e.seatsOf(id) {
		sh := &e.shards[shard]
		positives := e.allWeights(sh, seat)
		for i := range mutes {
			if sh.seats[seat].liveGeneration != 0 && positives[mutes[i].Class] == 0 {
				abstaining[i].add(shard, sh.receipt(seat).Revision)
			}
		}
	}
	for i := range mutes {
		mutes[i].Uploads = mutes[i].Uploads.union(abstaining[i].set)
		mutes[i].BelowVersion = e.mutedBelowVersion(&mutes[i])
	}
	return mutes
}

func encodeRecord(record any) []byte {
	encoded, err := json.Marshal(record)
	if err != nil {
		panic(fmt.Errorf("encoding a %T: %w", record, err))
	}
	return encoded
}
