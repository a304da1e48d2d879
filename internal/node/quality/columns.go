package quality

import (
	"bytes"
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// A calibration to a wrong column of the validation set flattens every model that knows the class. The losses alone
// cannot tell that from a class which nobody knows, but the predictions can: models that know a class agree with each other.
const (
	// A fit flattens a model with a scale of at most flatScale. With no other model to ask, it takes flatScaleAlone.
	flatScale, flatScaleAlone = 7, 4
	// These are in standard errors. A model fails a column below the first, and bears it out or agrees with another from the second.
	failedBelowErrors, bearsOutAtErrors = 2, 3.5
	// With fewer cases, sound models often fail a right column by bad luck.
	fewestDoubtedCases = 10
	// mostCompared is how many other sites' predictions a model is compared with.
	mostCompared = 16
)

// DoubtColumns gives an offset alone to the classes of a fit whose labels, and not the model, look wrong. It returns those classes.
func DoubtColumns(source Source, by exchange.Principal, set *exchange.ValidationSet, content wire.Content, fit *scoring.Score) (doubted []uint16) {
	classes := len(fit.Losses)
	values, labels := matrix{content.Values(classes), classes}, matrix{set.Labels, classes}
	hasSkill := scoring.ShowsSkill(fit.Losses)
	for class, scale := range fit.Calibration.Scale {
		if scale > flatScale {
			continue
		}
		own := associationOf(values.row(class), labels.row(class))
		if own.errors() >= failedBelowErrors || min(own.cases, own.items-own.cases) < fewestDoubtedCases {
			continue
		}
		var others []exchange.Opinion
		var inDoubt, anySkill, isHospital bool
		source.View(func(s *exchange.State) {
			if s.Recognise(by) != nil || s.Exchanges[by.Exchange].Validation != set {
				return
			}
			e := s.Exchanges[by.Exchange]
			anySkill, isHospital = hasSkill || e.SomeJudgeShowsSkill(), e.Sites[by.ID].Kind == wire.Hospital
			// From level 2 the rules see to a set that is wrong as a whole.
			inDoubt = (anySkill || s.Level < wire.Level2) &&
				!e.HasAUROC(class, func(auroc exchange.AUROC) bool { return errorsOf(auroc, own.cases, own.items) >= bearsOutAtErrors })
			if inDoubt {
				others = e.Opinions(class, by.ID, mostCompared)
			}
		})
		if !inDoubt {
			continue
		}
		agreeing, asked := agreeWith(values.row(class), others)
		switch {
		case len(agreeing) > 0 && !anySkill: // the losses are still to show that the whole set fits nobody
		case len(agreeing) > 0: // all count alike, so that none has to sit out beside another
			fit.Losses[class] = doubtedLoss(slices.ContainsFunc(agreeing, func(o exchange.Opinion) bool { return o.Loss <= scoring.WeakestSkill }))
		case asked == 0 && anySkill && scale <= flatScaleAlone && own.errors() > -clearErrors:
			// Only skilled clinics are trimmed. A hospital may be blind after all, and must then give way to the first that is not.
			fit.Losses[class] = doubtedLoss(!isHospital)
		default:
			continue
		}
		fit.Calibration.Scale[class], fit.Calibration.Offset[class] = wire.IdentityScale, scoring.OffsetAlone(labels.row(class), values.row(class))
		doubted = append(doubted, uint16(class))
	}
	return doubted
}

func doubtedLoss(skilled bool) uint32 {
	if skilled {
		return scoring.WeakestSkill
	}
	return scoring.GuessLoss
}

// agreeWith gives the opinions that go with a model's predictions. It does not ask those that say far less.
func agreeWith(predictions []byte, others []exchange.Opinion) (agreeing []exchange.Opinion, asked int) {
	for _, other := range others {
		own := exchange.Thinned(predictions, 1, len(other.Values))
		x, y, items := momentsOf(own), momentsOf(other.Values), float64(len(own))
		if x.spread == 0 || 2*y.spread < x.spread || bytes.Equal(own, other.Values) { // a copy of one model is no second opinion
			continue
		}
		asked++
		correlation := (float64(dot(own, other.Values))/items - x.mean*y.mean) / (x.spread * y.spread)
		if correlation*math.Sqrt(items) >= bearsOutAtErrors {
			agreeing = append(agreeing, other)
		}
	}
	return agreeing, asked
}
