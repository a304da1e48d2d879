package node

import (
	"context"
	crand "crypto/rand"
	"math/rand/v2"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/quality"
	"github.com/lanternway/logitx/internal/wire"
)

// DrawCheckRows picks the validation items that go into a table of audit items. Nothing is kept of the draw.
func (n *Node) DrawCheckRows(c Caller, parts uint64) (rows wire.CheckRows, err error) {
	if parts < 1 || parts > wire.MaxAuditParts {
		return rows, wire.Refuse(wire.Malformed, "check rows are drawn for 1 to %d parts", wire.MaxAuditParts)
	}
	var set *exchange.ValidationSet
	var classes int
	err = n.Read(c, func(e *exchange.Exchange) error {
		set, classes = e.TestedValidation(), len(e.Classes)
		return asError(e.CheckValidationSet(set.Name))
	})
	if err != nil {
		return rows, err
	}
	var seed [32]byte
	crand.Read(seed[:])
	return wire.CheckRows{ValidationSet: set.Name, Items: scoring.DrawCheckRows(rand.New(rand.NewChaCha8(seed)), set.Labels, classes, int(parts))}, nil
}

// ChangeAudit is Administer for the audit's labels. It tests them on their check rows, and leaves out the columns that fail.
func (n *Node) ChangeAudit(ctx context.Context, c Caller, request *wire.AuditRequest) (leftOut []wire.LeftOutColumn, err error) {
	if err := n.checkLevel(c, &exchange.AdminOp{Audit: &request.AuditChange}); err != nil {
		return nil, err
	}
	var load *quality.AuditLoad
	var before exchange.AuditVerdict
	var level wire.Level
	err = n.Read(c, func(e *exchange.Exchange) error {
		var refusal *wire.Refusal
		load, refusal = quality.NewAuditLoad(e, request)
		before, level = e.AuditVerdict(), e.Level()
		return asError(refusal)
	})
	if err != nil {
		return nil, err
	}
	change, leftOut := load.Test()
	if change == nil {
		return leftOut, nil
	}
	if err := n.Administer(c, exchange.AdminOp{Audit: change, AwaitsUploads: level == wire.Level2}); err != nil {
		return nil, err
	}
	if level == wire.Level2 {
		err = n.reportAuditVerdict(ctx, c, before, change)
	}
	return leftOut, err
}

// reportAuditVerdict ends the wait that a change begins at level 2. If the node dies first, the labels stay in doubt and
// the caller has had no answer. Its retry then ends the doubt about the labels that it brings.
func (n *Node) reportAuditVerdict(ctx context.Context, c Caller, before exchange.AuditVerdict, change *wire.AuditChange) error {
	for ctx.Err() == nil {
		var report *exchange.RecordQuality
		err := n.Read(c, func(e *exchange.Exchange) error {
			if verdict := e.AuditVerdictAfter(before, change); !verdict.Equal(e.AuditVerdict()) {
				report = &exchange.RecordQuality{Exchange: e.ID, After: e.QualityRecords, Verdict: &verdict}
			}
			return nil
		})
		if err != nil || report == nil {
			return err
		}
		if err := n.command(exchange.Command{RecordQuality: report}); !wire.IsRefusal(err, wire.Conflict) { // the leader's report has come between
			return err
		}
	}
	return n.refusal(ctx.Err())
}
