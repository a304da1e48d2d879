package judge

import (
	"fmt"
	"math"
	"slices"

	"github.com/lanternway/logitx/crosscheck/record"
)

const (
	keepsAll   = "a new history has all that was seen before its backup or override began"
	oneInstant = "a new history begins at one instant of the old"
	newNumbers = "a new history uses no number twice"
)

// A sequel judges a history that began with a restore or an override. It finds the instant of the first history from which
// that one goes on, and then holds it to every rule, as if the rest of the first had never been.
type sequel struct {
	*Verdict
	record.Sequel
	ops                 [][]*record.Op // by exchange
	lastKept, firstLost float64        // when the last upload that is kept was sent, and the first that is lost was answered
}

func (v *Verdict) sequels(ops []*record.Op) (all []*sequel) {
	before := 0
	for _, s := range v.record.Sequels {
		all = append(all, &sequel{Verdict: &Verdict{Rules: map[string]*Tally{}, record: v.record}, Sequel: s,
			ops: make([][]*record.Op, len(v.record.Exchanges)), firstLost: math.Inf(1)})
		all[len(all)-1].expect(s.History > before, newNumbers, nil, "history %d follows %d", s.History, before)
		before = s.History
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
	if exchange == record.Brief { // all else has passed its horizon
		before := slices.DeleteFunc(slices.Clone(old.ops), func(op *record.Op) bool { return op.End > s.From })
		(&history{Verdict: s.Verdict, x: old.x, ops: append(before, ops...)}).checkModels()
		return
	}
	kept := make([]int, old.x.Shards)
	for _, op := range ops {
		if op.Reason == "" && op.Version < record.HistorySpan {
			kept[op.Shard] = max(kept[op.Shard], op.Version)
		}
	}
	if !s.checkInstant(old, kept, ops) {
		return
	}
	h := s.inherit(old, kept)
	h.absorb(s.renumber(h, ops))
	h.check()
}

// checkInstant holds the last version that each shard has kept against the old history.
func (s *sequel) checkInstant(old *history, kept []int, ops []*record.Op) bool {
	for i, number := range kept {
		shard := &old.shards[i]
		s.expect(number >= shard.seen.at(s.From), keepsAll, nil, "shard %d ends at %d, and %d had been seen", i, number, shard.seen.at(s.From))
		if !s.expect(number < len(shard.versions) && shard.versions[number].earliest < s.To, oneInstant, nil, "shard %d ends at %d", i, number) {
			return false
		}
	}
	for _, op := range old.ops {
		if op.Kind == record.Instant && op.Reason == "" && op.End > s.From && op.Start < s.To {
			s.expect(atMost(op.Versions, kept) || atMost(kept, op.Versions), oneInstant, nil, "against the list of shards [%s]", s.when(op.Start))
		}
	}
	for _, r := range old.receipts {
		if r.version <= kept[r.Shard] {
			s.lastKept = max(s.lastKept, r.sent)
			s.expect(true, keepsAll, nil, "")
		} else {
			s.firstLost = min(s.firstLost, r.known)
		}
	}
	s.expect(s.lastKept < s.firstLost, oneInstant, nil, "an upload is kept that was sent %.3f s after one that is lost had its receipt", s.lastKept-s.firstLost)
	// One generation may have ended since, but no second without uploads.
	if i := slices.IndexFunc(ops, func(op *record.Op) bool { return op.Kind == record.Instant && op.Reason == "" }); i >= 0 {
		s.expect(ops[i].Clock >= old.clock.at(s.From) && ops[i].Clock-1 <= old.ceiling(s.To), oneInstant, ops[i], "the generation was %d", old.clock.at(s.From))
	}
	return true
}

func atMost(a, b []int) bool {
	for i := range a {
		if a[i] > b[i] {
			return false
		}
	}
	return true
}

// inherit gives the old history as far as it is kept.
func (s *sequel) inherit(old *history, kept []int) *history {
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
		shard.kept, shard.base = number, s.History*record.HistorySpan
		shard.seen.raise(s.To, number)
		for n := 1; n <= number; n++ {
			shard.clocks[n], shard.sums[n] = old.shards[i].clocks[n], old.shards[i].sums[n]
			if was := old.shards[i].receipts[n]; was != nil {
				r := *was
				r.fate, r.end = "live", 0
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

// renumber closes the gap in each shard's numbers, in which nothing may lie.
func (s *sequel) renumber(h *history, ops []*record.Op) (closed []*record.Op) {
	for _, was := range ops {
		op, clear := *was, true
		place := func(i, number int) int {
			if shard := &h.shards[i]; number > shard.base {
				return number - shard.base + shard.kept
			} else if number > shard.kept {
				clear = false
			}
			return number
		}
		op.Version, op.EndVersion, op.Versions = place(op.Shard, op.Version), place(op.Shard, op.EndVersion), nil
		for i, number := range was.Versions {
			op.Versions = append(op.Versions, place(i, number))
		}
		s.expect(clear || op.Reason == "no_version" || !op.Answered(), newNumbers, was, "")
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
	v.Notes = append(v.Notes, fmt.Sprintf("%s, of %.1f s [%s]: %d versions, and %d new receipts", s.Name, s.To-s.From, v.when(s.From), s.Versions, s.Receipts))
}
