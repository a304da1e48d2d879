package check

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// The constants of "Scores" and "Quotas" in docs/reference/api.md.
const (
	scoresPerGeneration = 3
	scoresKept          = 8
	calibrationBytes    = 128
	calibrationShare    = 8
)

// modelsToFit is about how many of a run's models have their calibration fitted again. Each takes milliseconds.
const modelsToFit = 400

// scores is what the record shows of the scoring of models, and of their calibrations.
type scores struct {
	// maps has each calibration's scales and then its offsets, and leftOut the answers that lacked one.
	maps     map[wire.CalibrationID][]byte
	leftOut  map[wire.CalibrationID][]history.Call
	identity []byte
	// models has, for each site and by revision, those that were scored or may have been.
	models [][]*scoredModel
}

type scoredModel struct {
	history.Model
	// first is the first sending that can have been recorded.
	first *history.Call
	// confirmed is when an answer first said that it was scored. If none did it is never, and it may be recorded at any time.
	confirmed time.Duration
	// These bound the generation in which it was recorded.
	earliest, latest uint64
	// sampled is set if the receipts that should have its calibration are compared with fit.
	sampled bool
	fit     func() fitted
}

// mapOf is nil for a calibration that no answer gave.
func (x *scores) mapOf(id wire.CalibrationID) []byte {
	if id == wire.Identity {
		return x.identity
	}
	return x.maps[id]
}

// gatherScores fills in c.scores, and checks the answers about scores and calibrations.
func (c *run) gatherScores(f *findings) {
	x := &scores{
		maps: map[wire.CalibrationID][]byte{}, leftOut: map[wire.CalibrationID][]history.Call{},
		identity: identityMap(c.shape.Classes), models: make([][]*scoredModel, len(c.Sites)),
	}
	c.scores = x
	for _, read := range c.Calibrations {
		switch was := x.maps[read.ID]; {
		case read.Map == nil:
			x.leftOut[read.ID] = append(x.leftOut[read.ID], read.Call)
		case was == nil:
			x.maps[read.ID] = read.Map
		case !bytes.Equal(was, read.Map):
			f.violate(ruleOneCalibration, "calibration %d was %x, and %x %v", read.ID, was, read.Map, when(read.Call))
		}
	}
	c.gatherModels()
	for i := range c.Scores {
		c.checkScoreAnswer(f, &c.Scores[i])
	}
	for _, models := range x.models {
		checkScoresPerGeneration(f, models)
	}
}

func (c *run) gatherModels() {
	slices.SortFunc(c.Scores, func(a, b history.Score) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Sent, b.Sent))
	})
	truth := sync.OnceValue(c.ValidationLabels)
	var all []*scoredModel
	for sendings := range runs(c.Scores, func(a, b *history.Score) bool { return a.Model == b.Model }) {
		m := &scoredModel{Model: sendings[0].Model, confirmed: never, latest: math.MaxUint32}
		for i := range sendings {
			s := &sendings[i]
			scored := s.Outcome == history.OK && s.ScoredRevision == s.Revision
			unanswered := s.Outcome != history.OK && !s.Outcome.Decided()
			if m.first == nil && (scored || unanswered || c.mayLapseBeforeAnswer(s)) {
				m.first = &s.Call
			}
			if scored {
				m.confirmed = min(m.confirmed, s.Done)
			}
		}
		if m.first == nil {
			continue
		}
		m.earliest, _ = c.clock.reached.before(m.first)
		m.earliest = max(m.earliest, uint64(m.Generation))
		if m.confirmed != never {
			m.latest = c.clock.atMost(m.confirmed)
		}
		m.fit = sync.OnceValue(func() fitted {
			return fit(c.Predictions(nil, m.Model), truth(), c.ValidationShape()).withClasses(c.shape.Classes)
		})
		c.scores.models[m.Site] = append(c.scores.models[m.Site], m)
		all = append(all, m)
	}
	for i := 0; i < len(all); i += 1 + len(all)/modelsToFit {
		all[i].sampled = true
	}
}

// mayLapseBeforeAnswer is true of a refusal as stale that took so long, as at a paused node,
// that the model's own score can have come and gone.
func (c *run) mayLapseBeforeAnswer(s *history.Score) bool {
	sentIn, _ := c.clock.reached.before(&s.Call)
	return s.Outcome.Reason() == wire.Stale && c.mayBePastBound(max(uint32(sentIn), s.Generation), c.clock.atMost(s.Done))
}

// split gives a site's models up to a revision, and those above it.
func (x *scores) split(site uint32, revision uint64) (upTo, above []*scoredModel) {
	models := x.models[site]
	i := sort.Search(len(models), func(i int) bool { return models[i].Revision > revision })
	return models[:i], models[i:]
}

// crowdedOut says whether so many of these models can have been scored by t that no lower revision keeps a score.
func (c *run) crowdedOut(models []*scoredModel, t time.Duration) bool {
	count := 0
	for i := 0; i < len(models) && count < scoresKept; i++ {
		if models[i].first.Sent-c.Slack <= t {
			count++
		}
	}
	return count == scoresKept
}

// checkScoreAnswer requires a reason for each refusal, and for each model that had to inherit.
func (c *run) checkScoreAnswer(f *findings, s *history.Score) {
	if s.Outcome.Decided() {
		stale := s.Outcome.Reason() == wire.Stale && c.mayBePastBound(s.Generation, c.clock.atMost(s.Done))
		withdrawn := s.Outcome.Reason() == wire.Withdrawn && c.mayBeWithdrawn(s.Site, s.Done)
		if !stale && !withdrawn {
			f.violate(ruleJustified, "the predictions of %+v were refused as %v %v", s.Model, s.Outcome, when(s.Call))
		}
	}
	if s.Outcome != history.OK || s.ScoredRevision == s.Revision {
		return
	}
	upTo, above := c.scores.split(s.Site, s.Revision)
	if s.ScoredRevision != 0 && !slices.ContainsFunc(upTo, func(m *scoredModel) bool { return m.Revision == s.ScoredRevision }) {
		f.violate(ruleScores, "%+v inherits from revision %d %v, which is higher or was never scored", s.Model, s.ScoredRevision, when(s.Call))
	}
	generation, _ := c.clock.reached.before(&s.Call)
	var ever, lately int
	for _, m := range c.scores.models[s.Site] {
		if m.first.Sent <= s.Done {
			ever++
			if m.latest >= generation {
				lately++
			}
		}
	}
	overShare := uint64((ever+1)*(calibrationBytes+2*c.shape.Classes)) > c.Exchange.SiteQuotaBytes/calibrationShare
	if lately < scoresPerGeneration && !overShare && !c.crowdedOut(above, s.Done) {
		f.violate(ruleScores, "%+v was not scored %v, though at most %d of its site's models had been in that generation", s.Model, when(s.Call), lately)
	}
}

func checkScoresPerGeneration(f *findings, models []*scoredModel) {
	counts := map[uint64]int{}
	for _, m := range models {
		if m.earliest != m.latest {
			continue
		}
		counts[m.latest]++
		if counts[m.latest] > scoresPerGeneration {
			f.violate(ruleScores, "%+v was scored %v, which makes %d of its site's in generation %d", m.Model, when(*m.first), counts[m.latest], m.latest)
		}
	}
}

// possibleScores lists the models whose score an upload can have been given, the likeliest first.
// It also says whether the upload can have been given none.
// A score that was certainly recorded before the upload hides those of all lower revisions, even once it has lapsed.
func (s *shard) possibleScores(u *upload) (models []*scoredModel, orNone bool) {
	counted := never
	generation := uint64(math.MaxUint32)
	if u.receipt != nil {
		counted = u.receipt.Done
		generation = s.clock.atMost(counted)
	}
	sentIn, _ := s.clock.reached.before(u.first)
	upTo, above := s.scores.split(u.Site, u.Revision)
	for i, m := range slices.Backward(upTo) {
		if m.first.Sent > counted {
			continue
		}
		if m.latest < s.oldestAccepted(sentIn).least { // it has certainly lapsed
			break
		}
		models = append(models, m)
		orNone = orNone || m.earliest < s.oldestAccepted(generation).most
		if m.confirmed < u.first.Sent {
			return models, orNone || len(above) > 0 && s.crowdedOut(s.scores.models[u.Site][i+1:], counted)
		}
	}
	return models, true
}

// checkCalibration checks that a line has the calibration of a score that its upload can have had.
func (s *shard) checkCalibration(u *upload, line *history.Listed, quality []byte) {
	if s.ValidationItems == 0 {
		if line.Calibration != wire.Identity {
			s.violate(ruleCalibration, "%v has calibration %d, though there is no validation set", u, line.Calibration)
		}
		return
	}
	models, orNone := s.possibleScores(u)
	uncalibrated := line.Calibration == wire.Identity
	if orNone && uncalibrated && slices.Max(quality) == 0 {
		return
	}
	given := s.scores.mapOf(line.Calibration)
	if len(models) > 0 && (given == nil || !uncalibrated && !models[0].sampled) {
		return
	}
	s.CalibrationsChecked++
	answers := make([]byte, s.shape.Classes)
	explains := func(m *scoredModel) bool {
		s.Positives(answers, m.Site, m.Revision)
		for c, code := range answers {
			if code == 0 && quality[c] != 0 {
				return false
			}
		}
		return s.gives(m, u, given) || uncalibrated && slices.Min(m.fit().losses) > luckAbove && s.labelsMayBeUnproven(u)
	}
	if !slices.ContainsFunc(models, explains) {
		s.violate(ruleCalibration, "%v has calibration %d (%x) and the quality weights %v, which none of the %d scores that it can have explains",
			u, line.Calibration, given, quality, len(models))
	}
}
