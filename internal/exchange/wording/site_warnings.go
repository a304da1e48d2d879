package wording

import (
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

func siteQuality(e *exchange.Exchange, id uint32) wire.SiteQuality {
	site := e.Sites[id]
	q := wire.SiteQuality{
		Name: site.Name, Kind: site.Kind, Region: site.Region,
		Warnings: []string{}, WarningKinds: []wire.WarningKind{}, Advice: []string{}, Mutes: e.DescribeMutes(site),
	}
	for _, kind := range site.WarningKinds() {
		q.WarningKinds = append(q.WarningKinds, kind)
		q.Warnings = append(q.Warnings, warningForOperator(e, kind, &site.Findings.Fault))
	}
	if thousandths := site.Findings.DisagreementThousandths; thousandths != 0 {
		q.Disagreement = new(float64(thousandths) / 1000)
	}
	if f := &site.Findings.Fault; f.Kind == wire.WarnGroupsDisagree {
		q.Advice = append(q.Advice, fmt.Sprintf("It agrees with the other %ss on shard %d, where the clinics and the hospitals disagree.", site.Kind, f.Shard))
	}
	p := e.CurrentPredictions(id)
	if p == nil {
		return q
	}
	q.ValidationAUROC = prediction.MeanAUROC(p.AUROCs)
	if i := slices.Index(q.WarningKinds, wire.WarnNoSkill); i >= 0 && q.ValidationAUROC != nil && *q.ValidationAUROC < flippedAUROC {
		q.Warnings[i] += fmt.Sprintf(" An AUROC of %.2f is so much worse than a guess that the sign of its logits is probably flipped.", *q.ValidationAUROC)
	}
	// Clinics have few cases, so sound ones are often this far out.
	if site.Kind == wire.Hospital && site.Findings.Skill == "" && p.ShiftThousandths > adviseShiftThousandths && !e.LabelsFitNobody() {
		q.Advice = append(q.Advice, fmt.Sprintf("Its logits are about %.1f away from where the validation set puts them, as happens after training with "+
			"pos_weight or balanced sampling. The coordinator corrects this, so nothing needs to be done.", float64(p.ShiftThousandths)/1000))
	}
	return q
}

func warningForOperator(e *exchange.Exchange, kind wire.WarningKind, f *exchange.Fault) string {
	amount := float64(f.Thousandths) / 1000
	where := fmt.Sprintf("shard %d of revision %d", f.Shard, f.Revision)
	switch kind {
	case wire.WarnDisagrees:
		return fmt.Sprintf("Its uploads%s disagree with the other sites' %.1f times as much as its validation predictions do, for instance %s: "+
			"check the order of its rows and classes, and that it uploads the logits of the model that was scored. If nothing explains it, the site may be lying.", classOf(e, f), amount, where)
	case wire.WarnWildValues:
		return fmt.Sprintf("For %s, %.1f%% of its values are wildly different from the other sites', far more than on the validation set, for instance in %s: "+
			"check that it reads those items correctly. If nothing explains it, the site may be planting or hiding findings.", e.Classes[f.Class], 100*amount, where)
	case wire.WarnFarFromOthers:
		if f.InOneClass {
			return fmt.Sprintf("Its uploads%s follow another of the other sites' classes, or run against theirs, for instance %s: "+
				"check that its classes are in the order of the exchange, and that a higher logit means a likelier finding.", classOf(e, f), where)
		}
		return fmt.Sprintf("Its uploads have little or nothing in common with the other sites', which agree with each other, for instance %s: "+
			"check the order of its rows and classes, and that its model has been trained. If nothing explains it, the site may be lying.", where)
	case wire.WarnOffset:
		return fmt.Sprintf("Its logits are about %.1f away from those of most other hospitals, for instance in %s, and without validation predictions "+
			"the coordinator cannot correct that: check which hospitals train with pos_weight or balanced sampling, and have them undo the shift.", amount, where)
	case wire.WarnCannotBeJudged:
		return fmt.Sprintf("Its uploads cannot be judged: they, or the other sites', are not from the models that were scored, and are much further apart than those models are, for instance %s. "+
			"A model may have changed, or the site may be lying. Have it and the hospitals send validation predictions with each model; until then the weights and the consensus's AUROC do not describe the uploads.", where)
	case wire.WarnTooGood:
		return "Its validation predictions are too good to be true, far better than the other sites': check whether it has trained on the validation items. " +
			"If it knows their labels, its quality weight means nothing, and the validation set should be replaced."
	case wire.WarnNoSkill:
		return "Its validation predictions are no better than a guess: check the order of its rows and classes, and that its model has been trained."
	}
	return fmt.Sprintf("It has a warning of the kind %q, which this release does not know.", kind)
}

// classOf is a phrase that names the class of a disagreement, if it is in only one.
func classOf(e *exchange.Exchange, f *exchange.Fault) string {
	if !f.InOneClass {
		return ""
	}
	return " for " + e.Classes[f.Class]
}

// warningsForSite tells a site of a fault in its uploads, which is found without the validation labels. It gives no
// figures, which would help a liar to stay just under a threshold. What follows from the labels is left out: of that,
// a site learns its quality weights and nothing more.
func warningsForSite(e *exchange.Exchange, id uint32) []string {
	f := &e.Sites[id].Findings.Fault
	var what string
	switch f.Kind {
	case wire.WarnDisagrees:
		what = "disagrees with the other sites'" + classOf(e, f) + " far more than its validation predictions do: check the order of its rows and classes, and that it has the logits of the model that was scored"
	case wire.WarnWildValues:
		what = fmt.Sprintf("has values for %s that are wildly different from the other sites': check that the items are read correctly", e.Classes[f.Class])
	case wire.WarnFarFromOthers:
		what = "has little or nothing in common with the other sites': check the order of its rows and classes, and that the model has been trained"
		if f.InOneClass {
			what = "has values" + classOf(e, f) + " that follow another of the other sites' classes, or run against theirs: check the order of its classes, and the sign of its logits"
		}
	case wire.WarnOffset:
		what = "has logits that are shifted from the other hospitals', which the coordinator cannot correct without validation predictions: if the model was trained with pos_weight, subtract its logarithm"
	case wire.WarnCannotBeJudged:
		what = "is further from the other sites' than the scored models are, and cannot be judged: send validation predictions with each model, and if you do, check the order of its rows and classes"
	default:
		return nil
	}
	return []string{fmt.Sprintf("This site's upload of shard %d, revision %d, %s. Its other uploads may have the same fault.", f.Shard, f.Revision, what)}
}
