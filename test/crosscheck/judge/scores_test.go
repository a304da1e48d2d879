package judge

import (
	"testing"

	"github.com/lanternway/logitx/test/crosscheck/record"
	"github.com/lanternway/logitx/test/crosscheck/rule"
)

// A paused node can record the score of a lower revision after that of a higher one, so that it lapses later.
func TestALapsedScoreDoesNotBringBackALowerRevisions(t *testing.T) {
	const bound, lower, higher = 4, 1, 2
	given := map[string]rule.Calibration{"none": rule.Identity(1), "lower": {11, 0}, "higher": {12, 0}}
	for name, c := range map[string]struct {
		// The higher revision is sent in generation 1. Generation g lasts from time g to time g+1.
		answeredAt float64
		reason     string
		receiptIn  int
		allowed    map[string]bool
	}{
		"it has not lapsed":      {1.5, "", 5, map[string]bool{"higher": true}},
		"it has lapsed":          {1.5, "", 6, map[string]bool{"none": true}},
		"it may have lapsed":     {2.5, "", 6, map[string]bool{"none": true, "higher": true}},
		"it may never have come": {1.5, record.Silent, 6, map[string]bool{"none": true, "higher": true, "lower": true}},
	} {
		h := newHistory(nil, record.Exchange{Shards: 1, Bound: bound})
		for g := 1; g <= c.receiptIn; g++ {
			h.clock.raise(float64(g), g)
			h.lastSeen[g] = float64(g) + 0.9
		}
		h.shards[0].clocks[1] = c.receiptIn
		h.calibrations = &calibrations{fitted: map[design]score{
			{0, lower}:  {given["lower"], []int{500}, []bool{false}, nil, nil},
			{0, higher}: {given["higher"], []int{500}, []bool{false}, nil, nil},
		}}
		scores := []*record.Op{
			{Upload: record.Upload{Revision: lower}, Given: lower, Start: 3.1, End: 3.5},
			{Upload: record.Upload{Revision: higher}, Given: higher, Start: 1.1, End: c.answeredAt, Reason: c.reason},
		}
		sent := float64(c.receiptIn) + 0.1
		r := &receipt{Upload: record.Upload{Revision: higher + 1}, version: 1, sent: sent, known: sent + 0.1}
		for whose, calibration := range given {
			line := &record.Op{Calibration: 1, Quality: []byte{1}}
			if whose == "none" {
				line = &record.Op{Quality: []byte{0}}
			}
			if got := h.explains(scores, r, calibration, line); got != c.allowed[whose] {
				t.Errorf("%s: whether the score may be %q is judged %v", name, whose, got)
			}
		}
	}
}

// Site 0 is the only hospital. Of the others, 3 is capped, which leaves five clinics.
func TestOnlyABlindHospitalMayYield(t *testing.T) {
	const hospital, sent, one = 0, 7, rule.OneCase
	fiveClinics := map[int]int{1: 900, 2: 900, 4: 979, 5: rule.NoLoss, 6: 1000}
	for name, c := range map[string]struct {
		site               int
		blind              bool
		clinics            map[int]int // their losses; the site's own is 1000
		positives, quality byte
		allowed            bool
	}{
		"it yields":                 {hospital, true, fiveClinics, one, 0, true},
		"it keeps a quality weight": {hospital, true, fiveClinics, one, 1, false},
		"it abstains":               {hospital, true, fiveClinics, 0, 0, false},
		"it is not blind":           {hospital, false, fiveClinics, one, 0, false},
		"it is a clinic":            {6, true, fiveClinics, one, 0, false},
		"one of five is capped":     {hospital, true, map[int]int{1: 900, 2: 900, 3: 900, 4: 900, 5: 900}, one, 0, false},
		"the median is no better":   {hospital, true, map[int]int{1: 900, 2: 900, 4: 980, 5: rule.NoLoss, 6: 1000}, one, 0, false},
	} {
		h := newHistory(nil, record.Exchange{Shards: 1, Sites: 7, Hospitals: 1, Bound: 4})
		h.calibrations = &calibrations{fitted: map[design]score{}}
		scores := map[int][]*record.Op{}
		addScore := func(site, loss int, blind bool) {
			h.calibrations.fitted[design{site, 1}] = score{rule.Identity(1), []int{loss}, []bool{blind}, nil, nil}
			scores[site] = []*record.Op{{Upload: record.Upload{Site: site, Revision: 1}, Given: 1, Start: 1, End: 2}}
		}
		for site, loss := range c.clinics {
			addScore(site, loss, false)
		}
		addScore(c.site, 1000, c.blind)
		r := &receipt{Upload: record.Upload{Site: c.site, Revision: 1}, sent: 3, known: 4}
		r.entry.Positives = []byte{sent}
		line := &record.Op{Positives: []byte{c.positives}, Quality: []byte{c.quality}}
		if got := h.possiblePositives(scores, r, line); got != c.allowed {
			t.Errorf("%s: whether the positives are possible is judged %v", name, got)
		}
		if got := h.explains(scores[c.site], r, rule.Identity(1), line); got && !c.blind {
			t.Errorf("%s: its score is taken to explain the line", name)
		}
	}
}

func TestAWeakModelMayGoUncalibratedOnlyWhileTheLabelsCanBeUnproven(t *testing.T) {
	for name, c := range map[string]struct {
		losses  map[int]int // by site
		allowed bool
	}{
		"one other is weak too":     {map[int]int{0: 1000, 1: 990}, true},
		"the skilled one is capped": {map[int]int{0: 1000, 3: 900}, true},
		"it is skilled itself":      {map[int]int{0: 950}, false},
		"another is skilled":        {map[int]int{0: 1000, 1: 950}, false},
		"there are three judges":    {map[int]int{0: 1000, 1: 990, 2: 990}, false},
	} {
		h := newHistory(nil, record.Exchange{Shards: 1, Sites: 4, Bound: 4})
		h.calibrations, h.scoresOf = &calibrations{fitted: map[design]score{}}, map[int][]*record.Op{}
		for site, loss := range c.losses {
			h.calibrations.fitted[design{site, 1}] = score{calibration: rule.Calibration{2, 0}, losses: []int{loss}, blind: []bool{false}}
			h.scoresOf[site] = []*record.Op{{Upload: record.Upload{Site: site, Revision: 1}, Given: 1, Start: 1, End: 2}}
		}
		r := &receipt{Upload: record.Upload{Revision: 1}, sent: 3, known: 4}
		if got := h.explains(h.scoresOf[0], r, rule.Identity(1), &record.Op{Quality: []byte{0}}); got != c.allowed {
			t.Errorf("%s: whether the identity is allowed is judged %v", name, got)
		}
	}
}
