package judge

import (
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

// retentionSlackS is how much longer than it must the cluster may keep a payload or a row, on its own clock.
const retentionSlackS = 3

// mayBeOverQuota says whether an upload can have taken its site past the quota, by the charges of docs/reference/api.md.
// It counts every receipt that can have been issued by then, less what the cluster had surely let go of.
func (h *history) mayBeOverQuota(op *record.Op) bool {
	payloadBytes, rowBytes := 4+h.x.Classes*(1+h.x.Items)+160, 84+(3*h.x.Classes+1)/2
	needed := payloadBytes + rowBytes
	voices := map[int][]*receipt{}
	for _, r := range h.receipts {
		if r.Site == op.Site && r.sent < op.End && r.Upload != op.Upload {
			voices[r.Shard] = append(voices[r.Shard], r)
		}
	}
	for _, list := range voices {
		slices.SortFunc(list, func(a, b *receipt) int { return a.Revision - b.Revision })
		for i, r := range list {
			if !h.surelyPast(r.Shard, r.end, h.x.PayloadRetentionS, op.Start) {
				needed += payloadBytes
			}
			// A receipt enters the archive when the site's next one on its shard is issued.
			if i+1 < len(list) && !h.surelyPast(r.Shard, list[i+1].version, h.x.ReceiptRetentionS+max(h.x.ReceiptRetentionS/4, 1), op.Start) {
				needed += rowBytes
			}
		}
	}
	// A site's first upload of a shard is always accepted.
	hasEarlier := len(voices[op.Shard]) > 0 && voices[op.Shard][0].Revision < op.Revision
	return hasEarlier && needed > h.x.QuotaBytes
}

// surelyPast says whether the cluster's clock had moved by a span since a version was made. That clock may stand
// still for any time, so only the generations that have passed can show it.
func (h *history) surelyPast(shard, number int, spanS, t float64) bool {
	versions := h.shards[shard].versions
	if number == 0 || number >= len(versions) {
		return false
	}
	wholeGenerations := h.clock.at(t) - versions[number].generation - 1
	return float64(wholeGenerations)*h.x.PeriodS > spanS+retentionSlackS
}

// mayBeReleased says whether an erasure of its site can have ended the keeping of a receipt's content by t.
func (h *history) mayBeReleased(r *receipt, t float64) bool {
	w := h.withdrawals[r.Site]
	return w != nil && w.erases && w.asked < t && r.end != 0 && r.sent < w.done
}

// listsReleased says whether that is so for any receipt of a version.
func (h *history) listsReleased(shard, number int, t float64) bool {
	versions := h.shards[shard].versions
	return number < len(versions) && slices.ContainsFunc(versions[number].list, func(r *receipt) bool { return h.mayBeReleased(r, t) })
}
