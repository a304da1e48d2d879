package node

import (
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/quality"
	"github.com/lanternway/logitx/internal/wire"
)

// ScoreTriage measures a site's triage model, or a reader's student, by its predictions for a validation set, and records that for the operator.
func (n *Node) ScoreTriage(b Barrier, c Caller, set *exchange.ValidationSet, shape wire.Shape, content wire.Content) (wire.TriageAnswer, error) {
	ctx, cancel := n.inContact()
	defer cancel()
	// As for any other score, requests that arrive together must not all find that the site has one left.
	siteTurns := n.fitting.turnsOf(c)
	if err := takeTurn(ctx, siteTurns); err != nil {
		return wire.TriageAnswer{}, n.refusal(err)
	}
	defer func() { <-siteTurns }()

	record := &exchange.RecordTriage{By: c.Principal, ValidationSerial: set.Serial, Digest: content.Digest()}
	var answer wire.TriageAnswer
	var wanted bool
	err := n.after(b, func(s *exchange.State) error {
		var refusal *wire.Refusal
		answer.Scored, wanted, refusal = s.CheckTriage(record)
		if wanted {
			e := s.Exchanges[c.Exchange]
			record.After = e.TriageScore(c.Principal).Serial
			if c.Role == wire.RoleSite { // a reader has no quota
				refusal = n.allowances.spend(s, c.Principal, len(content), time.Now())
			}
		}
		return asError(refusal)
	})
	if err != nil || !wanted {
		return answer, err
	}
	if err := n.fit(ctx, c, func() { record.AUROCs = quality.ClassAUROCs(content.Widened(shape), set.Labels, shape.Classes) }); err != nil {
		return answer, n.refusal(err)
	}
	if err := n.command(exchange.Command{RecordTriage: record}); err != nil {
		return answer, n.refusal(err)
	}
	err = n.current(func(s *exchange.State) error { // a request to another node may have made the command void
		var refusal *wire.Refusal
		answer.Scored, _, refusal = s.CheckTriage(record)
		return asError(refusal)
	})
	return answer, err
}
