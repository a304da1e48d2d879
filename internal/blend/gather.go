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
	base     uint32 // the power of two that is divided out of every weight
	list     records

	// These are set by formVoices.
	members  [seatCount][]int // indices in the list
	ballots  []ballot         // by class
	division division

	// voices is complete after gather. Before that it may hold voices that were kept from an earlier version.
	voices [seatCount]*voice

	unmatched map[uint64]int
	scratch   scratch
}

var spareBlendings = sync.Pool{New: func() any { return &blending{unmatched: map[uint64]int{}} }}

func newBlending(shape wire.Shape, halfLife uint32, uploads []Upload) (*blending, error) {
	base, err := fewestDoublings(halfLife, uploads)
	if err != nil {
		return nil, err
	}
	b := spareBlendings.Get().(*blending)
	if err := b.list.encode(shape.Classes, uploads); err != nil {
		b.release()
		return nil, err
	}
	b.shape = shape
	b.halfLife = halfLife
	b.base = base
	b.scratch.fit(shape.Items)
	return b, nil
}

func (b *blending) release() {
	for s := range b.voices {
		b.dropVoice(seat(s))
	}
	spareBlendings.Put(b)
}

func (b *blending) dropVoice(s seat) {
	if b.voices[s] != nil {
		b.voices[s].release()
		b.voices[s] = nil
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
		enter(b.ballots, s, r.positives(), r.quality())
	}
	b.divideClasses()
	for s := range b.members {
		if !b.division.uses(seat(s)) {
			b.members[s] = b.members[s][:0]
		}
	}
}

// divideClasses follows the ballots in dividing the classes among the seats. It drops the kept voices that have other classes.
func (b *blending) divideClasses() {
	b.division.set(b.ballots)
	for s, v := range b.voices {
		if v != nil && !slices.Equal(v.classes, b.division.classesOf(seat(s))) {
			b.dropVoice(seat(s))
		}
	}
}

// A part is an upload that is to be added to a voice, or subtracted from it.
type part struct {
	voice  *voice
	record record
	sign   sign
	index  int // in the list, of an upload that is added
}

// gather fetches the payloads that the voices lack. After an error the voices are of no use.
func (b *blending) gather(fetch Fetch) error {
	leaving, joining := b.changesToKeptVoices()
	if err := b.fetchParts(leaving, fetch); err != nil {
		// A payload that left the version long ago may have been reclaimed. Starting again does not need it.
		for s := range b.voices {
			b.dropVoice(seat(s))
		}
		joining = joining[:0]
	}
	for _, v := range b.voices {
		if v != nil {
			v.rebase(b.base)
		}
	}
	return b.fetchParts(b.startAnew(joining), fetch)
}

// changesToKeptVoices returns what would bring the kept voices up to date. It drops those for which starting again is cheaper,
// and a voice of one upload after any change, since that has no totals to add to.
func (b *blending) changesToKeptVoices() (leaving, joining []part) {
	for s, v := range b.voices {
		if v == nil {
			continue
		}
		gone, fresh := v.difference(b.list, b.members[s], b.unmatched)
		changes := len(gone) + len(fresh)
		if changes >= len(b.members[s]) || (changes > 0 && !v.pooled()) {
			b.dropVoice(seat(s))
			continue
		}
		for _, i := range gone {
			leaving = append(leaving, part{voice: v, record: v.members.at(i), sign: subtract})
		}
		for _, i := range fresh {
			joining = append(joining, part{voice: v, record: b.list.at(i), sign: add, index: i})
		}
	}
	return leaving, joining
}

// startAnew makes an empty voice for each seat that needs one, and appends all of their uploads to joining.
func (b *blending) startAnew(joining []part) []part {
	for s, members := range b.members {
		if b.voices[s] != nil || len(members) == 0 {
			continue
		}
		b.voices[s] = newVoice(b.shape, b.division.classesOf(seat(s)), b.base, len(members) > 1)
		for _, i := range members {
			joining = append(joining, part{voice: b.voices[s], record: b.list.at(i), sign: add, index: i})
		}
	}
	return joining
}

// fetchParts makes a single call to fetch, since that may have to ask a peer.
func (b *blending) fetchParts(parts []part, fetch Fetch) error {
	if len(parts) == 0 {
		return nil
	}
	digests := make([]wire.Digest, len(parts))
	for i, p := range parts {
		digests[i] = p.record.digest()
	}
	var bad error
	fetched := 0
	err := fetch(digests, func(i int, content wire.Content) {
		fetched++
		if len(content) != b.shape.ContentBytes() {
			bad = fmt.Errorf("blending the upload of version %d: it has %d bytes, not %d", parts[i].record.version(), len(content), b.shape.ContentBytes())
		} else if err := b.mix(parts[i], content.Values(b.shape.Classes)); err != nil {
			bad = err
		}
	})
	switch {
	case err != nil:
		return fmt.Errorf("fetching uploads to blend: %w", err)
	case fetched != len(parts):
		return fmt.Errorf("fetching uploads to blend: got %d of %d", fetched, len(parts))
	}
	return bad
}

func (b *blending) mix(p part, values []byte) error {
	if err := p.record.checkWeights(); err != nil {
		return fmt.Errorf("blending the upload of version %d: %w", p.record.version(), err)
	}
	p.voice.mix(p.record, values, p.sign, b.halfLife, b.scratch.values)
	return nil
}
