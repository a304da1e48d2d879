package judge

import (
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

var damageReasons = map[string]string{"header": "bad_checksum", "body": "bad_checksum", "cut": "cut_stream", "short": "wrong_shape"}

// checkUploads holds the answers to uploads and lookups against the receipts.
func (h *history) checkUploads() {
	voices := map[[2]int][]*receipt{}
	for _, r := range h.receipts {
		voices[[2]int{r.Site, r.Shard}] = append(voices[[2]int{r.Site, r.Shard}], r)
	}
	for _, list := range voices {
		slices.SortFunc(list, func(a, b *receipt) int { return a.Revision - b.Revision })
	}
	for _, op := range h.ops {
		if op.Kind != record.Send && op.Kind != record.LookUp || !op.Answered() {
			continue
		}
		r := h.receipts[identityOf(op.Upload)]
		if op.Reason == "over_quota" {
			h.expect(h.mayBeOverQuota(op), "P3 only a site at its quota is refused as over_quota", op, "")
		}
		switch {
		case op.Damage != "":
			h.expect(op.Reason == damageReasons[op.Damage], "P1 a damaged frame is refused", op, "")
		case op.Reason == "":
			h.expect(r.Upload == op.Upload, "P1 other content is refused as a conflict", op, "%+v has the receipt", r.Upload)
			h.expect(op.Version == r.version && op.ID == h.x.ReceiptID(op.Upload, r.entry.Version) && op.Digest == r.digest,
				"P1 an upload always gets the same receipt", op, "first version %d", r.version)
		case op.Reason == "too_old" && r != nil:
			h.expect(h.shards[r.Shard].past(r.end, h.x.ReceiptRetentionS, op.End), lastsReceiptRetention, op, "it ended in version %d", r.end)
		case op.Reason == "too_old":
			h.expect(slices.ContainsFunc(voices[[2]int{op.Site, op.Shard}], func(later *receipt) bool {
				return later.Revision > op.Revision && later.sent+h.x.ReceiptRetentionS < op.End
			}), lastsReceiptRetention, op, "no later revision is that old")
		case r != nil && r.Upload == op.Upload:
			h.expect(!h.existed(r, op.Start), "P1 a receipt is never denied", op, "it has version %d", r.version)
			// A refusal as withdrawn is not final, but holds until the withdrawal is undone.
			lifted := op.Reason == "withdrawn" && h.withdrawals[op.Site] != nil && h.withdrawals[op.Site].undoing < r.known
			h.expect(!op.Final && (op.Reason != "withdrawn" || lifted), "P1 a finally refused upload is never listed", op, "it has version %d", r.version)
		case op.Reason == "conflict":
			h.expect(r != nil && r.sent < op.End, "P1 other content is refused as a conflict", op, "nothing conflicts")
		default:
			h.expect(r == nil || !h.existed(r, op.Start), "P1 other content is refused as a conflict", op, "")
			h.expect(true, "P1 a finally refused upload is never listed", op, "")
			list := voices[[2]int{op.Site, op.Shard}]
			i, _ := slices.BinarySearchFunc(list, op.Revision+1, func(r *receipt, revision int) int { return r.Revision - revision })
			h.expect(h.justified(op, list[i:]), "P3 a refusal's reason is true, and the first that applies", op,
				"the generation was from %d to %d", h.clock.at(op.Start), h.ceiling(op.End))
		}
	}
}

// existed says whether any answer had shown the receipt's version, or a later one, by then.
func (h *history) existed(r *receipt, t float64) bool {
	return h.shards[r.Shard].seen.at(t) >= r.version
}

// justified goes through the rules in their order. Later has the site's receipts for later revisions of the shard.
func (h *history) justified(op *record.Op, later []*receipt) bool {
	low, high := max(1, h.clock.at(op.Start)), h.ceiling(op.End)
	timely := op.Generation >= low-h.x.Bound && op.Generation <= high
	open := timely && (len(later) == 0 || !h.existed(later[0], op.Start))
	admitted := !h.withdrawnThroughout(op.Site, op.Start, op.End)
	switch op.Reason {
	case "stale":
		return op.Generation < high-h.x.Bound
	case "future_generation":
		return op.Generation > low
	case "superseded":
		return timely && len(later) > 0 && later[0].sent < op.End
	case "withdrawn":
		w := h.withdrawals[op.Site]
		return open && w != nil && w.asked < op.End && op.Start < w.undone
	case "over_quota":
		return open && admitted && op.Kind == record.Send
	case "not_received":
		return open && admitted && op.Kind == record.LookUp
	}
	return false
}
