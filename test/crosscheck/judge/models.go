package judge

import (
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/record"
	"github.com/lanternway/logitx/test/crosscheck/rule"
)

// checkModels follows "Models" in docs/reference/api.md. A site asks about a new model only once its last has been numbered,
// and uses no other revisions, so there is one right answer.
func (h *history) checkModels() {
	first, highest := map[record.Upload]*record.Op{}, map[int]int{}
	for _, op := range h.ops {
		if op.Kind != record.Model || !op.Answered() {
			continue
		}
		if before := first[op.Upload]; before != nil {
			h.expect(op.Given == before.Given && (op.Known || op.Start < before.End), "API a model keeps its revision", op, "it got %d", before.Given)
			continue
		}
		forgotten := op.Generation < op.Clock-h.x.Bound && op.Given == op.Revision
		want := rule.Raise(op.Revision, highest[op.Site])
		h.expect(op.Given == want || forgotten, "API a new model is raised above all before it", op, "want %d", want)
		first[op.Upload], highest[op.Site] = op, max(highest[op.Site], op.Given)
	}
}

// checkAddresses allows a node to be missing only during a fault, which may be its removal.
func (v *Verdict) checkAddresses(op *record.Op) {
	if op.Reason == "" && (op.Kind == record.Model || op.Kind == record.Instant && op.Form == "") {
		named := slices.Compact(slices.Sorted(slices.Values(op.Addresses)))
		v.expect(len(named) > 0 && named[0] >= 0 && (len(named) == v.record.Nodes || !v.calm(op)), "API answers name the nodes' addresses", op, "")
	}
}
