package quality

import (
	"context"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// TryAuditLabels compares labels with the live uploads before they are proposed, until it has read all or ctx ends.
//
// It is for level 1, whose rules know no verdict, and end the trimming as soon as there are enough labels.
// So it refuses labels that fit no site, and those that would end the trimming with no upload to bear them out.
func TryAuditLabels(ctx context.Context, source Source, e *exchange.Exchange, change *wire.AuditChange, permit sched.Job, catcher *panics.Catcher) *wire.Refusal {
	var a *audit
	var names []string
	refusal := wire.Refuse(wire.Unavailable, "the exchange has just changed")
	view(source, e, func(e *exchange.Exchange) {
		var set *exchange.AuditSet
		set, refusal = e.AuditAfter(change)
		if set != nil && len(set.Items) > 0 {
			a, names = newAudit(e, set), e.Classes
		}
	})
	if a == nil {
		return refusal
	}
	for !a.hasGoneRound && ctx.Err() == nil {
		a.readOn(ctx, source, e, new(roundBudget), permit, catcher)
	}
	verdict := exchange.AuditVerdict{Awaited: true}
	view(source, e, func(e *exchange.Exchange) {
		if !e.LabelsFitNobody() && e.Shape() == a.shape {
			verdict, _ = a.judge(e, verdict)
		}
	})
	switch {
	case len(verdict.Misfits) > 0:
		var misfits []string
		for _, class := range verdict.Misfits {
			misfits = append(misfits, names[class])
		}
		refusal = wire.Refuse(wire.Malformed, "the audit's labels of %.400s would fit no site's uploads", strings.Join(misfits, ", "))
		refusal.Next = `check the order of the table's rows and columns, or leave those columns blank; if earlier labels are wrong, run "logitx exchange audit clear"`
	case verdict.Awaited && !slices.ContainsFunc(a.scales, func(s exchange.AuditScale) bool { return !s.Protects }):
		refusal = wire.Refuse(wire.NeedsUpgrade, "the uploads do not bear these audit labels out yet, and at level 1 they would end the trimming at once").
			With("level", uint64(wire.Level1)).With("needed_level", uint64(wire.Level2))
		refusal.Next = `load them once scored sites have uploaded, or after "logitx upgrade finalize"`
	}
	return refusal
}
