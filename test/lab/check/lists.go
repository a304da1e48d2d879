package check

import (
	"cmp"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// version is a version that was read.
type version struct {
	number, generation uint64
	rule               wire.Rule
	reads              []history.Read // the one that was done first comes first
}

func (s *shard) gatherVersions() {
	slices.SortFunc(s.Reads, func(a, b history.Read) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Done, b.Done))
	})
	for reads := range runs(s.Reads, func(a, b *history.Read) bool { return a.Number == b.Number }) {
		first := &reads[0]
		if first.Number == 0 { // those that got none
			continue
		}
		v := version{number: first.Number, generation: uint64(first.Generation), rule: first.Rule, reads: reads}
		for _, r := range reads {
			if r.Generation != first.Generation || r.Receipts != first.Receipts {
				s.violate(ruleOneMeaning, "version %d had generation %d and %d receipts %v, and then %d and %d %v",
					v.number, first.Generation, first.Receipts, when(first.Call), r.Generation, r.Receipts, when(r.Call))
			}
			if r.Rule != first.Rule {
				s.violate(ruleOneMeaning, "version %d had rule %d %v, and then %d %v", v.number, first.Rule, when(first.Call), r.Rule, when(r.Call))
			}
			if r.Asked != 0 && r.Asked != r.Number {
				s.violate(ruleEarlier, "version %d was asked for and %d given %v", r.Asked, r.Number, when(r.Call))
			}
		}
		if n := len(s.versions); n > 0 && s.versions[n-1].generation > v.generation {
			s.violate(ruleGenerationFell, "version %d is of generation %d, and version %d of %d", s.versions[n-1].number, s.versions[n-1].generation, v.number, v.generation)
		}
		s.versions = append(s.versions, v)
	}
}

// checkLists walks the versions upwards, carrying the receipts that each must list, and has each one's labels recomputed.
func (s *shard) checkLists() {
	var live, listed []*upload
	var sums blender
	coming := s.receipts
	for i := range s.versions {
		if s.interrupted() != nil {
			return
		}
		v := &s.versions[i]
		for ; len(coming) > 0 && coming[0].version <= v.number; coming = coming[1:] {
			live = append(live, coming[0])
		}
		live = slices.DeleteFunc(live, func(u *upload) bool { return u.next != nil && u.next.version <= v.number })
		known := false
		read := s.agreedList(v)
		if read != nil {
			listed, known = s.checkListed(v, read, &sums, listed[:0])
			live = s.checkUnlisted(v, read, live, listed)
		} else {
			live = slices.DeleteFunc(live, func(u *upload) bool { return s.pastBound(u.Generation, v.generation) || s.lostBy(u, v.number) })
			listed, known = append(listed[:0], live...), s.listFollows(v)
			if first := &v.reads[0]; known && int(first.Receipts) != len(listed) {
				s.violate(ruleExactList, "version %d has %d receipts %v, but must have %d", v.number, first.Receipts, when(first.Call), len(listed))
			}
		}
		if known {
			s.checkCurrent(v, listed)
		}
		s.checkLabels(v, &sums, listed, known && (read != nil || !slices.ContainsFunc(listed, s.mayBeMuted)))
	}
}

// agreedList returns a read that has the version's list, or nil, having checked that all of them agree.
func (s *shard) agreedList(v *version) (first *history.Read) {
	// Two machines' records hold the same line as different entries.
	type line struct {
		history.Listed
		positives string
	}
	lines := func(r *history.Read) (all []line) {
		for _, i := range r.List.Append(nil) {
			positives, _ := s.WeightsOf(i, s.shape.Classes)
			all = append(all, line{s.Entries[i], string(positives)})
		}
		slices.SortFunc(all, func(a, b line) int { return cmp.Compare(a.Version, b.Version) })
		return all
	}
	for i := range v.reads {
		switch r := &v.reads[i]; {
		case !r.HasList:
		case first == nil:
			first = r
		case r.List != first.List && !s.sameEntries(r.List, first.List) && !slices.Equal(lines(r), lines(first)):
			s.violate(ruleOneMeaning, "version %d had one list %v and another %v", v.number, when(first.Call), when(r.Call))
		}
	}
	return first
}

func (s *shard) sameEntries(a, b history.List) bool {
	s.indexes = a.Append(s.indexes[:0])
	n := len(s.indexes)
	s.indexes = b.Append(s.indexes)
	return slices.Equal(s.indexes[:n], s.indexes[n:])
}

// listFollows says whether the receipts alone determine a version's list.
func (s *shard) listFollows(v *version) bool {
	if oldest := s.oldestAccepted(v.generation); oldest.least != oldest.most {
		return false
	}
	if s.unresolved == 0 {
		return len(s.withdrawals) == 0
	}
	for i := range s.uploads {
		if u := &s.uploads[i]; u.unresolved() && u.first.Sent <= v.reads[0].Done+s.Slack {
			return false
		}
	}
	return len(s.withdrawals) == 0
}

// checkListed checks that every line of a list belongs there. It returns their uploads, and whether that is all of them.
func (s *shard) checkListed(v *version, read *history.Read, sums *blender, listed []*upload) (_ []*upload, whole bool) {
	s.indexes = read.List.Append(s.indexes[:0])
	if len(s.indexes) != int(read.Receipts) {
		s.violate(ruleExactList, "version %d says that it has %d receipts, and lists %d %v", v.number, read.Receipts, len(s.indexes), when(read.Call))
	}
	for _, index := range s.indexes {
		u := s.entries[index]
		switch {
		case u == nil: // reported with the entry
			continue
		case u.mark == v:
			s.violate(ruleCountedOnce, "version %d lists %v twice %v", v.number, u, when(read.Call))
			continue
		case u.version > v.number:
			s.violate(ruleExactList, "version %d lists the later %v %v", v.number, u, when(read.Call))
		case u.absentFrom != 0:
			s.violate(ruleNeverReturns, "version %d lists %v %v, which version %d did not", v.number, u, when(read.Call), u.absentFrom)
		case u.next != nil && u.next.version <= v.number:
			s.violate(ruleOneVoice, "version %d lists %v %v, which %v had replaced", v.number, u, when(read.Call), u.next)
		case s.pastBound(u.Generation, v.generation):
			s.violate(ruleWithinBound, "version %d of generation %d lists %v %v", v.number, v.generation, u, when(read.Call))
		}
		if s.mayBeMuted(u) && s.followMutes(v, u, index) {
			sums.outdated = true
		}
		u.mark, u.lastListed, listed = v, max(u.lastListed, v.number), append(listed, u)
	}
	return listed, len(listed) == len(s.indexes)
}

// checkUnlisted checks that each live receipt that a list lacks has had a reason to leave. It returns the others.
func (s *shard) checkUnlisted(v *version, read *history.Read, live, listed []*upload) []*upload {
	return slices.DeleteFunc(live, func(u *upload) bool {
		if u.mark == v {
			return false
		}
		u.absentFrom = v.number
		// An upload that nobody saw may have replaced it, and expired in its turn.
		replacedUnseen := func(p *upload) bool {
			return p.unresolved() && p.Revision > u.Revision && (u.next == nil || p.Revision < u.next.Revision) &&
				p.first.Sent <= read.Done+s.Slack && s.mayBePastBound(p.Generation, v.generation)
		}
		if u.version == v.number ||
			!s.mayBePastBound(u.Generation, v.generation) && !s.mayBeWithdrawn(u.Site, read.Done) && !s.lostBy(u, v.number) && !u.anyPeer(replacedUnseen) {
			s.violate(ruleNeverDropped, "version %d of generation %d, with %d receipts, lacks %v %v", v.number, v.generation, len(listed), u, when(read.Call))
		}
		return true
	})
}

// checkCurrent checks that a version was not given as the newest after a tick or a withdrawal should have succeeded it.
func (s *shard) checkCurrent(v *version, listed []*upload) {
	var last *history.Call
	for i := range v.reads {
		if r := &v.reads[i]; r.Asked == 0 && (last == nil || r.Sent > last.Sent) {
			last = &r.Call
		}
	}
	if last == nil {
		return
	}
	now, by := s.clock.reached.before(last)
	var old, fresh *upload
	for _, u := range listed {
		if s.pastBound(u.Generation, now) {
			old = u
		} else if !s.mayBePastBound(u.Generation, now) {
			fresh = u
		}
		if len(s.withdrawals) > 0 && s.wasWithdrawn(u.Site, last.Sent) {
			s.violate(ruleWithdrawn, "version %d lists %v, and was the newest %v after the site's withdrawal", v.number, u, when(*last))
		}
	}
	if old != nil && fresh != nil {
		s.violate(ruleExpires, "version %d lists %v, and was the newest %v after generation %d had been seen %v", v.number, old, when(*last), now, by)
	}
}

// checkNumbering checks that every version has a cause: an upload, a tick, a withdrawal, a mute, a lower bound or a loss.
// An upload that counted twice shows here even if no reader saw it.
func (s *shard) checkNumbering() {
	spare := uint64(s.unresolved + len(s.withdrawals) + len(s.Mutes) + len(s.changes) + s.versionsOfLosses())
	previous, coming := version{number: uint64(s.Incarnation) << 22, generation: 1}, s.receipts
	for _, v := range s.versions {
		var receipts uint64
		for ; len(coming) > 0 && coming[0].version <= v.number; coming = coming[1:] {
			receipts++
		}
		ticks := v.generation - min(previous.generation, v.generation)
		if made := v.number - previous.number; made > receipts+ticks+spare {
			s.violate(ruleCountedOnce, "%d versions were made after %d and up to %d, by %d receipts, %d ticks and at most %d other causes",
				made, previous.number, v.number, receipts, ticks, spare)
		} else if made > receipts+ticks {
			spare -= made - receipts - ticks
		}
		previous = v
	}
}
