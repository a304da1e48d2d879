package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// allSaved is the report of a follower that has the whole log.
func (c *cluster) allSaved() exchange.Command {
	by, _ := c.state.Principal(c.state.Admin.TokenHash)
	return exchange.Command{LogSaved: &exchange.LogSaved{Incarnation: c.state.Incarnation, AuditEntries: c.state.AuditEntries, ClockMs: c.state.ClockMs, By: by}}
}

func (c *cluster) actsWait() bool { return c.state.AwaitsLogBackup(c.state.AuditEntries) }

func TestAnActWaitsForTheLogBackupFromItsFirstReportUntilItIsTurnedOff(t *testing.T) {
	c := newCluster(t, wire.Level3)
	if c.actsWait() || c.state.DescribeLogBackup() != nil {
		t.Error("a cluster begins with a log backup")
	}
	early := c.allSaved()
	c.apply(early)
	c.amend("site-0", revocation)
	c.pass(20)
	if got := *c.state.DescribeLogBackup(); !c.actsWait() || c.works("site-0") || got != (wire.LogBackup{InUse: true, LagS: 20, UnsavedActs: 2}) {
		t.Errorf("the revocation should be in force and wait, and the log backup is %+v", got)
	}
	late := c.allSaved()
	c.apply(late)
	c.apply(early)
	c.reload()
	if got := *c.state.DescribeLogBackup(); c.actsWait() || got != (wire.LogBackup{InUse: true}) {
		t.Errorf("after a report, and a late copy of an earlier one, the log backup is %+v", got)
	}
	c.must("", exchange.AdminOp{StopLogBackup: &struct{}{}})
	c.apply(late)
	c.amend("site-1", revocation)
	if c.actsWait() {
		t.Error("a late copy of a report has turned it on again")
	}
	c.apply(c.allSaved())
	if !c.actsWait() {
		t.Error("a follower that runs has not turned it on again")
	}
}

func TestAReportOfAnotherLogOrBelowLevel3ConfirmsNothing(t *testing.T) {
	c := newCluster(t, wire.Level2)
	if got := reasonOf(c.apply(c.allSaved()).Refusal); got != wire.NeedsUpgrade {
		t.Errorf("at level 2 a report gets %q", got)
	}
	c.raise(wire.Level3)
	for _, spoil := range []func(*exchange.LogSaved){
		func(r *exchange.LogSaved) { r.Incarnation++ }, func(r *exchange.LogSaved) { r.AuditEntries++ },
		func(r *exchange.LogSaved) { r.ClockMs++ }, func(r *exchange.LogSaved) { r.By.Serial++ },
	} {
		report := c.allSaved()
		spoil(report.LogSaved)
		if c.apply(report).Refusal == nil || c.state.LogBackup.InUse {
			t.Errorf("%+v counts", report.LogSaved)
		}
	}
}

func TestARestoreOrAnOverrideInterruptsTheLogBackup(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	lost.apply(lost.allSaved())
	for _, c := range []*cluster{lost.restore(lost.backup(), nil), lost.override(lost.backup(), nil)} {
		c = c.restore(c.backup(), nil)
		if got := *c.state.DescribeLogBackup(); c.actsWait() || got != (wire.LogBackup{Interrupted: true}) {
			t.Errorf("the log backup is %+v", got)
		}
		c.must("", exchange.AdminOp{StopLogBackup: &struct{}{}})
		if got := c.state.DescribeLogBackup(); got != nil {
			t.Errorf("once it is turned off, it is %+v", got)
		}
	}
}
