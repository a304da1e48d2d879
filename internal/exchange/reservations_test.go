package exchange_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// insisting is a try of a request whose sender has just seen the cluster.
func (c *cluster) insisting(request uint64, a exchange.AdminOp) exchange.AdminOp {
	a.Request, a.After, a.Insists = request, new(c.state.Point()), true
	return a
}

func (c *cluster) rotation() exchange.AdminOp {
	a := amendingSite("site-0", wire.Amendment{TokenHash: digestOf("token", len(c.log))})
	a.Request = 1<<32 + uint64(len(c.log))
	return a
}

func TestNoCopyOfACommandThatInsistsEndsATokenThatItsSenderDidNotKnowOf(t *testing.T) {
	type sent struct {
		exchange.AdminOp
		knew wire.Digest
	}
	var insisted int
	for seed := range uint64(100) {
		c, random := newCluster(t, wire.Level3), rand.New(rand.NewPCG(seed, 0))
		requests := []exchange.AdminOp{amendingSite("site-0", revocation), amendingSite("site-0", revocation)}
		for i := range 4 {
			requests = append(requests, amendingSite("site-0", wire.Amendment{TokenHash: digestOf("insisted", i)}))
		}
		var underWay []sent
		for range 60 {
			site := c.x().Sites[0].Account
			switch n := random.IntN(10); {
			case n < 3:
				i := random.IntN(len(requests))
				underWay = append(underWay, sent{c.insisting(uint64(i+1), requests[i]), site.TokenHash})
			case n < 7 && len(underWay) > 0:
				try := underWay[max(len(underWay)-1-random.IntN(4), 0)]
				_ = c.try("x", try.AdminOp)
				if c.x().Sites[0].Serial != site.Serial && try.knew != site.TokenHash {
					t.Fatalf("seed %d: a late copy has ended a later token", seed)
				} else if c.x().Sites[0].Serial != site.Serial && try.After.Commands+1 < c.state.Decided {
					insisted++
				}
			case n == 7:
				_ = c.try("x", c.rotation())
			case n == 8:
				_ = c.try("x", c.insisting(1<<33+uint64(len(c.log)), amendingSite("site-0", admission)))
			default:
				c.pass(4)
			}
		}
		c.reload()
	}
	if insisted == 0 {
		t.Error("no command that had been overtaken went through")
	}
}

// The thief uses every means between any two tries: it overtakes, reserves, revokes to end its reservation, and issues a token.
func TestAThiefWhoReservesCannotHoldUpARevocationOrARecovery(t *testing.T) {
	c := newCluster(t, wire.Level3)
	reserve := func(of string, a exchange.AdminOp, overtaking exchange.AdminOp) uint64 {
		request := 1<<33 + uint64(len(c.log))
		try := c.insisting(request, a)
		_ = c.try(of, overtaking)
		_ = c.try(of, try)
		return request
	}
	revoking, thiefs := amendingSite("site-0", revocation), uint64(99)
	for tries := 1; ; tries++ {
		try := c.insisting(1, revoking)
		_ = c.try("x", c.insisting(thiefs, revoking))
		_ = c.try("x", c.rotation())
		thiefs = reserve("x", revoking, c.rotation())
		if c.try("x", try) == nil {
			break
		} else if tries == 2 {
			t.Fatal("the revocation is starved")
		}
	}
	if !c.x().Sites[0].Revoked {
		t.Error("the site is not revoked")
	}
	c.pass(11)
	c.must("x", c.rotation())

	ownRotation := func() exchange.AdminOp {
		return exchange.AdminOp{Request: 1<<32 + uint64(len(c.log)), AdminTokenHash: new(digestOf("admin", len(c.log)))}
	}
	for tries := 1; c.state.Admin.TokenHash != wire.HashToken("recovered"); tries++ {
		if tries == 3 {
			t.Fatal("the recovery is starved")
		}
		try := c.adminOp("", c.insisting(2, exchange.AdminOp{AdminTokenHash: new(wire.HashToken("recovered"))}))
		try.AdminOp.By, try.AdminOp.Nonce = exchange.Principal{Role: wire.RoleAdmin, Name: exchange.Authority}, 1<<40+uint64(tries)
		reserve("", exchange.AdminOp{AdminTokenHash: new(wire.HashToken("stolen"))}, ownRotation())
		c.apply(try)
	}
}
