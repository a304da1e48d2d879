package judge

import (
	"math"
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

// replay takes each shard through "Which receipts a version lists" in docs/reference/consensus.md, as far as that explains it.
func (h *history) replay() {
	for i := range h.shards {
		s := &h.shards[i]
		s.versions = []version{{generation: 1, sum: listSum(nil)}}
		revisions := map[int]int{}
		for n := 1; n <= s.seen.at(math.Inf(1)); n++ {
			if !h.expect(s.clocks[n] > 0, "P2 every version can be had", nil, "shard %d, version %d", i, n) || !h.step(i, n, revisions) {
				break
			}
			h.Versions++
		}
	}
}

// step makes version n. Revisions has each site's highest in this shard.
func (h *history) step(i, n int, revisions map[int]int) bool {
	s := &h.shards[i]
	last, g := s.versions[n-1], s.clocks[n]
	h.expect(g >= last.generation, "P3 the generation never falls", nil, "shard %d, version %d", i, n)
	next := version{generation: g, earliest: last.earliest}
	receiptStatusOf := func(r *receipt) string {
		if r.Generation < g-h.x.Bound {
			return "expired"
		}
		return "live"
	}
	due := h.expiryDue(last)
	joining := s.receipts[n]
	switch {
	case joining != nil:
		h.expect(g < due, "P3 receipts expire when they pass the bound", nil, "shard %d, version %d", i, n)
		h.expect(g-h.x.Bound <= joining.Generation && joining.Generation <= g, "P3 no stale or future model is accepted", nil,
			"%+v in generation %d", joining.Upload, g)
		h.expect(joining.Revision > revisions[joining.Site], "P2 an older revision never follows a newer one", nil, "%+v", joining.Upload)
		h.expect(n > s.seen.at(joining.sent), "P2 a new receipt's version is above all seen before", nil, "%+v", joining.Upload)
		h.expect(!h.withdrawnThroughout(joining.Site, joining.sent, joining.known), "P3 a withdrawn site is refused", nil, "%+v", joining.Upload)
		revisions[joining.Site] = joining.Revision
		next.earliest = max(next.earliest, joining.sent)
		byAge := receiptStatusOf
		receiptStatusOf = func(r *receipt) string {
			if r.Site == joining.Site {
				return "replaced"
			}
			return byAge(r)
		}
	case g == due:
		next.earliest = max(next.earliest, h.lastSeen[g-1])
	case h.emptiedForRoom(last, g, s.sums[n]), n <= s.kept+s.doubted && h.old.emptiedForRoom(last, g, s.sums[n]):
		next.earliest = max(next.earliest, h.lastSeen[g-1])
	default:
		leaving := h.withdrawnFrom(last, g, s.sums[n])
		if !h.expect(leaving != nil && g < due, "P3 a version with no new receipt is an expiry or a withdrawal", nil,
			"shard %d, version %d in generation %d has the list %s, after %s", i, n, g, s.sums[n], last.sum) {
			return false
		}
		next.earliest = max(next.earliest, h.withdrawals[leaving.Site].asked)
		byAge := receiptStatusOf
		receiptStatusOf = func(r *receipt) string {
			if r == leaving {
				return "withdrawn"
			}
			return byAge(r)
		}
	}
	for _, r := range last.list {
		if r.status = receiptStatusOf(r); r.status == "live" {
			next.list = append(next.list, r)
		} else {
			r.end = n
		}
	}
	if joining != nil {
		next.list = append(next.list, joining)
		slices.SortFunc(next.list, func(a, b *receipt) int { return a.Site - b.Site }) // the order of their enrolment
	}
	next.sum = listSum(next.list)
	s.versions = append(s.versions, next)
	return true
}

// expiryDue is the generation whose coming makes the next version, unless something else does first.
// There is none if the receipts all pass the bound together.
func (h *history) expiryDue(v version) int {
	oldest, newest := math.MaxInt32, 0
	for _, r := range v.list {
		oldest, newest = min(oldest, r.Generation), max(newest, r.Generation)
	}
	if oldest >= newest {
		return math.MaxInt32
	}
	return oldest + h.x.Bound + 1
}

// withdrawnFrom finds the receipt of a withdrawn site without which, and without those that are past the bound in
// the given generation, a version's list has the given sum. If every receipt is past the bound, several may fit.
// It was then the earliest withdrawal that made the version.
func (h *history) withdrawnFrom(v version, generation int, sum string) (leaving *receipt) {
	for _, r := range v.list {
		w := h.withdrawals[r.Site]
		if w == nil || v.earliest >= w.undone {
			continue
		}
		rest := slices.DeleteFunc(slices.Clone(v.list), func(other *receipt) bool {
			return other == r || other.Generation < generation-h.x.Bound
		})
		if listSum(rest) == sum && (leaving == nil || w.asked < h.withdrawals[leaving.Site].asked) {
			leaving = r
		}
	}
	return leaving
}

func listSum(list []*receipt) string {
	entries := make([]api.Entry, len(list))
	for i, r := range list {
		entries[i] = r.entry
	}
	return record.ListSum(entries)
}
