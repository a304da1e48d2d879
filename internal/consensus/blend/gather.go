package blend

import (
	"fmt"
	"slices"
	"sync"

	"github.com/lanternway/logitx/internal/wire"
)

// A blending is the work on one version. It is reused, so that a read allocates little but its labels.
type blending struct {
	shape    wire.Shape
	halfLife uint32
	rule     wire.Rule
	base     uint32 // the power of two that is divided out of every weight
	list     records
	// kept says that the voices are to serve later versions too.
	kept bool
	// recordAt gives the record of the part with an index, or nil if there is none that is intact.
	recordAt func(index int) record

	// These are set by formVoices.
	members  [seatCount][]int // indices in the list
	ballots  []ballot         // by class
	division division
	averaged seatSet   // the voices of the classes that have too few for a vote
	trimming *trimming // nil unless a class is trimmed

	voices  [seatCount]*voice
	scratch *scratch // nil between two versions
}

var reusableBlendings = sync.Pool{New: func() any { return new(blending) }}

func newBlending(shape wire.Shape, halfLife uint32, rule wire.Rule, uploads []Upload) (*blending, error) {
	base, err := fewestDoublings(halfLife, uploads)
	if err != nil {
		return nil, err
	}
	b := reusableBlendings.Get().(*blending)
	b.takeScratch()
	b.scratch.fit(shape)
	if err := b.list.encode(shape.Classes, uploads); err != nil {
		b.release()
		return nil, err
	}
	b.shape = shape
	b.halfLife = halfLife
	b.rule = rule
	b.base = base
	b.recordAt = b.list.at
	b.scratch.indices = len(uploads)
	return b, nil
}

func (b *blending) release() {
	for s := range b.voices {
		b.dropVoice(seat(s))
	}
	b.trimming = nil
	b.recordAt = nil
	b.releaseScratch()
	reusableBlendings.Put(b)
}

func (b *blending) dropVoice(s seat) {
	if b.voices[s] != nil {
		b.voices[s].release()
		b.voices[s] = nil
		if !s.isHospital() {
			b.trimming = nil // it has that voice's uploads
		}
	}
}

// formVoices divides the list into voices.
func (b *blending) formVoices() {
	hospitals := 0
	for i := range b.list.len() {
		if b.list.at(i)[poolAt] == wire.HospitalPool {
			hospitals++
		}
	}
	for s := range b.members {
		b.members[s] = b.members[s][:0]
	}
	b.ballots = resize(b.ballots, b.shape.Classes)
	clear(b.ballots)

	seats := seating{grouped: hospitals > wire.HospitalGroups}
	for i := range b.list.len() {
		r := b.list.at(i)
		s := seats.next(r[poolAt], r[groupAt])
		b.members[s] = append(b.members[s], i)
		if !s.isHospital() {
			b.members[allClinics] = append(b.members[allClinics], i)
		}
		enter(b.ballots, s, r.scored(), r.positives(), r.quality())
	}
	b.divideClasses()
	b.prepareTrimming()
}

// divideClasses follows the ballots in dividing the classes among the seats. It drops the kept voices that no longer serve.
func (b *blending) divideClasses() {
	b.division.set(b.ballots)
	b.averaged = averagedIn(b.ballots, b.rule)
	for s := range seat(seatCount) {
		v := b.voices[s]
		if v != nil && (!slices.Equal(v.classes, b.division.classesOf(s)) || !v.pooled() && b.needsTotals(s, v.uploads)) {
			b.dropVoice(s)
		}
	}
}

// averagedIn gives the voices of the classes that have too few for a vote.
func averagedIn(ballots []ballot, rule wire.Rule) (averaged seatSet) {
	for _, ballot := range ballots {
		if voters := ballot.voters(rule); voters.count() < VoicesForAVote {
			averaged |= voters
		}
	}
	return averaged
}

// needsTotals says whether a voice of so many uploads needs more than its values.
func (b *blending) needsTotals(s seat, uploads int) bool {
	return votesByTotals(s, uploads, b.averaged, b.trimming != nil) || b.kept && uploads >= fewestKeptMembers
}

// votesByTotals says whether the labels cannot be made from a voice's values. A single upload's are exact.
func votesByTotals(s seat, uploads int, averaged seatSet, isTrimming bool) bool {
	return averaged&(1<<s) != 0 && uploads > 1 || isTrimming && !s.isHospital()
}

func (b *blending) dropClinics() {
	for s := seat(wire.HospitalGroups); s < seatCount; s++ {
		b.dropVoice(s)
	}
}

// startVoice makes an empty voice for a seat that has so many uploads.
func (b *blending) startVoice(s seat, uploads int) *voice {
	b.voices[s] = newVoice(b.shape, b.division.classesOf(s), b.base, uploads)
	if b.needsTotals(s, uploads) {
		b.voices[s].addTotals()
	}
	return b.voices[s]
}

// A part is an upload that is to be added to its voices, or subtracted from them.
type part struct {
	// voices has that of the upload's own seat, and that of allClinics. Either may be nil.
	// A clinic needs both where only some classes are split, and its payload is still read only once.
	voices [2]*voice
	record record
	index  int // in the list, or among the members of a Running
	seat   seat
	leaves bool   // it is to be subtracted
	values []byte // set only while it is mixed
}

// startAnew makes an empty voice for each seat that needs one, and a part for each upload.
// Those of one voice come together, so that its totals stay in the processor's cache.
func (b *blending) startAnew() {
	for s, members := range b.members {
		if len(members) > 0 && b.division.uses(seat(s)) {
			b.startVoice(seat(s), len(members))
		}
	}
	parts := slices.Grow(b.scratch.parts[:0], b.list.len())
	for s := range allClinics {
		for _, i := range b.members[s] {
			parts = append(parts, part{voices: voicesOf(s, &b.voices), record: b.list.at(i), index: i, seat: s})
		}
	}
	b.scratch.parts = parts
}

// voicesOf picks those to which an upload in this seat belongs.
func voicesOf(s seat, voices *[seatCount]*voice) [2]*voice {
	if s.isHospital() {
		return [2]*voice{voices[s]}
	}
	return [2]*voice{voices[s], voices[allClinics]}
}

// awaitParts tells each voice how many of the parts are its own.
func (b *blending) awaitParts() {
	s := b.scratch
	clear(s.awaited[:])
	for i := range s.parts {
		for which, v := range s.parts[i].voices {
			if v != nil {
				s.awaited[s.parts[i].seatOf(which)]++
			}
		}
	}
}

// seatOf gives that of one of the part's two voices.
func (p *part) seatOf(which int) seat { return [...]seat{p.seat, allClinics}[which] }

func (b *blending) mixContents(parts []part, contents []wire.Content) error {
	for i, content := range contents {
		content = content.Widened(b.shape)
		if len(content) != b.shape.ContentBytes() {
			return fmt.Errorf("blending the upload of version %d: it has %d bytes, not %d", parts[i].record.version(), len(content), b.shape.ContentBytes())
		}
		parts[i].values = content.Values(b.shape.Classes)
	}
	return b.mix(parts)
}

// mix gives each voice its parts together, as far as they are neighbours.
func (b *blending) mix(parts []part) error {
	for _, p := range parts {
		if err := p.record.checkWeights(); err != nil {
			return fmt.Errorf("blending the upload of version %d: %w", p.record.version(), err)
		}
	}
	for which := range len(part{}.voices) {
		for rest := parts; len(rest) > 0; {
			v, count := rest[0].voices[which], 1
			for count < len(rest) && rest[count].voices[which] == v {
				count++
			}
			if v != nil {
				s := rest[0].seatOf(which)
				b.scratch.awaited[s] -= count
				votesAsItIs := b.scratch.awaited[s] == 0 && (b.trimming == nil || s.isHospital()) && b.averaged&(1<<s) == 0
				v.mix(rest[:count], votesAsItIs, b.halfLife, b.scratch)
				if votesAsItIs && !b.kept {
					v.releaseTotals() // to the next voice
				}
			}
			rest = rest[count:]
		}
	}
	if b.trimming != nil {
		b.trimming.note(parts, b.shape, b.scratch)
	}
	return nil
}
