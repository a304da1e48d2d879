package judge

import (
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/record"
	"github.com/lanternway/logitx/test/crosscheck/rule"
)

// doubtedAsIn gives the score with an offset alone, and the lowest loss that goes with that, wherever a calibration has rightly got one.
func (s score) doubtedAsIn(given rule.Calibration, mayDoubt func(class int) bool) score {
	classes := len(s.losses)
	for c := range min(len(given), len(s.doubted)) / 2 {
		if given[c] != s.calibration[c] && given[c] == s.doubted[c] && given[classes+c] == s.doubted[classes+c] && mayDoubt(c) {
			s.calibration, s.losses = slices.Clone(s.calibration), slices.Clone(s.losses)
			s.calibration[c], s.calibration[classes+c] = given[c], given[classes+c]
			s.losses[c] = min(s.losses[c], 990)
		}
	}
	return s
}

// mayDoubt is false if the node that fitted a receipt's model certainly knew another site to bear a class's labels out.
func (h *history) mayDoubt(model *record.Op, class int, r *receipt) bool {
	if h.old != nil { // a sequel's clock does not date the scores that it inherits
		return true
	}
	until := r.known
	if wasScored(model) {
		until = min(until, model.End)
	}
	for site := range h.scoresOf {
		if site != model.Site && h.boreOutThroughout(site, class, model.Generation, until) {
			return false
		}
	}
	return true
}

// boreOutThroughout says whether a site's newest score was live, and bore a class out, from before a generation until a time.
// A node fits by its own state, which may be older than the request, but not older than the model's generation.
func (h *history) boreOutThroughout(site, class, generation int, until float64) bool {
	if w := h.withdrawals[site]; w != nil && w.asked <= until { // its predictions do not come back with it
		return false
	}
	oldestLive := h.ceiling(until) - h.x.Bound
	for _, op := range slices.Backward(h.scoresOf[site]) {
		if op.Start > until {
			continue
		}
		if max(op.Generation, h.clock.at(op.Start)) < oldestLive || !slices.Contains(h.scoreOf(op.Upload).borneOut, class) {
			return false
		}
		if wasScored(op) && h.ceiling(op.End) < generation {
			return true
		}
	}
	return false
}
