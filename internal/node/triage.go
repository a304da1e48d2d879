package node

import (
	"time"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/quality"
	"github.com/lanternway/logitx/internal/wire"
)

// ScoreTriage measures a site's triage model, or a reader's student, by its predictions for a validation set, and records that for the operator.
//
// The content may have several heads, one after another. The site is then told the best in each class, and the operator
// sees the model that is made of those. The winners and the thresholds tell something of the labels, so they are given only once the ledger
// has counted the request. They follow from the request alone, so any node gives a retry the same ones.
//
// With isAlone, the model is what a site learns from its own cases alone. It is recorded apart, and the site is told nothing of it.
func (n *Node) ScoreTriage(b Barrier, c Caller, set *exchange.ValidationSet, shape wire.Shape, heads int, isAlone bool, content wire.Content) (wire.TriageAnswer, error) {
	ctx, cancel := n.inContact()
	defer cancel()
	// As for any other score, requests that arrive together must not all find that the site has one left.
	siteTurns := n.fitting.turnsOf(c)
	if err := takeTurn(ctx, siteTurns); err != nil {
		return wire.TriageAnswer{}, n.refusal(err)
	}
	defer func() { <-siteTurns }()

	record := &exchange.RecordTriage{By: c.Principal, ValidationSerial: set.Serial, Digest: content.Digest(), IsAlone: isAlone}
	var answer wire.TriageAnswer
	var wanted, isSoftmax bool
	var sensitivityPercent uint32
	err := n.after(b, func(s *exchange.State) error {
		var refusal *wire.Refusal
		answer.Scored, wanted, refusal = s.CheckTriage(record)
		if refusal != nil {
			return refusal
		}
		e := s.Exchanges[c.Exchange]
		if c.Role == wire.RoleSite && e.Sites[c.ID].Withdrawn { // it may learn no more of the validation labels
			answer.Scored, wanted = false, false
		}
		isSoftmax = e.SingleLabel
		if !isAlone {
			sensitivityPercent = e.SensitivityPercent
		}
		if wanted {
			record.After = e.ScoreBefore(record).Serial
			if c.Role == wire.RoleSite { // a reader has no quota
				refusal = n.allowances.spend(s, c.Principal, len(content), time.Now())
			}
		}
		return asError(refusal)
	})
	isRetryWithAnswer := answer.Scored && (heads > 1 || sensitivityPercent > 0)
	if err != nil || !wanted && !isRetryWithAnswer {
		return answer, err
	}
	var winners []int
	var thresholds []wire.Threshold
	err = n.fit(ctx, c, func() {
		model := content.Widened(shape)
		if rows := heads * shape.Classes; heads > 1 {
			winners = scoring.Winners(set.Labels, content.Values(rows), content.Positives(rows), shape.Classes, isSoftmax)
			model = modelOf(winners, content, rows, shape.Items)
		}
		record.AUROCs = quality.ClassAUROCs(model, set.Labels, shape.Classes)
		if sensitivityPercent > 0 {
			thresholds = scoring.Thresholds(set.Labels, model.Values(shape.Classes), model.Positives(shape.Classes), sensitivityPercent)
		}
	})
	if err == nil && wanted {
		err = n.command(exchange.Command{RecordTriage: record})
	}
	if err != nil {
		return wire.TriageAnswer{}, n.refusal(err)
	}
	err = n.current(func(s *exchange.State) error { // a request to another node may have made the command void
		var refusal *wire.Refusal
		answer.Scored, _, refusal = s.CheckTriage(record)
		return asError(refusal)
	})
	if err == nil && answer.Scored {
		answer.Winners = winners
		answer.Thresholds = thresholds
		answer.SensitivityPercent = sensitivityPercent
	}
	return answer, err
}

// modelOf takes each class from its winner, or from the first head if it has none.
func modelOf(winners []int, heads wire.Content, rows, items int) wire.Content {
	var positives, values []byte
	for class, winner := range winners {
		row := max(winner, 0)*len(winners) + class
		positives = append(positives, heads.Positives(rows)[row])
		values = append(values, heads.Values(rows)[row*items:][:items]...)
	}
	return wire.NewContent(heads.Generation(), positives, values)
}
