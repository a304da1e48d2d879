package blend

import (
	"errors"

	"github.com/lanternway/logitx/internal/base/checksum"
)

// Labels and sums may be kept for days, and nodes do not compare them with each other. So each is checksummed when it is
// made, and its checksum is tested before it is used again.

// ErrChanged means that sums are no longer as they were left, or that two blends of one list differ, which only bad memory can cause.
var ErrChanged = errors.New("what labels are made from has changed in memory")

// NewLabels gives labels their checksum, and keeps the slices.
func NewLabels(present, exact []byte) *Labels {
	l := &Labels{Present: present, Exact: exact}
	l.storedChecksum = l.checksum()
	return l
}

func (l *Labels) checksum() checksum.Sum { return checksum.Of(checksum.Of(0, l.Present), l.Exact) }

// Checksum is the one that the labels had when they were made.
func (l *Labels) Checksum() uint32 { return uint32(l.storedChecksum) }

// Intact says whether the labels, in both their forms, are still as they were made.
func (l *Labels) Intact() bool {
	compact := l.compact.Load()
	return l.storedChecksum == l.checksum() && (compact == nil || compact.storedChecksum == checksum.Of(0, compact.packed))
}

func (m *member) checksum() checksum.Sum {
	return checksum.Of(0, m.record).With(uint64(m.site)<<8|uint64(m.seat), checksum.Flag(m.hasUpload))
}

func (m *member) intact() bool { return m.storedChecksum == m.checksum() }

// checksum leaves out the members, which have checksums of their own, so that its cost does not grow with the list.
// It also leaves out the totals, which are most of the memory. Each twin has its own, so a bit that flips there
// is found as soon as it changes a label. A twin that rests has a checksum of them.
func (r *Running) checksum() checksum.Sum {
	var generations checksum.Sum // in no order
	for generation, count := range r.generations {
		generations += checksum.Sum(0).With(uint64(generation), uint64(count))
	}
	s := generations.With(uint64(r.b.shape.Classes), uint64(r.b.shape.Items), uint64(r.b.halfLife), uint64(r.b.rule), uint64(r.b.base),
		uint64(r.members.len()), uint64(r.members.records.each), uint64(r.uploads), uint64(r.hospitals), checksum.Flag(r.grouped), checksum.Flag(r.b.kept))
	s = checksum.Of(checksum.Of(s, r.seats[:]), r.classTallies)
	for c := 0; r.b.trimming != nil && c < len(r.b.trimming.tails); c++ {
		for _, tail := range r.b.trimming.tails[c] {
			s = checksum.Of(s, tail.keys).With(uint64(tail.stride), uint64(tail.flip))
		}
	}
	for i, v := range r.b.voices {
		if v != nil {
			s = checksum.Of(checksum.Of(checksum.Of(checksum.Of(s, v.classes), v.weights), v.values), v.valuesAreTrue)
			s = s.With(uint64(i), uint64(v.shape.Classes), uint64(v.shape.Items), uint64(v.base), uint64(v.uploads))
		}
	}
	return s
}

// checkSums leaves out the members.
func (r *Running) checkSums() error {
	if r.storedChecksum != r.checksum() {
		return ErrChanged
	}
	return nil
}

// checkSites tests the members of some sites. A site that seems to be new must not have a member whose key has gone astray.
func (r *Running) checkSites(sites []uint32) error {
	if r.members.len() == 0 {
		return nil
	}
	anyUnknown := false
	var mayBeUnknown [1024]bool // spares most members a search of the table
	for _, site := range sites {
		if at, known := r.members.find(site); !known {
			anyUnknown = true
			mayBeUnknown[site%uint32(len(mayBeUnknown))] = true
		} else if at < 0 || at >= r.members.len() {
			return ErrChanged
		} else if m := r.members.at(at); m.site != site || !m.intact() {
			return ErrChanged
		}
	}
	for i := 0; anyUnknown && i < r.members.len(); i++ {
		if site := r.members.heads[i].site; mayBeUnknown[site%uint32(len(mayBeUnknown))] && r.members.indexOf(site) != i {
			return ErrChanged
		}
	}
	return nil
}

// checkMembers is for those who go through all of them.
func (r *Running) checkMembers() error {
	for i := range r.members.len() {
		if m := r.members.at(i); !m.intact() {
			return ErrChanged
		}
	}
	return nil
}
