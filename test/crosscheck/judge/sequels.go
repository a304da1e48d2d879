package judge

import (
	"fmt"
	"math"
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

const (
	keepsAll   = "a new history has all that was seen before its backup or override began"
	oneInstant = "a new history begins at one instant of the old"
	newNumbers = "a new history uses no number twice"
	beginsAnew = "a new history gives no shard's old version as the newest"
	inDoubt    = "an override numbers apart only what its node got in its last moment"

	// The docs speak of "the last moment before the loss", and give no time, so this one is ours.
	lastMomentS = 1.0
)

// A sequel judges an incarnation that began with a restore or an override. It finds the instant of the first incarnation from which
// that one goes on, and then holds it to every rule, as if the rest of the first had never been.
type sequel struct {
	*Verdict
	record.Sequel
	ops                     [][]*record.Op // by exchange
	lastKept, firstLost     float64        // when the last upload that is kept was sent, and the first that is lost was answered
	doubts, doubtedReceipts int            // the versions that were in doubt, and the receipts among them
}

func (v *Verdict) sequels(ops []*record.Op) (all []*sequel) {
	before := 0
	for _, s := range v.record.Sequels {
		all = append(all, &sequel{Verdict: &Verdict{Rules: map[string]*Tally{}, record: v.record}, Sequel: s,
			ops: make([][]*record.Op, len(v.record.Exchanges)), firstLost: math.Inf(1)})
		all[len(all)-1].expect(s.Incarnation > before, newNumbers, nil, "history %d follows %d", s.Incarnation, before)
		before = s.Incarnation
	}
	for _, op := range ops {
		if op.Sequel > 0 && op.Kind != record.Probe {
			all[op.Sequel-1].ops[op.Exchange] = append(all[op.Sequel-1].ops[op.Exchange], op)
		}
	}
	return all
}

func (s *sequel) check(exchange int, old *history) {
	ops := s.ops[exchange]
	if exchange == record.Brief { // all else is past its retention
		before := slices.DeleteFunc(slices.Clone(old.ops), func(op *record.Op) bool { return op.End > s.From })
		(&history{Verdict: s.Verdict, x: old.x, ops: append(before, ops...)}).checkModels()
		return
	}
	kept, doubted := make([]int, old.x.Shards), make([]int, old.x.Shards)
	for _, op := range ops {
		switch {
		case op.Reason != "":
		case op.Version < record.IncarnationSpan:
			kept[op.Shard] = max(kept[op.Shard], op.Version)
		case s.Struck && s.FirstInDoubt() <= op.Version && op.Version < s.Incarnation*record.IncarnationSpan:
			doubted[op.Shard] = max(doubted[op.Shard], op.Version-s.FirstInDoubt()+1)
		}
	}
	s.checkBeginning(ops)
	if !s.checkEnds(old, kept, doubted) {
		return
	}
	h := s.inherit(old, kept, doubted)
	renumbered := s.renumber(h, ops)
	s.inheritDoubts(h, renumbered)
	s.checkInstant(h, kept, ops)
	h.absorb(renumbered)
	h.check()
}

// checkBeginning requires that every shard, with or without uploads, is at the incarnation's first version or beyond.
func (s *sequel) checkBeginning(ops []*record.Op) {
	first := s.Incarnation * record.IncarnationSpan
	for _, op := range ops {
		switch {
		case op.Kind == record.Newest && (op.Reason == "" || op.Reason == record.NotModified || op.Reason == "no_version"):
			s.expect(op.Version >= first, beginsAnew, op, "the first is %d", first)
		case op.Kind == record.Instant && op.Reason == "":
			s.expect(slices.Min(op.Versions) >= first, beginsAnew, op, "the first is %d", first)
		}
	}
}

// certain is the time up to which all that had been seen must be kept, under some number.
func (s *sequel) certain() float64 {
	if s.Led {
		return s.To
	}
	return s.From
}

// checkEnds holds the last version that each shard has kept against the old incarnation.
func (s *sequel) checkEnds(old *history, kept, doubted []int) bool {
	for i, number := range kept {
		shard := &old.shards[i]
		seen := shard.seen.at(s.certain())
		s.expect(number+doubted[i] >= seen, keepsAll, nil, "shard %d ends at %d and %d in doubt, and %d had been seen", i, number, doubted[i], seen)
		if s.doubts += doubted[i]; doubted[i] > 0 {
			seen = shard.seen.at(s.From - lastMomentS)
			s.expect(number >= seen, inDoubt, nil, "shard %d keeps its numbers up to %d, and %d had long been seen", i, number, seen)
		}
		if !s.expect(number < len(shard.versions) && shard.versions[number].earliest < s.To, oneInstant, nil, "shard %d ends at %d", i, number) {
			return false
		}
	}
	return true
}

// inheritDoubts notes the receipts that were in doubt. Each must have been sent in the old incarnation, before its node was stopped.
// A version that had been seen by then may get a new number, and nothing else about it may change.
func (s *sequel) inheritDoubts(h *history, ops []*record.Op) {
	for _, op := range ops {
		if op.Reason != "" || op.Kind != record.Send && op.Kind != record.LookUp || !h.shards[op.Shard].inDoubt(op.Version) || h.receipts[identityOf(op.Upload)] != nil {
			continue
		}
		sent := h.old.sent[op.Upload]
		s.expect(sent > 0 && sent < s.To, inDoubt, op, "it had not been sent by then")
		h.noteReceipt(op, sent)
		h.receipts[identityOf(op.Upload)].known = s.To
		s.doubtedReceipts++
	}
	for i := range h.shards {
		shard, was := &h.shards[i], &h.old.shards[i]
		for n := shard.kept + 1; n <= min(shard.kept+shard.doubted, was.seen.at(s.To)); n++ {
			now, then := shard.receipts[n], was.receipts[n]
			same := now == nil && then == nil || now != nil && then != nil && now.Upload == then.Upload
			s.expect(same, keepsAll, nil, "shard %d has another upload in the place of version %d", i, n)
		}
	}
}

// checkInstant requires that what all the shards have kept was there at one time.
func (s *sequel) checkInstant(h *history, kept []int, ops []*record.Op) {
	old := h.old
	for _, op := range old.ops {
		if op.Kind == record.Instant && op.Reason == "" && op.End > s.From && op.Start < s.To {
			s.expect(atMost(op.Versions, kept) || atMost(kept, op.Versions), oneInstant, nil, "against the list of shards [%s]", s.when(op.Start))
		}
	}
	for _, r := range h.receipts {
		s.lastKept = max(s.lastKept, r.sent)
		s.expect(true, keepsAll, nil, "")
	}
	for id, r := range old.receipts {
		if h.receipts[id] == nil {
			s.firstLost = min(s.firstLost, r.known)
		}
	}
	s.expect(s.lastKept < s.firstLost, oneInstant, nil, "an upload is kept that was sent %.3f s after one that is lost had its receipt", s.lastKept-s.firstLost)
	// One generation may have ended since, but no second without uploads.
	if i := slices.IndexFunc(ops, func(op *record.Op) bool { return op.Kind == record.Instant && op.Reason == "" }); i >= 0 {
		first := ops[i]
		for _, op := range ops { // under load, uploads may have come before that read, and their versions then show the generation
			if s.Struck && op.Kind == record.Earlier && op.Reason == "" && op.Version > s.Incarnation*record.IncarnationSpan && op.Clock < first.Clock {
				first = op
			}
		}
		s.expect(first.Clock >= old.clock.at(s.From) && first.Clock-1 <= old.ceiling(s.To), oneInstant, first, "the generation was %d", old.clock.at(s.From))
		// The incarnation's own clock is judged only from that read on.
		s.expect(float64(ops[i].Clock-first.Clock) <= 1+(ops[i].End-s.From)/old.x.PeriodS, oneInstant, ops[i], "the generation had been %d", first.Clock)
	}
}

func atMost(a, b []int) bool {
	for i := range a {
		if a[i] > b[i] {
			return false
		}
	}
	return true
}

// inherit gives the old incarnation as far as it is kept.
func (s *sequel) inherit(old *history, kept, doubted []int) *history {
	h := newHistory(s.Verdict, old.x)
	h.calibrations = old.calibrations
	h.old = old
	for _, was := range old.scores {
		// As with withdrawals below, one that was under way may have been kept.
		op := *was
		if op.End > s.From {
			op.Reason = record.Silent
		}
		if op.Start < s.To {
			h.scores = append(h.scores, &op)
		}
	}
	for i, number := range kept {
		shard := &h.shards[i]
		shard.kept, shard.base = number, s.Incarnation*record.IncarnationSpan
		shard.doubted, shard.firstInDoubt = doubted[i], s.FirstInDoubt()
		shard.seen.raise(s.To, number+doubted[i])
		for n := 1; n <= number; n++ {
			shard.clocks[n], shard.sums[n] = old.shards[i].clocks[n], old.shards[i].sums[n]
			if was := old.shards[i].receipts[n]; was != nil {
				r := *was
				r.status, r.end = "live", 0
				shard.receipts[n], h.receipts[identityOf(r.Upload)] = &r, &r
			}
		}
	}
	for site, was := range old.withdrawals {
		// What was asked for after the instant never happened, and what was under way may have.
		w, never := *was, math.Inf(1)
		if w.done > s.From {
			w.done = never
		}
		if w.undoing > s.To {
			w.undoing = never
		}
		if w.undone > s.From {
			w.undone = never
		}
		if w.asked < s.To {
			h.withdrawals[site] = &w
		}
	}
	return h
}

// renumber closes the gaps in each shard's numbers, in which nothing may lie.
// The incarnation's first version takes the place of the one before it, and so must have the same list, generation and labels.
func (s *sequel) renumber(h *history, ops []*record.Op) (closed []*record.Op) {
	for _, was := range ops {
		op, clear := *was, true
		place := func(i, number int) int {
			switch shard := &h.shards[i]; {
			case number >= shard.base:
				return number - shard.base + shard.kept + shard.doubted
			case shard.firstInDoubt <= number && number < shard.firstInDoubt+shard.doubted:
				return number - shard.firstInDoubt + shard.kept + 1
			case number > shard.kept:
				clear = false
			}
			return number
		}
		op.Version, op.EndVersion, op.Versions = place(op.Shard, op.Version), place(op.Shard, op.EndVersion), nil
		for i, number := range was.Versions {
			op.Versions = append(op.Versions, place(i, number))
		}
		s.expect(clear || op.Reason == "no_version" || op.Kind == record.ReceiptStatus && op.Reason == "not_found" || !op.Answered(), newNumbers, was, "")
		if clear {
			closed = append(closed, &op)
		}
	}
	return closed
}

// report adds the sequel's tallies to a verdict, under names of their own.
func (s *sequel) report(v *Verdict) {
	for rule, t := range s.Rules {
		sum := v.tally("afterwards: " + rule)
		sum.Checked, sum.Broken = sum.Checked+t.Checked, sum.Broken+t.Broken
		for _, example := range t.Examples[:min(len(t.Examples), 3)] {
			sum.Examples = append(sum.Examples, s.Name+": "+example)
		}
	}
	v.Notes = append(v.Notes, fmt.Sprintf("%s, of %.1f s [%s]: %d versions, and %d new receipts; in doubt were %d versions, %d of them uploads",
		s.Name, s.To-s.From, v.when(s.From), s.Versions, s.Receipts-s.doubtedReceipts, s.doubts, s.doubtedReceipts))
}
