package exchange_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// secondDiskWins has a site send a model, and then one that another of its disks made so much later.
// The site's clock is always ahead by siteAhead. The first model goes through a node that is ahead by nodeAhead, and the second through a right one.
func secondDiskWins(t *testing.T, level wire.Level, siteAhead, nodeAhead, later time.Duration) bool {
	n := newNumberer(t)
	n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: level}})
	send := func(m wire.Model, madeAt, sentAt, nodeAhead time.Duration) bool {
		ms := func(d time.Duration) int64 { return 1_800_000_000_000 + d.Milliseconds() }
		asked := wire.Models{AboveIsParent: true, Models: []wire.Model{m}, AskedAtMs: ms(sentAt + nodeAhead)}
		if level >= wire.Level3 {
			asked.SiteClockMs = ms(sentAt + siteAhead)
		}
		asked.Made, _ = wire.ParseMade(fmt.Sprint("0-", ms(madeAt+siteAhead)), fmt.Sprint(ms(sentAt+siteAhead)), asked.AskedAtMs)
		revision := n.apply(exchange.Command{RegisterModels: &exchange.RegisterModels{By: n.site, Models: asked}}).Numbered[0].Revision
		verdict, _ := n.submit(0, exchange.Upload{Exchange: n.site.Exchange, Site: n.site.ID, Serial: n.site.Serial, Revision: revision, Generation: 1, Positives: []byte{1}})
		return verdict.Refusal == nil
	}
	if !send(model(1_000_002, 1), 0, time.Second, nodeAhead) {
		t.Fatal("the first model is refused")
	}
	return send(model(1_000_001, 1), later, 2*time.Minute, 0)
}

func TestABoxWhoseClockIsAheadHasItsModelsPutInOrder(t *testing.T) {
	for _, ahead := range []time.Duration{0, time.Hour} {
		for _, later := range []time.Duration{time.Minute, -time.Minute} {
			for _, level := range []wire.Level{wire.Level2, wire.Level3} {
				if wins := secondDiskWins(t, level, ahead, 0, later); wins != (later > 0) {
					t.Errorf("at level %d the box is %v ahead; a model that is %v later counts: %v", level, ahead, later, wins)
				}
			}
		}
	}
}

// This is a limit (OPS-64). Such a node sees just what a right one does of a box whose clock was behind, and has been set since.
func TestANodeWhoseClockIsAheadCostsANewModelARefusal(t *testing.T) {
	for _, later := range []time.Duration{time.Minute, -time.Minute} {
		if secondDiskWins(t, wire.Level3, 0, time.Hour, later) {
			t.Errorf("a model that is %v later counts, although the two clocks do not agree that it is the later", later)
		}
	}
}

// This is a limit (OPS-64). A clock that is set right before the sending leaves no trace but the model's wrong date.
// So the order is wrong just if that error is greater than the time between the models, and points the other way.
func TestASitesClockThatIsCorrectedBeforeTheSendingMisordersOnlyModelsWithinItsError(t *testing.T) {
	for _, c := range []struct {
		later, wasAhead time.Duration
		isInOrder       bool
	}{
		{-time.Minute, 59 * time.Second, true},
		{-time.Minute, -time.Hour, true},
		{-time.Minute, 100 * time.Second, false},
		{time.Minute, -10 * time.Second, true},
		{time.Minute, 50 * time.Second, true},
		{time.Minute, -61 * time.Second, false},
	} {
		if wins := secondDiskWins(t, wire.Level3, 0, 0, c.later+c.wasAhead); (wins == (c.later > 0)) != c.isInOrder {
			t.Errorf("a model that is %v later, by a clock that was %v ahead, counts: %v", c.later, c.wasAhead, wins)
		}
	}
}

func TestANodeWhoseClockIsBehindLetsNoOldModelIn(t *testing.T) {
	for _, later := range []time.Duration{time.Minute, -time.Minute} {
		if wins := secondDiskWins(t, wire.Level3, 0, -time.Hour, later); wins != (later > 0) {
			t.Errorf("a model that is %v later counts: %v", later, wins)
		}
	}
}

func TestABackupThatIsDatedTooLateHidesNoLaterOneAndNoLackOfOne(t *testing.T) {
	c := newCluster(t, wire.Level3)
	report := func(taken time.Time) {
		c.must("", exchange.AdminOp{BackedUp: &wire.SavedBackup{Time: taken, Checksum: digestOf(taken)}})
	}
	report(c.now.Add(240 * time.Hour))
	if c.pass(30); c.state.BackupAge(c.now) != 30*time.Second {
		t.Errorf("half a minute after the misdated backup, its age is %s", c.state.BackupAge(c.now))
	}
	report(c.now)
	c.reload()
	if now, afterOutage := c.state.BackupAge(c.now), c.state.BackupAge(c.now.Add(time.Hour)); now != 0 || afterOutage != time.Hour {
		t.Errorf("the next backup's age is %s, and after an hour in which the ledger stood still %s", now, afterOutage)
	}
}

func TestAStaleUploadIsRefusedAfterTheRestoreOfABackupThatIsDatedTooLate(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	backup := lost.backup()
	lost.pass(200)
	backup.time = lost.now.Add(time.Hour)
	list := lost.load(backup).list()
	list.Time = backup.time
	lost.eachRecovery(backup, list, func(c *cluster) {
		c.open().call("site-1", lost.proof())
		site, _ := c.state.Principal(wire.HashToken("site-1"))
		if c.x().Generation != 1 || c.state.CheckBacked(site, lost.proof()) == nil {
			t.Errorf("one proof has led to generation %d, or its site is told an earlier one than it has seen", c.x().Generation)
		}
		c.allCall(lost)
		c.send("site-0", 0, 1, 1, wire.Stale)
		c.send("site-0", 0, 2, 201, "")
		c.reload()
	})
}

// A backup of an earlier release does not say how long its audit log is, so only its state can tell.
func TestTheAuditLogsAndNotTheDatesOrderAListAndABackup(t *testing.T) {
	c := newCluster(t, wire.Level2)
	older, branched := c.list(), c.list()
	older.Time = older.Time.Add(time.Hour)
	branched.Incarnation, branched.Ancestors = 7, []wire.AuditPoint{older.AuditPoint}
	c.amend("site-0", revocation)
	newer := c.list()
	newer.Time = newer.Time.Add(-time.Hour)
	if a, b, ok := c.state.CheckRevocations(older), c.state.CheckRevocations(branched), c.state.CheckRevocations(newer); a == nil || b == nil || ok != nil {
		t.Errorf("the older list gets %v, that of another branch %v, and the newer %v", a, b, ok)
	}
}
