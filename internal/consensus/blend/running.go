package blend

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/base/seal"
	"github.com/lanternway/logitx/internal/wire"
)

// fewestKeptMembers is the size from which a pool is kept between versions. Its totals are the size of eight payloads.
const fewestKeptMembers = 8

// Running blends one shard's versions in turn, and fetches only the uploads that have come or gone, and those of small pools.
// While a class is trimmed it fetches those of all clinics too.
// It knows which uploads its sums hold, so whatever list it is given, it gives that list's labels.
//
// It is not safe for concurrent use.
type Running struct {
	// b has the voices. Its list and members are not used.
	b blending

	members     []member       // one for each site that has ever had an upload
	memberOf    map[uint32]int // by site, an index in members
	uploads     int
	hospitals   int
	grouped     bool           // as in seating
	generations map[uint32]int // how many uploads are from each
	seats       [seatCount]tally
	seal        seal.Sum
}

// A member is a site's upload. Its record is nil if the site has none.
type member struct {
	record record
	site   uint32
	seat   seat
	seal   seal.Sum
}

// seats has the member's own seat, and allClinics too if it is a clinic.
func (m member) seats() seatSet {
	if m.seat.isHospital() {
		return 1 << m.seat
	}
	return 1<<m.seat | 1<<allClinics
}

// A tally counts the uploads of one seat, so that the ballots can be had without going through them.
type tally struct {
	uploads int
	// changes counts those that have come or gone in the current call of Advance.
	changes int
	// classes is all 0 for allClinics, which no ballot has.
	classes []classTally
}

// A classTally counts what the fields of a ballot with these names ask for.
type classTally struct {
	answering, skilled, knowing, scored int
}

// NewRunning starts from a shard that has no uploads.
func NewRunning(shape wire.Shape, halfLife uint32, rule wire.Rule) *Running {
	r := &Running{
		b:           blending{shape: shape, halfLife: halfLife, rule: rule, ballots: make([]ballot, shape.Classes)},
		memberOf:    map[uint32]int{},
		generations: map[uint32]int{},
	}
	r.b.scratch.fit(shape.Items)
	for s := range r.seats {
		r.seats[s] = tally{classes: make([]classTally, shape.Classes)}
	}
	r.seal = r.checksum()
	return r
}

// Bytes is about how much memory it holds.
func (r *Running) Bytes() int64 {
	const bytesPerSite = 72
	total := int64(bytesPerSite*len(r.members) + r.uploads*recordBytes(r.b.shape.Classes))
	for _, v := range r.b.voices {
		if v != nil {
			total += v.bytes()
		}
	}
	return total
}

// IsFor says whether it was made for these settings.
func (r *Running) IsFor(shape wire.Shape, halfLife uint32, rule wire.Rule) bool {
	return r.b.shape == shape && r.b.halfLife == halfLife && r.b.rule == rule
}

// Release lets other blends use its memory. It is of no further use.
func (r *Running) Release() {
	for s := range seat(seatCount) {
		r.b.dropVoice(s)
	}
}

// Become is Advance for a caller that has the whole list, and does not know what has changed.
func (r *Running) Become(uploads []Upload, fetch Fetch) (*Labels, error) {
	if err := r.check(sitesOf(uploads)); err != nil {
		return nil, err
	}
	stays := make([]bool, len(r.members))
	wanted := make(record, recordBytes(r.b.shape.Classes))
	var fresh []Upload
	for i := range uploads {
		u := &uploads[i]
		at, known := r.memberOf[u.Site]
		if known && checkForm(u, r.b.shape.Classes) == nil {
			stays[at] = true
			wanted.fill(u)
			if bytes.Equal(wanted, r.members[at].record) {
				continue
			}
		}
		fresh = append(fresh, *u)
	}
	var left []uint32
	for at, m := range r.members {
		if !stays[at] {
			left = append(left, m.site)
		}
	}
	return r.Advance(left, fresh, fetch)
}

// Advance takes out the uploads of the sites that have left, puts the given ones in place of any that their sites had,
// and returns the same labels as Blend would for all that it then has. Unless a class is trimmed, its cost does not grow with the uploads that stay.
// A site may have only one of the uploads. Nothing that they point to is kept. After an error it is of no further use.
func (r *Running) Advance(left []uint32, uploads []Upload, fetch Fetch) (*Labels, error) {
	sites := sitesOf(uploads)
	if err := r.check(slices.Concat(left, sites)); err != nil {
		return nil, err
	}
	var fresh records
	if err := fresh.encode(r.b.shape.Classes, uploads); err != nil {
		return nil, err
	}
	gone := r.remove(r.remove(nil, left), sites)
	if err := r.admit(sites, fresh); err != nil {
		return nil, err
	}
	base, err := r.fewestDoublings()
	if err != nil {
		return nil, err
	}
	r.fillBallots()
	r.b.divideClasses()
	r.subtract(gone, fetch)
	r.b.base = base
	for _, v := range r.b.voices {
		if v != nil {
			v.rebase(base)
		}
	}
	parts, err := r.missingParts(sites)
	if err == nil {
		err = r.b.fetchParts(parts, fetch)
	}
	if err != nil {
		return nil, err
	}
	labels := r.b.labels()
	if r.b.trimming != nil { // the clinics' totals are no longer those of their uploads
		r.b.trimming = nil
		r.b.dropClinics()
	}
	for s, v := range r.b.voices {
		if v != nil && v.pooled() && r.seats[s].uploads < fewestKeptMembers {
			r.b.dropVoice(seat(s))
		}
	}
	r.seal = r.checksum()
	return labels, nil
}

func sitesOf(uploads []Upload) []uint32 {
	sites := make([]uint32, len(uploads))
	for i := range uploads {
		sites[i] = uploads[i].Site
	}
	return sites
}

// remove takes the uploads of some sites out of the counts, though not yet out of the voices, and appends them to gone.
func (r *Running) remove(gone []member, sites []uint32) []member {
	for _, site := range sites {
		at, known := r.memberOf[site]
		if !known || r.members[at].record == nil {
			continue
		}
		m := r.members[at]
		r.members[at].record = nil
		r.members[at].seal = r.members[at].checksum()
		r.countInShard(m.record, -1)
		r.countInSeat(m, -1)
		gone = append(gone, m)
	}
	return gone
}

// admit counts and seats the new uploads of sites that now have none.
func (r *Running) admit(sites []uint32, fresh records) error {
	for i := range sites {
		r.countInShard(fresh.at(i), +1)
	}
	if grouped := r.hospitals > wire.HospitalGroups; grouped != r.grouped {
		if err := r.checkMembers(); err != nil {
			return err
		}
		r.grouped = grouped
		r.reseatHospitals()
	}
	for i, site := range sites {
		// The record is copied, since one that stays for long would otherwise keep all that came with it in memory.
		r.seat(site, append(record(nil), fresh.at(i)...))
	}
	return nil
}

// reseatHospitals is for when the hospitals have become too many for a voice each, or few enough again.
func (r *Running) reseatHospitals() {
	var hospitals []member
	for _, m := range r.members {
		if m.record != nil && m.record[poolAt] == wire.HospitalPool {
			r.countInSeat(m, -1)
			hospitals = append(hospitals, m)
		}
	}
	for s := range seat(wire.HospitalGroups) {
		r.b.dropVoice(s)
	}
	for _, m := range hospitals {
		r.seat(m.site, m.record)
	}
}

// seat gives a hospital that is a voice of its own the first empty seat. The labels do not depend on which one that is.
func (r *Running) seat(site uint32, upload record) {
	seats := seating{grouped: r.grouped}
	m := member{record: upload, site: site, seat: seats.next(upload[poolAt], upload[groupAt])}
	for upload[poolAt] == wire.HospitalPool && !r.grouped && r.seats[m.seat].uploads != 0 {
		m.seat++
	}
	r.place(m)
}

// place makes m the member of its site, and counts it in its seat.
func (r *Running) place(m member) {
	m.seal = m.checksum()
	if at, known := r.memberOf[m.site]; known {
		r.members[at] = m
	} else {
		r.memberOf[m.site] = len(r.members)
		r.members = append(r.members, m)
	}
	r.countInSeat(m, +1)
}

func (r *Running) countInShard(upload record, by int) {
	r.uploads += by
	if upload[poolAt] == wire.HospitalPool {
		r.hospitals += by
	}
	generation := upload.generation()
	r.generations[generation] += by
	if r.generations[generation] == 0 {
		delete(r.generations, generation)
	}
}

func (r *Running) countInSeat(m member, by int) {
	for s := range m.seats().all() {
		r.seats[s].uploads += by
		r.seats[s].changes++
	}
	quality, scored := m.record.quality(), m.record.scored()
	for c, code := range m.record.positives() {
		if code == 0 {
			continue
		}
		t := &r.seats[m.seat].classes[c]
		t.answering += by
		if scored {
			t.scored += by
		}
		if quality[c] != 0 {
			t.skilled += by
		}
		if code > wire.OnePositiveCode {
			t.knowing += by
		}
	}
}

// fewestDoublings also refuses what could overflow the sums.
func (r *Running) fewestDoublings() (uint32, error) {
	if r.uploads > maxUploads {
		return 0, fmt.Errorf("blending %d uploads: the limit is %d", r.uploads, maxUploads)
	}
	oneOfEach := make([]Upload, 0, len(r.generations))
	for generation := range r.generations {
		oneOfEach = append(oneOfEach, Upload{Generation: generation})
	}
	return fewestDoublings(r.b.halfLife, oneOfEach)
}

// subtract takes uploads out of their voices, or drops those voices for which starting again is cheaper.
// A voice of one upload has no totals to add to, so it is dropped at any change.
func (r *Running) subtract(gone []member, fetch Fetch) {
	for s, v := range r.b.voices {
		t := &r.seats[s]
		if v != nil && (t.changes >= t.uploads || t.changes > 0 && !v.pooled()) {
			r.b.dropVoice(seat(s))
		}
		t.changes = 0
	}
	var parts []part
	for _, m := range gone {
		parts = appendPart(parts, m, &r.b.voices, subtract)
	}
	if err := r.b.fetchParts(parts, fetch); err != nil {
		// A payload that left the version long ago may have been reclaimed. Starting again does not need it.
		for _, m := range gone {
			for s := range m.seats().all() {
				r.b.dropVoice(s)
			}
		}
	}
}

// appendPart appends a member's part in those of the voices that it belongs to, if there are any.
func appendPart(parts []part, m member, voices *[seatCount]*voice, sign sign) []part {
	p := part{voices: voicesOf(m.seat, voices), record: m.record, sign: sign}
	if p.voices == [2]*voice{} {
		return parts
	}
	return append(parts, p)
}

// missingParts makes an empty voice for each seat that needs one. It returns all the uploads of those,
// and for the other voices the uploads of the sites that have just changed.
func (r *Running) missingParts(changed []uint32) (parts []part, err error) {
	for _, site := range changed {
		parts = appendPart(parts, r.members[r.memberOf[site]], &r.b.voices, add)
	}
	var empty [seatCount]*voice
	anyEmpty := false
	for s := range seat(seatCount) {
		if r.b.voices[s] == nil && r.seats[s].uploads != 0 && r.b.division.uses(s) {
			empty[s] = r.b.startVoice(s, r.seats[s].uploads)
			anyEmpty = true
		}
	}
	if !anyEmpty {
		return parts, nil
	}
	for _, m := range r.members {
		if m.record != nil {
			parts = appendPart(parts, m, &empty, add)
		}
	}
	return parts, r.checkMembers()
}

func (r *Running) fillBallots() {
	clear(r.b.ballots)
	for s := range r.seats {
		for c, t := range r.seats[s].classes {
			if t.answering != 0 {
				r.b.ballots[c].answering |= 1 << s
			}
			if t.skilled != 0 {
				r.b.ballots[c].skilled |= 1 << s
			}
			if !seat(s).isHospital() {
				r.b.ballots[c].skilledClinics += t.skilled
			}
			if t.scored != 0 {
				r.b.ballots[c].scored |= 1 << s
			}
			if t.knowing != 0 {
				r.b.ballots[c].knowing |= 1 << s
			}
		}
	}
}
