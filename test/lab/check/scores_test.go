package check

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	plain "github.com/lanternway/logitx/test/crosscheck/rule"
	"github.com/lanternway/logitx/test/lab/history"
)

type modelScore struct {
	history.Model
	id          wire.CalibrationID
	recordedIn  uint32
	calibration plain.Calibration
	losses      []int
	blind       []bool
}

// scoreOf finds the highest scored revision of a site that is not above the given one, unless it has lapsed or been dropped.
func (m *model) scoreOf(site uint32, revision uint64) *modelScore {
	higher := 0
	for _, s := range slices.Backward(m.scores) { // sites send their models in order
		switch {
		case s.Site != site:
		case s.Revision > revision:
			higher++
		case higher >= scoresKept || m.pastBound(s.recordedIn):
			return nil
		case !m.buggy("passes over a score"):
			return s
		}
	}
	return nil
}

// score returns the revision whose score the model has.
func (m *model) score(model history.Model) (uint64, error) {
	switch {
	case m.pastBound(model.Generation) || m.buggy("refuses good predictions"):
		return 0, wire.Refuse(wire.Stale, "")
	case model.Generation > m.generation:
		return 0, wire.Refuse(wire.FutureGeneration, "")
	case m.withdrawn[model.Site]:
		return 0, wire.Refuse(wire.Withdrawn, "")
	}
	lately := 0
	for _, s := range m.scores {
		if s.Site == model.Site && s.recordedIn == m.generation {
			lately++
		}
	}
	if (lately < scoresPerGeneration || m.buggy("scores too many")) && !m.buggy("scores too few") {
		s := &modelScore{Model: model, id: wire.CalibrationID(len(m.scores) + 1), recordedIn: m.generation}
		predictions, classes := m.Predictions(nil, model), len(m.Exchange.Classes)
		s.calibration, s.losses, s.blind = plain.Score(predictions.Positives(classes), predictions.Values(classes), m.ValidationLabels())
		if m.buggy("fits wrongly") {
			s.calibration[classes]++
		}
		if m.buggy("fits no offset alone") {
			for c, truth := range slices.Collect(slices.Chunk(m.ValidationLabels(), m.ValidationItems)) {
				if bytes.Count(truth, []byte{1}) < fewestCases {
					s.calibration[classes+c] = 0
				}
			}
		}
		m.scores = append(m.scores, s)
	}
	if s := m.scoreOf(model.Site, model.Revision); s != nil {
		return s.Revision, nil
	}
	return 0, nil
}

// issue fixes a receipt's numbers. The reference loss is a constant, since the checker leaves it open.
func (m *model) issue(u history.Upload) wire.Listed {
	const referenceLoss = 930
	classes := len(m.Exchange.Classes)
	line := wire.Listed{Site: m.Sites[u.Site].Name, Revision: u.Revision, Generation: u.Generation, Quality: make([]byte, classes)}
	line.Pool, line.Group = m.poolAndGroup(u.Site)
	limit := min(m.Exchange.PositivesCap, 8)
	if m.Sites[u.Site].Hospital || m.buggy("caps a clinic as a hospital") {
		limit = min(m.Exchange.PositivesCap, 64)
	}
	for _, code := range m.Content(nil, u).Positives(classes) {
		for wire.Positives(code) > limit {
			code--
		}
		line.Positives = append(line.Positives, code)
	}
	if m.ValidationItems == 0 {
		line.Quality = bytes.Repeat([]byte{128}, classes)
	} else if s := m.scoreOf(u.Site, u.Revision); s != nil && !m.buggy("forgets a score") {
		line.Calibration = s.id
		for c, loss := range s.losses {
			line.Quality[c] = plain.Quality(loss, referenceLoss)
			if m.yields(s, c) {
				m.yield(&line, c)
			}
		}
	}
	if m.buggy("calibrates with no validation set") {
		line.Calibration = 1
	}
	if m.buggy("gives an impossible quality weight") {
		line.Quality[0] = 3
	}
	return line
}

func (m *model) yields(s *modelScore, class int) bool {
	var clinics []int
	for site := range uint32(len(m.Sites)) {
		if m.Sites[site].Hospital || m.withdrawn[site] {
			continue
		}
		var newest *modelScore
		for _, other := range m.scores {
			if other.Site == site {
				newest = other
			}
		}
		if newest != nil && !m.pastBound(newest.recordedIn) {
			clinics = append(clinics, newest.losses[class])
		}
	}
	hospital := m.Sites[s.Site].Hospital || m.buggy("lets a clinic yield")
	blind := s.blind[class] || m.buggy("yields what it can see")
	return hospital && blind && plain.Yields(s.losses[class], clinics)
}

func (m *model) yield(line *wire.Listed, class int) {
	if line.Positives[class] > 1 {
		m.yielded++
	}
	line.Positives[class] = min(line.Positives[class], 1)
	line.Quality[class] = 0
	if m.buggy("keeps a quality weight where it yields") {
		line.Quality[class] = 1
	}
	if m.buggy("abstains where it yields") {
		line.Positives[class] = 0
	}
}

func (m *model) poolAndGroup(site uint32) (pool, group uint8) {
	var regions []string
	for _, s := range m.Sites {
		if !s.Hospital && !slices.Contains(regions, s.Region) {
			regions = append(regions, s.Region)
		}
	}
	switch {
	case m.Sites[site].Hospital && m.buggy("puts a hospital in the wrong group"):
		return 0, uint8(site+1) % 16
	case m.Sites[site].Hospital: // the hospitals come first
		return 0, uint8(site) % 16
	case m.buggy("gives a clinic a voice of its own"):
		return 0, 0
	case m.buggy("puts all clinics in one pool"):
		return 1, 0
	}
	return uint8(1 + slices.Index(regions, m.Sites[site].Region)), 0
}

// inputs gives what the rule takes from one line of a list.
func (m *model) inputs(line wire.Listed, u history.Upload) plain.Receipt {
	classes := len(m.Exchange.Classes)
	r := plain.Receipt{
		Generation: int(line.Generation), Pool: int(line.Pool), Group: int(line.Group), Positives: line.Positives, Quality: line.Quality,
		Calibration: plain.Identity(classes), Values: m.Content(nil, u).Values(classes),
	}
	if m.ValidationItems > 0 && line.Calibration != wire.Identity && !m.buggy("does not calibrate") {
		r.Calibration = m.scores[line.Calibration-1].calibration
	}
	if m.buggy("does not trim") { // where all quality weights are the same, this changes nothing else
		r.Quality = make([]byte, classes)
	}
	if m.buggy("hears all as one voice") {
		r.Pool, r.Group = 1, 0
	}
	return r
}

// scoreOften sends the predictions of most models. If the link is lossy, some answers are lost.
func (c *clients) scoreOften(u history.Upload) {
	if c.ValidationItems == 0 || c.IntN(4) == 0 {
		return
	}
	model := history.Model{Site: u.Site, Revision: u.Revision, Generation: u.Generation}
	rec, call := c.call(u.Site)
	revision, err := c.score(model)
	if c.lossy && c.IntN(10) == 0 {
		err = errSilence
	}
	rec.Score(call, model, revision, err)
}

func (c *clients) fetchCalibrations(ids []wire.CalibrationID) {
	if len(ids) == 0 || c.ValidationItems == 0 {
		return
	}
	var given []*wire.Calibration
	classes := len(c.Exchange.Classes)
	for _, id := range ids {
		fitted := c.scores[id-1].calibration
		calibration := &wire.Calibration{ID: id, Scale: fitted[:classes]}
		for _, offset := range fitted[classes:] {
			calibration.Offset = append(calibration.Offset, int8(offset))
		}
		if c.buggy("uses an id twice") {
			calibration.Offset[0]++
		}
		if !c.buggy("drops a calibration early") {
			given = append(given, calibration)
		}
	}
	rec, call := c.call(c.Uint32())
	rec.Calibrations(call, ids, given, nil)
}

func TestPlantedBugsInScoresAndVoicesAreFound(t *testing.T) {
	// This seed has a validation set, three hospitals and three clinics.
	const seed = firstScored + 20
	for bug, want := range map[string]rule{
		"":                                   {},
		"fits wrongly":                       ruleCalibration,
		"forgets a score":                    ruleCalibration,
		"passes over a score":                ruleCalibration,
		"uses an id twice":                   ruleOneCalibration,
		"drops a calibration early":          ruleCalibrationKept,
		"does not calibrate":                 ruleLabels,
		"hears all as one voice":             ruleLabels,
		"changes a receipt's weights":        ruleOneMeaning,
		"gives an impossible quality weight": ruleWeights,
		"caps a clinic as a hospital":        ruleWeights,
		"puts a hospital in the wrong group": rulePools,
		"gives a clinic a voice of its own":  rulePools,
		"puts all clinics in one pool":       rulePools,
		"scores too many":                    ruleScores,
		"scores too few":                     ruleScores,
		"refuses good predictions":           ruleJustified,
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			c := newClients(seed, bug)
			result := Check(c.run(3000, false))
			if bug == "" && (len(result.Violations) > 0 || result.CalibrationsChecked < 100) || bug != "" && result.Broken[want.name] == 0 {
				t.Errorf("%d calibrations were checked, and the broken rules are %v; want %q", result.CalibrationsChecked, result.Broken, want.name)
			}
		})
	}
}

// A paused node can record the score of a lower revision after that of a higher one, so that it lapses later.
func TestALapsedScoreDoesNotBringBackALowerRevisions(t *testing.T) {
	const bound, generation = 4, 6
	record := &history.Record{}
	record.Exchange.StalenessBound = new(uint32(bound))
	for _, at := range []time.Duration{10, 40} {
		read := history.GenerationRead{Call: history.Call{Sent: at, Done: at + 1, Outcome: history.OK}, Generation: generation}
		record.Generations = append(record.Generations, read)
	}
	u := &upload{Upload: history.Upload{Revision: 3}, first: &history.Call{Sent: 20}, receipt: &history.Attempt{Call: history.Call{Done: 30}}}
	recordedIn := func(revision, earliest, latest uint64) *scoredModel {
		return &scoredModel{Model: history.Model{Revision: revision}, first: &history.Call{Sent: 1}, confirmed: 2, earliest: earliest, latest: latest}
	}
	for name, c := range map[string]struct {
		higher *scoredModel
		models int
		orNone bool
	}{
		"it has not lapsed":  {recordedIn(2, 2, 2), 1, false},
		"it may have lapsed": {recordedIn(2, 1, 2), 1, true},
		"it has lapsed":      {recordedIn(2, 1, 1), 0, true},
	} {
		x := &scores{models: [][]*scoredModel{{recordedIn(1, 3, 3), c.higher}}}
		s := &shard{run: &run{Record: record, clock: newGenerations(record, time.Hour), scores: x}}
		models, orNone := s.possibleScores(u)
		if len(models) != c.models || len(models) > 0 && models[0] != c.higher || orNone != c.orNone {
			t.Errorf("%s: %d scores are possible, and whether none is possible is judged %v", name, len(models), orNone)
		}
	}
}

func TestOrderBytes(t *testing.T) {
	const eachByte = 0x0101010101010101
	for a := range uint64(256) {
		for b := range uint64(256) {
			// Neighbouring bytes are in opposite orders, so that a borrow between them would show.
			lower, higher := orderBytes((a<<8|b)*0x0001000100010001, (b<<8|a)*0x0001000100010001)
			if lower != min(a, b)*eachByte || higher != max(a, b)*eachByte {
				t.Fatalf("%d and %d give %x and %x", a, b, lower, higher)
			}
		}
	}
}
