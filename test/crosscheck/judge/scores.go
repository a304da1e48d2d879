package judge

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"sort"

	"github.com/lanternway/logitx/test/crosscheck/record"
	"github.com/lanternway/logitx/test/crosscheck/rule"
)

const (
	lastsWithList = "P2 a calibration lasts as long as a list that names it"
	fitsItsScore  = "P2 a receipt has the calibration of the score that was due to it"
	hasPositives  = "P2 a receipt has the positives that were sent, but for caps and what a blind hospital yields"

	// longReceiptRetentionS is longer than any run.
	longReceiptRetentionS = 86400
	// These are from "Scores" in docs/reference/api.md.
	scoresPerGeneration, scoresKept = 3, 8
)

// calibrations is what all the incarnations of one exchange have in common.
type calibrations struct {
	maps   map[int]rule.Calibration // by id, as first given
	fitted map[design]score
}

type design struct{ site, number int }

type score struct {
	calibration rule.Calibration
	losses      []int
	blind       []bool
	doubted     rule.Calibration
	borneOut    []int
}

func (v *Verdict) gatherCalibrations(exchange int, ops []*record.Op) *calibrations {
	classes := v.record.Exchanges[exchange].Classes
	c := &calibrations{maps: map[int]rule.Calibration{0: rule.Identity(classes)}, fitted: map[design]score{}}
	for _, op := range ops {
		if op.Kind != record.Calibration || op.Exchange != exchange || op.Map == nil {
			continue
		}
		if c.maps[op.Calibration] == nil && len(op.Map) == 2*classes {
			c.maps[op.Calibration] = op.Map
		}
		v.expect(bytes.Equal(op.Map, c.maps[op.Calibration]), "P2 a calibration's id always means the same, in every history", op, "")
	}
	return c
}

// scoreOf is what the written rule makes of a model's predictions.
func (h *history) scoreOf(model record.Upload) score {
	key := design{model.Site, model.Revision % record.Designs}
	s, known := h.calibrations.fitted[key]
	if !known {
		f := h.x.Predictions(model)
		s.calibration, s.losses, s.blind = rule.Score(f.Positives, f.Values, h.x.ValidationLabels())
		s.doubted = rule.Doubted(s.calibration, f.Values, h.x.ValidationLabels())
		s.borneOut = rule.BorneOut(f.Positives, f.Values, h.x.ValidationLabels())
		h.calibrations.fitted[key] = s
	}
	return s
}

func wasScored(op *record.Op) bool { return op.Reason == "" && op.Given == op.Revision }

func (h *history) mayBeScored(op *record.Op) bool {
	return wasScored(op) || !op.Answered() || h.mayLapseBeforeAnswer(op)
}

// mayLapseBeforeAnswer is true of a refusal as stale that took so long, as at a paused node,
// that the model's own score can have come and gone.
func (h *history) mayLapseBeforeAnswer(op *record.Op) bool {
	return op.Reason == "stale" && max(op.Generation, h.clock.at(op.Start))+h.x.Bound < h.ceiling(op.End)
}

// scoresBySite has each site's in the order of their revisions.
func (h *history) scoresBySite() map[int][]*record.Op {
	sites := map[int][]*record.Op{}
	for _, op := range slices.SortedFunc(slices.Values(h.scores), func(a, b *record.Op) int { return cmp.Compare(a.Revision, b.Revision) }) {
		sites[op.Site] = append(sites[op.Site], op)
	}
	return sites
}

func (h *history) checkLines() {
	scores := h.scoresBySite()
	h.scoresOf = scores
	for _, op := range h.ops {
		if op.Kind != record.Line {
			continue
		}
		r := h.receipts[identityOf(op.Upload)]
		if r == nil { // the rule on lists finds that
			continue
		}
		r.line = cmp.Or(r.line, op)
		same := op.Calibration == r.line.Calibration && bytes.Equal(op.Quality, r.line.Quality)
		h.expect(same, "P2 a receipt's calibration and quality weights never change", op, "")
		h.expect(bytes.Equal(op.Positives, r.line.Positives), "P2 a receipt's positives never change", op, "")
		h.expect(h.possiblePositives(scores, r, op), hasPositives, op, "want %v", r.entry.Positives)
		if h.x.ValidationItems == 0 {
			full := bytes.Count(op.Quality, []byte{128}) == h.x.Classes
			h.expect(full && op.Calibration == 0, "P2 with no validation set, every receipt has the identity and the full weight", op, "")
		} else if given := h.calibrations.maps[op.Calibration]; given != nil {
			h.expect(h.explains(h.scoresOf[r.Site], r, given, op), fitsItsScore, op, "")
		}
	}
}

// possiblePositives says whether a line's positives are those sent, after the caps, in all classes but those that can have been yielded.
// Since it needs no calibration, it takes any score of the site. That the right one is blind is left to explains.
func (h *history) possiblePositives(scores map[int][]*record.Op, r *receipt, line *record.Op) bool {
	if len(line.Positives) != len(r.entry.Positives) {
		return false
	}
	for c, code := range line.Positives {
		if code == r.entry.Positives[c] {
			continue
		}
		if !h.x.IsHospital(r.Site) || code != min(r.entry.Positives[c], rule.OneCase) || line.Quality[c] != 0 {
			return false
		}
		if !slices.ContainsFunc(scores[r.Site], func(op *record.Op) bool { return h.mayYield(scores, h.scoreOf(op.Upload), c, r) }) {
			return false
		}
	}
	return true
}

// mayYield says whether a score can have yielded a class when a receipt was issued. The record cannot show which clinics
// were scored at that moment, so it takes those that make the lowest median: the best five, each at its best. A probe has the exact rule.
func (h *history) mayYield(scores map[int][]*record.Op, s score, class int, r *receipt) bool {
	if !s.blind[class] {
		return false
	}
	var best []int
	for site := range h.x.Sites {
		if !h.x.IsUncappedClinic(site) {
			continue
		}
		var losses []int
		for _, op := range scores[site] {
			if op.Start <= r.known && !h.hasLapsed(op, r) {
				losses = append(losses, rule.ClinicLoss(h.scoreOf(op.Upload).losses[class]))
			}
		}
		if len(losses) == 0 {
			continue
		}
		best = append(best, slices.Min(losses))
		slices.Sort(best)
		best = best[:min(len(best), rule.FewestClinics)]
		if rule.Yields(s.losses[class], best) {
			return true
		}
	}
	return false
}

// hasLapsed says whether a score had certainly lapsed when a receipt was issued.
func (h *history) hasLapsed(op *record.Op, r *receipt) bool {
	return wasScored(op) && h.ceiling(op.End) < h.shards[r.Shard].clocks[r.version]-h.x.Bound
}

// blindWhereLowered says whether a score is blind in each class in which a line has other positives than were sent.
func blindWhereLowered(s score, r *receipt, line *record.Op) bool {
	for c, code := range r.entry.Positives {
		if !s.blind[c] && (c >= len(line.Positives) || line.Positives[c] != code) {
			return false
		}
	}
	return true
}

// explains says whether a line fits one of the scores that its receipt can have been given, or none if that was possible.
// A score that was certainly recorded before the receipt hides those of all lower revisions, even once it has lapsed.
func (h *history) explains(scores []*record.Op, r *receipt, given rule.Calibration, line *record.Op) bool {
	generation := h.shards[r.Shard].clocks[r.version]
	upTo := sort.Search(len(scores), func(i int) bool { return scores[i].Revision > r.Revision })
	mayHaveNone, certain := false, false
	for i := upTo - 1; i >= 0 && !certain; i-- {
		op := scores[i]
		if op.Start > r.known {
			continue
		}
		if h.hasLapsed(op, r) {
			break
		}
		s := h.scoreOf(op.Upload).doubtedAsIn(given, func(class int) bool { return h.mayDoubt(op, class, r) })
		rightMap := bytes.Equal(s.calibration, given) || line.Calibration == 0 && !s.showsSkill() && h.labelsMayBeUnproven(r)
		if rightMap && possibleWeights(line.Quality, s.losses) && blindWhereLowered(s, r, line) {
			return true
		}
		mayHaveLapsed := max(op.Generation, h.clock.at(op.Start)) < generation-h.x.Bound
		mayHaveNone = mayHaveNone || mayHaveLapsed || begunBy(scores[i+1:], r.known) >= scoresKept
		certain = wasScored(op) && op.End < r.sent
	}
	return (mayHaveNone || !certain) && line.Calibration == 0 && slices.Max(line.Quality) == 0 && bytes.Equal(line.Positives, r.entry.Positives)
}

func (s score) showsSkill() bool {
	return slices.ContainsFunc(s.losses, func(loss int) bool { return loss != rule.NoLoss && loss <= 950 })
}

// labelsMayBeUnproven is false if, when a receipt was issued, some judge certainly had skill, or one class certainly had three judges.
func (h *history) labelsMayBeUnproven(r *receipt) bool {
	judges := map[int]int{}
	for site := range h.scoresOf {
		newest := h.possibleNewest(site, r)
		if len(newest) == 0 {
			continue
		}
		if !slices.ContainsFunc(newest, func(s score) bool { return !s.showsSkill() }) {
			return false
		}
		for class := range newest[0].losses {
			if !slices.ContainsFunc(newest, func(s score) bool { return s.losses[class] == rule.NoLoss }) {
				judges[class]++
			}
			if judges[class] == 3 {
				return false
			}
		}
	}
	return true
}

// possibleNewest gives the scores with which a site can have been a judge when a receipt was issued. It is empty if the site may have been none.
func (h *history) possibleNewest(site int, r *receipt) (newest []score) {
	usualCap := byte(record.ClinicCap)
	if h.x.IsHospital(site) {
		usualCap = record.HospitalCap
	}
	if w := h.withdrawals[site]; w != nil && w.asked <= r.known && r.sent <= w.undone || cmp.Or(record.OwnCap(site), usualCap) < usualCap {
		return nil
	}
	for _, op := range slices.Backward(h.scoresOf[site]) {
		if op.Start > r.known {
			continue
		}
		if max(op.Generation, h.clock.at(op.Start)) < h.shards[r.Shard].clocks[r.version]-h.x.Bound { // it may have lapsed
			return nil
		}
		newest = append(newest, h.scoreOf(op.Upload))
		if wasScored(op) && op.End < r.sent {
			return newest
		}
	}
	return nil
}

// possibleWeights leaves the reference loss open, since the record cannot show who was a judge at that moment.
// A probe has the exact weights.
func possibleWeights(quality []byte, losses []int) bool {
	for c, weight := range quality {
		if bits.OnesCount8(weight) > 1 || weight > rule.Quality(losses[c], 1000) {
			return false
		}
	}
	return true
}

func begunBy(ops []*record.Op, t float64) (count int) {
	for _, op := range ops {
		if op.Start < t {
			count++
		}
	}
	return count
}

func (h *history) checkCalibrationsKept() {
	// The operations are in the order of their ends, and only the first line that names a calibration is used.
	first := map[int]*record.Op{}
	for _, op := range h.ops {
		named := first[op.Calibration]
		switch {
		case op.Kind == record.Line && named == nil:
			first[op.Calibration] = op
		case op.Kind == record.Calibration && op.Reason == "" && named != nil && named.End < op.Start:
			r := h.receipts[identityOf(named.Upload)]
			h.expect(op.Map != nil || r == nil || op.End > r.sent+h.x.ReceiptRetentionS, lastsWithList, op, "")
		}
	}
}

// checkScores holds the answers to predictions against "Scores" in docs/reference/api.md.
func (h *history) checkScores() {
	scores := h.scoresBySite()
	type turn struct{ site, generation int }
	scored := map[turn]int{}
	for _, op := range h.ops {
		if op.Kind != record.Score || op.Reason != "" {
			continue
		}
		generation := h.clock.at(op.Start)
		if wasScored(op) {
			if generation == h.ceiling(op.End) {
				scored[turn{op.Site, generation}]++
			}
			h.expect(scored[turn{op.Site, generation}] <= scoresPerGeneration, "API only three of a site's models are scored in a generation", op, "")
			continue
		}
		var lately, higher int
		inherits := op.Given == 0
		for _, other := range scores[op.Site] {
			if other.Start > op.End {
				continue
			}
			// One that ended before the last generation was still current cannot have been recorded in this one.
			if !wasScored(other) || generation <= 1 || other.End > h.lastSeen[generation-1] {
				lately++
			}
			if other.Revision > op.Revision {
				higher++
			}
			inherits = inherits || other.Revision == op.Given && op.Given < op.Revision
		}
		h.expect(inherits && (lately >= scoresPerGeneration || higher >= scoresKept), "API a model inherits only if it comes too soon, and from an earlier one", op, "")
	}
}
