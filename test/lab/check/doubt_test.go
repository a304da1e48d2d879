package check

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	plain "github.com/lanternway/logitx/test/crosscheck/rule"
	"github.com/lanternway/logitx/test/lab/history"
)

func TestOnlyAClassThatFailsItsLabelsMayGoUnscaled(t *testing.T) {
	shape := wire.Shape{Classes: 2, Items: 400}
	truth := bytes.Repeat([]byte{0, 1}, shape.Items)
	// The first class is unrelated to its labels. The second is right three times in four, and far too sure.
	values := slices.Concat(bytes.Repeat([]byte{0, 0, 60, 60}, 100), bytes.Repeat([]byte{0, 100, 0, 100, 0, 100, 100, 0}, 50))
	f := fit(wire.NewContent(1, []byte{1, 1}, values), truth, shape)
	if theirs := plain.Doubted(f.calibration, values, truth); !bytes.Equal(f.doubted, theirs) || f.doubted[0] != identityScale || f.doubted[1] >= doubtedBelowScale {
		t.Fatalf("%v is doubted as %v and as %v", f.calibration, f.doubted, theirs)
	}
	bothUnscaled := slices.Clone(f.doubted)
	bothUnscaled[1] = identityScale
	gives := func(calibration []byte) bool {
		return new(run).gives(&scoredModel{confirmed: never, fit: func() fitted { return f }}, &upload{}, calibration)
	}
	if !gives(f.calibration) || !gives(f.doubted) || gives(bothUnscaled) || gives(identityMap(2)) {
		t.Error("other calibrations are allowed than the fitted one and the doubted one")
	}
}

func TestAClassMayNotGoUnscaledBesideASiteThatCertainlyBoreItOut(t *testing.T) {
	shape := wire.Shape{Classes: 1, Items: 400}
	truth := bytes.Repeat([]byte{0, 1}, 200)
	fitOf := func(positives byte, values []byte) fitted {
		return fit(wire.NewContent(1, []byte{positives}, values), truth, shape)
	}
	unrelated, right := bytes.Repeat([]byte{0, 0, 60, 60}, 100), bytes.Repeat([]byte{240, 16}, 200)
	blind, skilled, abstains := fitOf(1, unrelated), fitOf(1, right), fitOf(0, right)
	weak := fitOf(1, slices.Concat(bytes.Repeat([]byte{0, 60}, 40), unrelated[80:])) // by 4 standard errors
	// Generation g lasts from time 10g to 10g+10. The unscaled model is of generation 6, and is scored in 7.
	scored := func(f fitted, in uint64) *scoredModel {
		at := time.Duration(10 * in)
		return &scoredModel{first: &history.Call{Sent: at + 2}, confirmed: at + 3, earliest: in, latest: in, fit: func() fitted { return f }}
	}
	unanswered := func(m *scoredModel) *scoredModel {
		m.confirmed, m.latest = never, math.MaxUint32
		return m
	}
	type models = []*scoredModel
	for name, c := range map[string]struct {
		other              models
		withdrawn, allowed bool
	}{
		"it is skilled":               {other: models{scored(skilled, 5)}},
		"both its models are skilled": {other: models{scored(skilled, 5), scored(skilled, 7)}},
		"it goes blind afterwards":    {other: models{scored(skilled, 5), scored(blind, 8)}},
		"it has no score":             {allowed: true},
		"it is weak":                  {other: models{scored(weak, 5)}, allowed: true},
		"it abstains":                 {other: models{scored(abstains, 5)}, allowed: true},
		"it has lapsed":               {other: models{scored(skilled, 2)}, allowed: true},
		"it is withdrawn":             {other: models{scored(skilled, 5)}, withdrawn: true, allowed: true},
		"a lagging node may lack it":  {other: models{scored(skilled, 6)}, allowed: true},
		"it may never have come":      {other: models{unanswered(scored(skilled, 5))}, allowed: true},
		"it may have gone blind":      {other: models{scored(skilled, 5), unanswered(scored(blind, 7))}, allowed: true},
	} {
		record := &history.Record{}
		record.ValidationItems, record.Sites = shape.Items, make([]history.Site, 2)
		record.Exchange.StalenessBound, record.Exchange.Classes = new(uint32(4)), []string{"a"}
		for g := range uint32(10) {
			at := time.Duration(10*g + 8)
			record.Generations = append(record.Generations, history.GenerationRead{Call: history.Call{Sent: at, Done: at + 1, Outcome: history.OK}, Generation: g})
		}
		own := scored(blind, 7)
		own.Generation, own.sampled = 6, true
		x := &scores{maps: map[wire.CalibrationID][]byte{1: blind.doubted}, models: []models{{own}, c.other}}
		s := &shard{run: &run{Record: record, clock: newGenerations(record, 10), scores: x, shape: shape}}
		if c.withdrawn {
			s.withdrawals = map[uint32][]history.Call{1: {{Sent: 72}}}
		}
		u := &upload{first: &history.Call{Sent: 85}, receipt: &history.Attempt{Call: history.Call{Done: 86}}}
		s.checkCalibration(u, &history.Listed{Calibration: 1}, []byte{0})
		if got := len(s.Violations) == 0; got != c.allowed || s.CalibrationsChecked != 1 {
			t.Errorf("%s: whether the class may go unscaled is judged %v, in %d checks", name, got, s.CalibrationsChecked)
		}
	}
}
