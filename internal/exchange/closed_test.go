package exchange_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func (c *cluster) open() *cluster {
	c.t.Helper()
	c.must("", exchange.AdminOp{Open: &struct{}{}})
	return c
}

// allCall has every site show the lost cluster's generation, which ends the wait for it.
func (c *cluster) allCall(lost *cluster) {
	for _, site := range c.x().Sites {
		c.call(site.Name, lost.proof())
	}
}

// eachRecovery runs f on the clusters that follow a backup in each of the four ways.
func (c *cluster) eachRecovery(b backupOf, list *wire.Revocations, f func(next *cluster)) {
	for name, next := range map[string]*cluster{
		"a restore": c.restore(b, nil), "a restore with a list": c.restore(b, list),
		"an override": c.override(b, nil), "an override with a list": c.override(b, list),
	} {
		c.t.Log(name)
		f(next)
	}
}

func TestEveryRestoreAndOverrideClosesTheClusterUntilItIsOpened(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	lost.must("x", enrolling(wire.RoleReader, "student", "student"))
	if lost.state.IsClosed() {
		t.Fatal("a new cluster is closed")
	}
	backup, want := lost.backup(), wire.Closure{AuditEntries: lost.state.AuditEntries, Time: lost.now.UTC()}
	lost.eachRecovery(backup, lost.list(), func(c *cluster) {
		if got := c.state.DescribeClosure(); got == nil || *got != want {
			t.Errorf("the closure is %+v, and not %+v", got, want)
		}
		c.pass(30)
		c.reload()
		c.send("site-0", 0, 1, 1, wire.Unavailable)
		if c.works("student") || c.x().Generation != 1 {
			t.Errorf("while it is closed, the reader is served: %t; the generation is %d", c.works("student"), c.x().Generation)
		}
		c.amend("site-1", revocation)
		c.open().open()
		c.call("site-0", lost.proof())
		c.call("site-2", lost.proof())
		c.send("site-0", 0, 1, 1, "")
		c.send("site-1", 0, 1, 1, wire.BadToken)
		if c.pass(2); !c.works("student") || c.x().Generation != 3 {
			t.Errorf("two periods after the opening, the reader is served: %t; the generation is %d", c.works("student"), c.x().Generation)
		}
		c.reload()
	})
}

func TestARestoreOfAClosedClusterStillNamesTheEarlierLoss(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	first := lost.restore(lost.backup(), nil)
	want := *first.state.DescribeClosure()
	first.pass(5)
	first.eachRecovery(first.backup(), first.list(), func(c *cluster) {
		if got := *c.state.DescribeClosure(); got != want {
			t.Errorf("the closure is %+v, and not %+v", got, want)
		}
	})
	first.open()
	if got := first.restore(first.backup(), nil).state.DescribeClosure(); got == nil || got.AuditEntries <= want.AuditEntries {
		t.Errorf("after an opening, the next closure is %+v", got)
	}
}

func TestOnlyLevel3Closes(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	c := lost.restore(lost.backup(), lost.list())
	if c.raise(wire.Level3); c.state.IsClosed() {
		t.Error("a restore at level 2 has closed the cluster, or the upgrade has")
	}
	lost.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: lost.state.Admin.TokenHash, Incarnation: 9, Level: wire.Level3}})
	if !lost.state.IsClosed() {
		t.Error("an override that raises the level has left the cluster open")
	}
}

func TestANewIncarnationAfterAForkClosesNothing(t *testing.T) {
	c := newCluster(t, wire.Level3)
	c.apply(exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{Incarnation: 9}})
	c.send("site-0", 0, 1, 1, "")
}

// The upload is that of a client which does not compare its classes with the exchange's.
func TestOnlyWhatIsAppendedWhileClosedCountsAsRepeated(t *testing.T) {
	wide := exchange.Upload{Revision: 1, Generation: 1, Positives: []byte{1, 1, 1}}
	appending := func(class string) exchange.AdminOp {
		return changing(wire.ExchangeChange{AddClasses: []string{class}, Shards: 4})
	}
	lost := newCluster(t, wire.Level3)
	backup, list := lost.backup(), lost.list()
	lost.must("x", appending("fracture"))
	want := func(c *cluster, reason wire.Reason) {
		t.Helper()
		c.allCall(lost)
		if got := c.sendAs(wire.HashToken("site-0"), wide); got != reason {
			t.Errorf("the fracture gets %q, and not %q", got, reason)
		}
		c.send("site-1", 3, 1, 1, reason)
	}
	lost.eachRecovery(backup, list, func(c *cluster) {
		c.must("x", appending("fracture"))
		want(c.open(), "")
	})
	lost.eachRecovery(backup, list, func(c *cluster) {
		c.open().must("x", appending("hernia"))
		want(c, wire.Leap)
		second := c.restore(c.backup(), c.list())
		second.must("x", changing(wire.ExchangeChange{Shards: 5}))
		want(second.open(), wire.Leap)

		for c.x().IsUnconfirmed() && c.x().Generation < 99 {
			c.pass(1)
		}
		c.reload()
		if got := c.sendAs(wire.HashToken("site-0"), wide); got != wire.Stale {
			t.Errorf("once the doubt has ended, the fracture gets %q", got)
		}
		c.send("site-1", 3, 2, c.x().Generation, "")
	})
}

func TestAListIsNotTakenToHaveTheLastGeneration(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	backup, first := lost.backup(), lost.proof()
	lost.pass(1)
	list := lost.list()
	lost.pass(7)
	lost.now = lost.now.Add(time.Minute)
	c := lost.restore(backup, list).open()
	c.call("site-0", first)
	c.send("site-0", 0, 1, 1, wire.Unavailable)
	c.allCall(lost)
	c.send("site-0", 0, 1, 1, wire.Stale)
	c.send("site-0", 0, 2, 9, "")
}

func TestAnUploadThatWasMutedAfterTheListStaysSoWhenTheMuteEnds(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	lost.amend("site-0", mutingB(false))
	backup, list := lost.backup(), lost.list()
	lost.send("site-0", 0, 1, 1, "")
	undone := exchange.Upload{Revision: 1, Replaces: 1}
	lost.eachRecovery(backup, list, func(c *cluster) {
		c.open().amend("site-0", mutingB(true))
		c.allCall(lost)
		if c.reload(); c.countsInB(undone) {
			t.Error("the muted upload counts")
		}
	})
	lost.eachRecovery(backup, list, func(c *cluster) {
		c.amend("site-0", mutingB(true))
		if c.open().allCall(lost); !c.countsInB(undone) {
			t.Error("the end of the mute has been repeated, and an upload from after it abstains")
		}
	})
}

func TestAnUnscoredSiteGetsNoWeightAfterARestoreHasUndoneTheFirstSet(t *testing.T) {
	lost, withoutSet := newCluster(t, wire.Level3), creating("y")
	withoutSet.Create.ValidationLabels = nil
	lost.must("y", withoutSet, enrolling(wire.RoleSite, "unscored", "unscored"))
	backup, list := lost.backup(), lost.list()
	lost.must("y", givingSpring())
	lost.eachRecovery(backup, list, func(c *cluster) {
		c.send("unscored", 0, 1, 1, wire.Unavailable)
		c.must("y", givingSpring())
		c.open().call("unscored", wire.Seen{})
		c.send("unscored", 0, 1, 1, "")
		if weight := c.state.Exchanges[1].Weigh(0, 1).Quality[0]; weight != 0 {
			t.Errorf("the unscored site has the weight %d", weight)
		}
	})
}

func TestASetThatHadBeenReplacedScoresNoNewModel(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	backup := lost.backup()
	lost.must("x", givingSpring())
	lost.eachRecovery(backup, lost.list(), func(c *cluster) {
		site, _ := c.state.Principal(wire.HashToken("site-0"))
		if _, refusal := c.state.WouldScore(&exchange.ScoreRequest{By: site, ValidationSerial: 1, Revision: 1, Generation: 1}); reasonOf(refusal) != wire.Unavailable {
			t.Errorf("before the replacement has been repeated, a score gets %v", refusal)
		}
		c.must("x", givingSpring())
		if got := reasonOf(c.open().x().CheckValidationSet(wire.InitialValidationSet)); got != wire.WrongValidationSet {
			t.Errorf("afterwards, predictions for the replaced set get %q", got)
		}
	})
}

func TestWhatAnOverrideLeavesOutOfItsListIsNamed(t *testing.T) {
	for _, level := range []wire.Level{wire.Level1, wire.Level2} {
		c := newCluster(t, level)
		c.must("", exchange.AdminOp{AddUser: &wire.NewUser{Name: "deputy", Role: wire.RoleAdmin, TokenHash: wire.HashToken("deputy")}})
		c.amend("site-2", revocation)
		list := c.list()
		list.Exchanges[0].Members[0].Withdrawn, list.Exchanges[0].Members[1].Revoked, list.Users[0].Revoked = true, true, true
		c.amend("site-1", wire.Amendment{TokenHash: wire.HashToken("rotated")})
		want := []string{"user deputy is revoked", "site site-0 of x is withdrawn", "site site-1 of x is revoked"}
		if got := c.state.NotInForce(list); !slices.Equal(got, want) {
			t.Errorf("at level %d, the plan would name %q", level, got)
		}

		genesis := &exchange.Genesis{AdminTokenHash: c.state.Admin.TokenHash, Incarnation: 9, Level: wire.Level3}
		genesis.Apply(list)
		c.apply(exchange.Command{Genesis: genesis})
		c.send("site-0", 0, 1, 1, wire.Unavailable)
		c.send("rotated", 0, 1, 1, wire.Unavailable)
		c.amend("site-0", withdrawal)
		c.amend("site-1", revocation)
		if left := c.open().state.NotInForce(list); len(left) > 0 {
			t.Errorf("at level %d, these do not hold though they were repeated: %q", level, left)
		}
	}
}
