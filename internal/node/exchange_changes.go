package node

import (
	"context"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/quality"
	"github.com/lanternway/logitx/internal/wire"
)

// ChangeExchange is Administer for a change of settings, which must first keep to the limits on appended classes.
func (n *Node) ChangeExchange(c Caller, change *wire.ExchangeChange) error {
	if len(change.AddClasses) > 0 {
		if err := n.Read(c, func(e *exchange.Exchange) error { return asError(e.CheckAppend(change)) }); err != nil {
			return err
		}
	}
	return n.Administer(c, exchange.AdminOp{Change: change})
}

// ReplaceValidationSet is Administer for a validation set, which must be for the classes that the exchange has now.
func (n *Node) ReplaceValidationSet(c Caller, set wire.ValidationSet) error {
	if err := n.Read(c, func(e *exchange.Exchange) error { return asError(e.StateClasses(&set)) }); err != nil {
		return err
	}
	return n.Administer(c, exchange.AdminOp{Validation: &set})
}

// auditVerdictWait is enough for the leader to go through a few thousand uploads.
const auditVerdictWait = 3 * time.Second

// ChangeAudit is Administer for the audit's labels. It waits a little for the verdict on them, so that the caller can be told of it.
func (n *Node) ChangeAudit(ctx context.Context, c Caller, change *wire.AuditChange) error {
	var x *exchange.Exchange
	var level wire.Level
	if err := n.Read(c, func(e *exchange.Exchange) error { x, level = e, e.Level(); return nil }); err != nil {
		return err
	}
	if level == wire.Level1 {
		trial, cancel := context.WithTimeout(ctx, auditVerdictWait)
		defer cancel()
		if refusal := quality.TryAuditLabels(trial, inspected{n}, x, change, n.Scheduler.Job(sched.Checks, "quality"), n.Panics); refusal != nil {
			return refusal
		}
	}
	if err := n.Administer(c, exchange.AdminOp{Audit: change, AwaitsUploads: level >= wire.Level2}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, auditVerdictWait)
	defer cancel()
	for awaited := true; awaited && pace.Sleep(ctx, watchEvery); {
		n.Machine.View(func(s *exchange.State) {
			e, refusal := c.enter(s)
			awaited = refusal == nil && e.AuditVerdict().Equal(exchange.AuditVerdict{Awaited: true}) && !e.AuditAwaitsUploads() && !e.LabelsFitNobody()
		})
	}
	return nil
}

// ExchangeConfigAfter is ExchangeConfig with every change that was made before a barrier.
func (n *Node) ExchangeConfigAfter(b Barrier, c Caller) (config *exchange.Config, err error) {
	err = n.readAfter(b, c, func(e *exchange.Exchange) error { config = &e.Config; return nil })
	return config, err
}
