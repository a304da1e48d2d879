package check

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/logitx/test/lab/history"
)

const (
	// refuseWithin is how long a cut-off node may take to refuse.
	refuseWithin = 5 * time.Second
	// settling is allowed for a fault to take hold: signals and packets already on their way.
	settling = 250 * time.Millisecond
)

type span struct{ from, to time.Duration }

func (s span) covers(c *history.Call) bool { return s.from <= c.Sent && c.Done <= s.to }

// outages is when the faults leave a node, or the whole cluster, unable to answer.
type outages struct {
	// cutOff is by node. While halted, a node cannot refuse either.
	cutOff, halted map[uint16][]span
	noMajority     []span
}

func newOutages(r *history.Record) *outages {
	o := &outages{cutOff: map[uint16][]span{}, halted: map[uint16][]span{}}
	out := map[uint16][]span{}
	var cuts []span
	countable := time.Duration(math.MaxInt64) // until when the record shows what a majority is
	for _, f := range r.Faults {
		inner := span{f.From + r.Slack + settling, f.To - r.Slack}
		switch f.Do {
		case "isolate":
			if r.Nodes == 1 {
				continue
			}
			o.cutOff[f.Node] = append(o.cutOff[f.Node], inner)
		case "kill", "powercut", "reboot", "pause", "wipe", "rollback":
			// It had begun to take hold before From, and a start takes a while after To.
			o.halted[f.Node] = append(o.halted[f.Node], span{f.From - refuseWithin, f.To + refuseWithin})
		case history.Unhealthy:
		case history.Membership:
			countable = min(countable, f.From-r.Slack)
			continue
		default:
			continue
		}
		out[f.Node], cuts = append(out[f.Node], inner), append(cuts, inner)
	}
	votes := votesOf(r, out)
	for _, v := range votes {
		if v.mayMoveFrom != never {
			cuts = append(cuts, span{v.mayMoveFrom, v.mayMoveFrom})
		}
	}
	for _, between := range piecesOf(cuts) {
		if between.Done > countable {
			break
		}
		left := len(votes)
		for _, v := range votes {
			if v.isOut(out, &between) {
				left--
			}
		}
		switch n := len(o.noMajority); {
		case 2*left > len(votes) || len(votes) == 0:
		case n > 0 && o.noMajority[n-1].to == between.Sent:
			o.noMajority[n-1].to = between.Done
		default:
			o.noMajority = append(o.noMajority, span{between.Sent, between.Done})
		}
	}
	return o
}

func covered(spans []span, c *history.Call) bool {
	return slices.ContainsFunc(spans, func(s span) bool { return s.covers(c) })
}

// checkRead checks a call that no node can answer without hearing from a majority.
func (o *outages) checkRead(f *findings, what string, c *history.Call) {
	switch {
	case c.Outcome != history.OK && !c.Outcome.Decided():
	case covered(o.cutOff[c.Node], c):
		f.violate(ruleCutOffRefuses, "%s was answered %v by a node that was cut off", what, when(*c))
	case covered(o.noMajority, c):
		f.violate(ruleNeedsMajority, "%s was answered %v while there was no sound majority", what, when(*c))
	}
	o.checkHang(f, what, c)
}

func (o *outages) checkHang(f *findings, what string, c *history.Call) {
	if c.Limited || c.Done-c.Sent <= refuseWithin {
		return
	}
	for _, cut := range o.cutOff[c.Node] {
		from, to := max(cut.from, c.Sent), min(cut.to, c.Done)
		if to-from > refuseWithin && !slices.ContainsFunc(o.halted[c.Node], func(h span) bool { return h.from < to && from < h.to }) {
			f.violate(ruleCutOffHangs, "%s %v waited %v at a node that was cut off", what, when(*c), to-from)
			f.LongestHang = max(f.LongestHang, to-from)
		}
	}
}

func (s *shard) checkOutages() {
	o := s.outages
	if len(o.cutOff) == 0 && len(o.noMajority) == 0 {
		return
	}
	for i := range s.Reads {
		if r := &s.Reads[i]; r.Asked == 0 {
			o.checkRead(&s.findings, "a read of the newest version", &r.Call)
		}
	}
	for i := range s.Attempts {
		o.checkHang(&s.findings, "an upload", &s.Attempts[i].Call)
	}
	// Repeating a receipt needs no majority; issuing one does.
	for _, u := range s.receipts {
		if u.receipt == nil {
			continue
		}
		whole := history.Call{Sent: u.first.Sent, Done: u.receipt.Done, Node: u.receipt.Node}
		elsewhere := func(a history.Attempt) bool { return !a.Lookup && a.Node != whole.Node && a.Sent <= whole.Done }
		switch {
		case covered(o.cutOff[whole.Node], &whole) && !slices.ContainsFunc(u.attempts, elsewhere):
			s.violate(ruleCutOffRefuses, "%v was accepted %v by a node that was cut off", u, when(whole))
		case covered(o.noMajority, &whole):
			s.violate(ruleNeedsMajority, "%v was accepted %v while there was no sound majority", u, when(whole))
		}
	}
}
