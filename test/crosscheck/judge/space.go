package judge

import (
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

// checkFull looks at the requests that began while disks had been full for a while. The fault takes at least the largest minority.
// If it leaves a majority with room, checkFault asks the full nodes to answer like the others.
func (v *Verdict) checkFull(f record.Fault, ops []*record.Op) {
	if len(f.Full) == 0 {
		return
	}
	type upload struct {
		exchange int
		record.Upload
	}
	receipted := map[upload]bool{}
	for _, op := range ops {
		if op.Kind == record.Send && op.Reason == "" && op.End < f.Begin {
			receipted[upload{op.Exchange, op.Upload}] = true
		}
		if op.Start < f.Begin+resumeS || op.Start > f.End || op.Node < 0 || slices.Contains(f.Down, op.Node) {
			continue
		}
		switch within := op.End < f.End; {
		case op.Kind == record.Status && within:
			named := !slices.ContainsFunc(f.Full, func(node int) bool { return !slices.Contains(op.Full, node) })
			v.expect(named && !op.Healthy && op.Survives == 0 && op.Serving != f.NoMajority, "API the status counts a full disk as failed", op, "")
		case !f.NoMajority:
		case op.Kind == record.Score && op.Exchange == record.Busy && within: // whose models are each sent once
			v.expect(!wasScored(op), "API with too little room, no new model is scored", op, "")
		case op.Kind == record.Send && op.Exchange == record.Pulse:
			// The docs give no time for this, so it is that of a cut-off node.
			if op.Start+refuseS < f.End {
				v.expect(op.Reason == "disk_full" && !op.Resent && op.End-op.Start <= refuseS, "API with too little room, a new upload is refused as disk_full within 5 s", op, "")
			}
		case op.Kind == record.Send && within && op.Damage == "" && receipted[upload{op.Exchange, op.Upload}]:
			prompt := op.End-op.Start < refuseS
			v.expect((op.Answered() || op.Status == 429) && (prompt || !op.Resent) || op.Reason == record.Silent && prompt, "API with too little room, retries go on", op, "")
		case slices.Contains([]string{record.Newest, record.Earlier, record.LookUp, record.ReceiptStatus, record.Content}, op.Kind) && within:
			v.expect(op.Answered() || op.Status == 429, "API with too little room, reads go on", op, "")
		}
	}
}

// crowdedGenerations in a row must have turned a site away before a shard gives up uploads that are all past the bound.
const crowdedGenerations = 3

// emptiedForRoom says whether full disks explain that a version is followed, in generation g, by one with no receipts.
func (h *history) emptiedForRoom(last version, g int, sum string) bool {
	fresh := func(r *receipt) bool { return r.Generation >= g-h.x.Bound }
	if sum != listSum(nil) || len(last.list) == 0 || slices.ContainsFunc(last.list, fresh) {
		return false
	}
	// A withdrawal empties such a shard too, unless it was asked for only after that generation.
	if leaving := h.withdrawnFrom(last, g, sum); leaving != nil && h.clock.at(h.withdrawals[leaving.Site].asked) <= g {
		return false
	}
	for crowded := g - crowdedGenerations; crowded < g; crowded++ {
		if !h.mayHaveBeenFull(crowded) {
			return false
		}
	}
	return true
}

// mayHaveBeenFull says whether one fault that filled disks can have overlapped a generation.
func (h *history) mayHaveBeenFull(generation int) bool {
	return slices.ContainsFunc(h.faults, func(f record.Fault) bool {
		return len(f.Full) > 0 && h.clock.at(f.Begin) <= generation && h.lastSeen[generation-1] <= f.End+resumeS
	})
}
