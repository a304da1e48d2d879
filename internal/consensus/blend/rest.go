package blend

import (
	"maps"
	"slices"
	"sync"

	"github.com/lanternway/logitx/internal/base/checksum"
)

// Twins are needed only while sums change. Between two versions, one of them and a checksum find a flipped bit as surely,
// in half the memory.

// Rest keeps one twin in place of two, until the next version copies it. That takes time in proportion to the memory,
// so it is for a shard that is not read often. It fails with ErrChanged if the twins differ, and they are then of no further use.
//
// Without keepHospitals, the next version fetches the payload of each hospital that is a voice by itself again.
// Beside 14 hospitals, that halves the memory once more.
func (t *Twins) Rest(keepHospitals bool) error {
	first, second := t.both[0], t.both[1]
	if second == nil {
		return nil
	}
	if !keepHospitals {
		first.dropHospitals()
		second.dropHospitals()
	}
	t.storedTotalsChecksum = first.totalsChecksum()
	if t.storedTotalsChecksum != second.totalsChecksum() || first.storedChecksum != second.storedChecksum || !first.members.equals(&second.members) {
		return ErrChanged
	}
	t.releaseSecond()
	return nil
}

// dropHospitals gives the rest a new checksum without testing the old, so it must be compared with its twin's.
func (r *Running) dropHospitals() {
	for s := range hospitalSeats.all() {
		if v := r.b.voices[s]; v != nil && v.uploads == 1 && !v.pooled() {
			r.b.dropVoice(s)
		}
	}
	r.storedChecksum = r.checksum()
}

// reusableTwins were second twins. Their memory is likely to be in the processor's cache still.
var reusableTwins = sync.Pool{New: func() any { return newRunning() }}

func (t *Twins) releaseSecond() {
	if second := t.both[1]; second != nil {
		second.Release()
		reusableTwins.Put(second)
		t.both[1] = nil
	}
}

// wake makes the second twin, if there is none.
func (t *Twins) wake() error {
	first := t.both[0]
	if t.both[1] != nil {
		return nil
	}
	if err := first.checkSums(); err != nil { // or the copy could go out of bounds
		return err
	}
	t.both[1] = reusableTwins.Get().(*Running)
	t.both[1].copyFrom(first)
	// This comes after the copy, so a bit that flips later is in only one twin. All else has checksums that were copied with it.
	if first.totalsChecksum() != t.storedTotalsChecksum {
		return ErrChanged
	}
	return nil
}

func (r *Running) totalsChecksum() (sum checksum.Sum) {
	for _, v := range r.b.voices {
		if v != nil && v.pooled() {
			sum = checksum.Of(sum, v.totals.memory)
		}
	}
	return sum
}

// copyFrom is for a Running that has no voices. It leaves out what each version works out anew.
func (r *Running) copyFrom(other *Running) {
	r.b.shape = other.b.shape
	r.b.halfLife = other.b.halfLife
	r.b.rule = other.b.rule
	r.b.base = other.b.base
	r.b.ballots = resize(r.b.ballots, len(other.b.ballots))
	r.b.trimming = other.b.trimming.clone()
	for s, v := range other.b.voices {
		if v != nil {
			r.b.voices[s] = v.clone()
		}
	}
	r.members.copyFrom(&other.members)
	r.uploads = other.uploads
	r.hospitals = other.hospitals
	r.grouped = other.grouped
	clear(r.generations)
	maps.Copy(r.generations, other.generations)
	r.seats = other.seats
	r.classTallies = append(r.classTallies[:0], other.classTallies...)
	r.storedChecksum = other.storedChecksum
}

func (v *voice) clone() *voice {
	c := newVoice(v.shape, v.classes, v.base, v.uploads)
	if v.pooled() {
		c.takeTotals()
		copy(c.totals.memory, v.totals.memory)
	}
	copy(c.weights, v.weights)
	copy(c.values, v.values)
	copy(c.valuesAreTrue, v.valuesAreTrue)
	return c
}

// clone allows a nil trimming.
func (t *trimming) clone() *trimming {
	if t == nil {
		return nil
	}
	c := &trimming{tails: make([][]tail, len(t.tails))}
	for class, tails := range t.tails {
		for _, tail := range tails {
			tail.keys = slices.Clone(tail.keys)
			c.tails[class] = append(c.tails[class], tail)
		}
	}
	return c
}
