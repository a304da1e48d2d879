package judge

import (
	"fmt"
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

const (
	resumeS = 3.0 // promised
	refuseS = 5.0 // promised

	// The promises give no time for coming back from the loss of a majority, so this one is ours.
	recoverS = 30.0
	// A fault is recorded once it is wholly in force, which takes a moment.
	onsetS = 1.5
)

// calm says whether an operation was well clear of every fault.
func (v *Verdict) calm(op *record.Op) bool {
	return !slices.ContainsFunc(v.record.Faults, func(f record.Fault) bool { return op.End > f.Begin-onsetS && op.Start < f.End+resumeS })
}

// wasDown says whether a node was down between a time and the beginning of a fault. One that was only slow was not.
func (v *Verdict) wasDown(node int, since float64, f record.Fault) bool {
	return slices.ContainsFunc(v.record.Faults, func(before record.Fault) bool {
		return slices.Contains(before.Down, node) && !slices.Contains(before.Slow, node) && before.Begin < f.Begin && since < before.End
	})
}

// notRunning says whether an operation found nothing listening, as its node was being killed or started.
func (v *Verdict) notRunning(op *record.Op) bool {
	return op.Unreached && slices.ContainsFunc(v.record.Faults, func(f record.Fault) bool {
		return slices.Contains(f.Down, op.Node) && op.End > f.Begin-onsetS && op.Start < f.End+onsetS
	})
}

// noteResent counts the requests that were resent. A request's frames share their site, node and start.
func (v *Verdict) noteResent(ops []*record.Op) {
	all, cutOff := map[[3]float64]bool{}, map[[3]float64]bool{}
	for _, op := range ops {
		if !op.Resent {
			continue
		}
		request := [3]float64{float64(op.Site), float64(op.Node), op.Start}
		all[request] = true
		if slices.ContainsFunc(v.record.Faults, func(f record.Fault) bool {
			return slices.Contains(f.CutOff, op.Node) && op.Start >= f.Begin && op.End < f.End
		}) {
			cutOff[request] = true
		}
	}
	v.Notes = append(v.Notes, fmt.Sprintf("%d requests were resent after a kept connection closed, %d of them to a cut-off node", len(all), len(cutOff)))
}

// noteRate says how heavy the load really was.
func (h *history) noteRate() {
	seconds, receiptStatuses := make([]int, int(h.record.End-h.record.Begin)+1), map[string]int{}
	for _, r := range h.receipts {
		if second := int(r.known - h.record.Begin); second < len(seconds) {
			seconds[second]++
		}
		receiptStatuses[r.status]++
	}
	slices.Sort(seconds)
	h.Notes = append(h.Notes, fmt.Sprintf("%d s with %d new receipts of %d values in the median second, and %d in the mean; their fates: %v",
		len(seconds), seconds[len(seconds)/2], h.x.Classes*h.x.Items, len(h.receipts)/len(seconds), receiptStatuses))
}

// checkGaps measures the time between new receipts in each shard of the pulse.
func (v *Verdict) checkGaps(pulse []*record.Op) {
	r := v.record
	times := make([][]float64, r.Exchanges[record.Pulse].Shards)
	for _, op := range pulse {
		if op.Kind == record.Send && op.Reason == "" && !op.Resent && op.End < r.End {
			times[op.Shard] = append(times[op.Shard], op.End)
		}
	}
	longest := make([]float64, len(r.Faults))
	for shard, ends := range times {
		last := r.Begin
		for _, end := range append(ends, r.End) {
			from, excused := last, false
			last = end
			for _, f := range r.Faults {
				if f.NoMajority && from < f.End+onsetS && end > f.Begin-onsetS {
					from, excused = max(from, f.End), true
				}
			}
			for i, f := range slices.Backward(r.Faults) {
				if f.Begin < end {
					longest[i] = max(longest[i], end-from)
					break
				}
			}
			if excused {
				v.expect(end-from <= recoverS, "P4 the cluster resumes by itself", nil, "shard %d: %.2f s [%s]", shard, end-from, v.when(from))
				continue
			}
			v.LongestGapS = max(v.LongestGapS, end-from)
			v.expect(end-from <= resumeS, "P4 every shard gives receipts again within 3 s", nil, "shard %d: %.2f s [%s]", shard, end-from, v.when(from))
		}
	}
	for i, f := range r.Faults {
		what := "longest gap"
		if f.NoMajority {
			what = "resumed after"
		}
		v.Notes = append(v.Notes, fmt.Sprintf("at %5.1f s for %4.1f s, %s %.2f s: %s", f.Begin-r.Begin, f.End-f.Begin, what, longest[i], f.Name))
	}
}

// checkFault looks at the requests that began while a fault was in force.
func (v *Verdict) checkFault(f record.Fault, ops []*record.Op) {
	for _, op := range ops {
		if op.Start < f.Begin || op.Start > f.End || op.Node < 0 || slices.Contains(f.Down, op.Node) {
			continue
		}
		// Only the pulse's uploads are sure to be new. A receipt that was issued earlier may be repeated by anyone.
		fresh := op.Kind == record.Newest || op.Kind == record.Send && op.Exchange == record.Pulse
		took := op.End - op.Start
		switch cutOff := slices.Contains(f.CutOff, op.Node); {
		case cutOff:
			if op.Kind == record.Status && f.NoMajority && op.Start > f.Begin+resumeS && op.End < f.End {
				v.expect(op.Reason == "" && !op.Serving && op.Detail != "", "P4 a cluster that waits says why", op, "")
			}
			if fresh && op.End < f.End {
				v.expect(!op.Answered(), "P4 a cut-off node gives no receipt and no newest version", op, "")
			}
			if (fresh || op.Kind == record.Send) && op.Start+refuseS < f.End {
				v.expect(took <= refuseS, "P4 a cut-off node refuses within 5 s", op, "%.2f s", took)
				v.SlowestRefusal = max(v.SlowestRefusal, took)
			}
			if op.Kind == record.Send && !op.Doomed && op.End < f.End {
				// A request that met a kept connection as it closed was resent, and this is the outcome of that. No other rule excuses it.
				v.expect(op.Reason != record.Silent || v.notRunning(op), "P4 a cut-off node does not just hang up", op, "")
			}
			if fresh && op.Start > f.Begin+refuseS && op.End < f.End {
				v.expect(op.Status != 0 && !op.Resent, "P4 a cut-off node gives a retryable reason", op, "")
			}
		case !f.NoMajority && op.Start > f.Begin+resumeS && op.End < f.End:
			// A broken frame may end the response before the rest of it has been read, so silence counts only for the others.
			v.expect((op.Answered() || op.Status == 429) && !(fresh && op.Resent) || op.Reason == record.Silent && op.Kind == record.Send && !fresh,
				"P4 after 3 s every node of the majority serves, labels too", op, "")
		}
	}
}

// checkUnderWay looks at the requests that a node already had when it was cut off. Their time runs from the cut.
func (v *Verdict) checkUnderWay(f record.Fault, ops []*record.Op) {
	for _, op := range ops {
		if op.Start >= f.Begin || op.End < f.Begin || f.Begin+refuseS > f.End || !slices.Contains(f.CutOff, op.Node) ||
			op.Kind != record.Send && (op.Kind != record.Newest || op.Reason == "") { // a slow export is recorded as reads that succeed
			continue
		}
		if !v.wasDown(op.Node, op.Start, f) {
			v.expect(op.End-f.Begin <= refuseS, "P4 a cut-off node refuses what was under way within 5 s", op, "%.2f s after the cut", op.End-f.Begin)
		}
	}
}

// noticeS is how long docs/troubleshooting.md gives the status to notice a slow node.
const noticeS = 3.0

// checkSlow looks at what the other nodes' status says while the largest minority is slow.
func (v *Verdict) checkSlow(f record.Fault, ops []*record.Op) {
	if len(f.Slow) == 0 {
		return
	}
	for _, op := range ops {
		if op.Kind != record.Status || op.Reason != "" || op.Start < f.Begin+noticeS || op.End > f.End || slices.Contains(f.Slow, op.Node) {
			continue
		}
		v.expect(op.Survives == 0 && !op.Healthy, "API the status does not count on a slow node", op, "")
		blamesAnother := slices.ContainsFunc(op.Slow, func(node int) bool { return !slices.Contains(f.Slow, node) })
		v.expect(!blamesAnother, "API a node that every receipt needs is not called slow", op, "")
	}
}
