package exchange

import (
	"cmp"
	"slices"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// This file lets package quality pick uploads to look at, in a time that does not grow with the number of shards.

const recentBits = 3

// recentShards points at some of a site's latest uploads. Shards are divided among its places by a hash, and each place
// has the latest upload of its shards. That does not depend on the order in which the uploads were noted, so a node
// that has loaded its slots from disk has the same.
type recentShards [1 << recentBits]recentShard

type recentShard struct {
	// revision is 0 in a place that has had no upload.
	revision   uint64
	atS, shard uint32
}

func (r recentShard) compare(other recentShard) int {
	return cmp.Or(cmp.Compare(r.revision, other.revision), cmp.Compare(r.atS, other.atS), cmp.Compare(r.shard, other.shard))
}

func (r *recentShards) note(shard uint32, receipt *Receipt) {
	const goldenRatio = 0x9E3779B9 // spreads shards over the places, whatever stride they have
	place := &r[shard*goldenRatio>>(32-recentBits)]
	upload := recentShard{receipt.Revision, receipt.AcceptedAtS, shard}
	if upload.compare(*place) > 0 {
		*place = upload
	}
}

func (e *Exchange) testedRecent(site uint32) *recentShards {
	s := e.Sites[site]
	e.state.expect(s.storedRecentChecksum, checksum.Of(0, s.recent[:]))
	return &s.recent
}

func (e *Exchange) noteRecent(shard uint32, r *Receipt) {
	recent := e.testedRecent(r.Site)
	recent.note(shard, r)
	e.Sites[r.Site].storedRecentChecksum = checksum.Of(0, recent[:])
}

// RecentShards lists a few shards that a site has lately uploaded, the latest first.
func (e *Exchange) RecentShards(site uint32) []uint32 {
	recent := *e.testedRecent(site)
	slices.SortFunc(recent[:], func(a, b recentShard) int { return b.compare(a) })
	var shards []uint32
	for _, r := range recent {
		if r.revision != 0 {
			shards = append(shards, r.shard)
		}
	}
	return shards
}

// NextShardOf looks for a shard on which a site has a live receipt, from a given shard on. It soon gives up.
// It only makes a suggestion, which Sample tests, and so reads no slot.
func (e *Exchange) NextShardOf(site, from uint32) (shard uint32, found bool) {
	const mostTried = 128
	for tried := range min(e.Shards, mostTried) {
		shard = (from + tried) % e.Shards
		sh := &e.shards[shard]
		if i, found := sh.find(site); found && sh.seats[i].liveGeneration != 0 {
			return shard, true
		}
	}
	return 0, false
}

func (e *Exchange) liveSeat(site, shard uint32) (seat int, live bool) {
	sh := &e.shards[shard]
	seat, found := e.findSlot(sh, site)
	return seat, found && sh.seats[seat].liveGeneration != 0
}

// A Sample is one live upload, and others of the same shard to compare it with.
// It may be read after the state's lock has been released.
type Sample struct {
	Shard uint32
	Own   Sampled
	// Peers are in order of how much they can tell.
	Peers []Sampled
	// Fellows are sites of the upload's own kind, where the peers are mostly or wholly of the other kind.
	// They show whether a site that is at odds with its peers is alone in that.
	Fellows []Sampled
}

// Sampled is one upload of a Sample.
type Sampled struct {
	Hospital           bool
	Version, Revision  uint64
	Digest             wire.Digest
	Positives, Quality []byte
	// Inherited is true if the model that made the upload has an earlier model's score.
	Inherited bool
	// Predictions are the site's newest, or nil. They need not be those of the model that made the upload.
	// A sample's own upload has those whose score weighed it, while they are kept.
	Predictions *prediction.Predictions
	// ValidationItems is the size of the whole set that they are of.
	ValidationItems int
}

// SameModel is true if the predictions are those of the model that made the upload.
func (s *Sampled) SameModel() bool {
	return s.Predictions != nil && s.Predictions.Revision == s.Revision
}

// Sample gives a site's live upload of a shard, if it has one, and at most so many peers and fellows. If two other
// hospitals are on the shard then only hospitals are peers, so that no number of clinics can make an honest site look wrong.
func (e *Exchange) Sample(site, shard uint32, mostPeers int) (Sample, bool) {
	own, live := e.liveSeat(site, shard)
	if !live {
		return Sample{}, false
	}
	sh := &e.shards[shard]
	const choicesPerPeer = 4
	hospitals, clinics := e.othersOn(shard, own, choicesPerPeer*mostPeers)
	peers := hospitals
	if len(hospitals) < 2 {
		peers = slices.Concat(hospitals, clinics)
	}
	var fellows []int
	switch hospital := e.Sites[site].Kind == wire.Hospital; {
	case hospital && len(hospitals) < 2:
		fellows = hospitals
	case !hospital && len(hospitals) >= 2:
		fellows = clinics
	}
	worth := func(seat int) int {
		switch p := e.Sites[sh.seats[seat].site].predictions; {
		case p == nil:
			return 0
		case p.Revision != sh.receipt(seat).Revision:
			return 1
		}
		return 2
	}
	best := func(seats []int) (sampled []Sampled) {
		slices.SortStableFunc(seats, func(a, b int) int { return worth(b) - worth(a) })
		for _, seat := range seats[:min(len(seats), mostPeers)] {
			sampled = append(sampled, e.sampled(shard, seat))
		}
		return sampled
	}
	sample := Sample{Shard: shard, Own: e.sampled(shard, own), Peers: best(peers), Fellows: best(fellows)}
	sample.Own.Predictions = e.predictionsBehind(e.Sites[site], sample.Own.Revision, sh.receipt(own).Calibration)
	return sample, true
}

// othersOn gives the seats of at most so many active hospitals, and as many clinics, that are live on a shard beside one seat.
// A shard may have thousands of sites, of which it looks only at those that it gives.
func (e *Exchange) othersOn(shard uint32, own, most int) (hospitals, clinics []int) {
	seats, isHospital := e.seats(&e.shards[shard]), e.testedSet(&e.hospitals)
	cursor := e.seatsFrom(&e.shards[shard], 0)
	for range int(shard) % len(seats) { // other shards get other peers
		cursor.next()
	}
	for range seats {
		i := cursor.next()
		if i < 0 {
			cursor = e.seatsFrom(&e.shards[shard], 0)
			i = cursor.next()
		}
		kind := &clinics
		if isHospital.has(seats[i].site) {
			kind = &hospitals
		}
		if len(*kind) < most && i != own && seats[i].liveGeneration != 0 && e.BriefSite(seats[i].site).Active() {
			*kind = append(*kind, i)
		}
	}
	return hospitals, clinics
}

// IsWithoutHospitals says whether a site has a live upload of a shard, and no other active hospital has.
func (e *Exchange) IsWithoutHospitals(site, shard uint32) bool {
	own, live := e.liveSeat(site, shard)
	if !live {
		return false
	}
	hospitals, _ := e.othersOn(shard, own, 1)
	return len(hospitals) == 0
}

func (e *Exchange) sampled(shard uint32, seat int) Sampled {
	r := e.slotAt(&e.shards[shard], seat)
	row, site := e.row(shard, seat), e.uploader(r.Site, r.Revision)
	score := e.ScoreOf(site, row.Revision)
	weights := e.allWeights(&e.shards[shard], seat)
	return Sampled{
		Hospital: site.pool == wire.HospitalPool, Version: row.Version, Revision: row.Revision, Digest: row.Digest,
		Positives: slices.Clone(weights[:len(e.Classes)]), Quality: slices.Clone(weights[len(e.Classes):]),
		Predictions: e.testedPredictions(site), ValidationItems: e.ValidationShape().Items,
		Inherited: score != nil && score.Revision != row.Revision,
	}
}
