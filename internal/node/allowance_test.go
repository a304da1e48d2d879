package node

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// withRoomForOne gives a state whose only site has uploaded its only shard, and has room for one upload more.
func withRoomForOne(t *testing.T) *exchange.State {
	s := exchange.New()
	s.Found(exchange.Genesis{AdminTokenHash: wire.HashToken("admin")})
	settings := wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1000, SiteQuotaBytes: 3000}
	enrol := &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: "site", TokenHash: wire.HashToken("site")}}}
	for i, adminOp := range []exchange.AdminOp{{Create: &wire.NewExchange{Settings: settings}}, {Exchange: "x", Enrol: enrol}} {
		adminOp.By, _ = s.Principal(wire.HashToken("admin"))
		adminOp.Nonce = uint64(i)
		if refusal := s.Administer(&adminOp); refusal != nil {
			t.Fatal(refusal)
		}
	}
	s.Submit(0, []exchange.Upload{{Revision: 1, Generation: 1, Positives: []byte{1}}})
	return s
}

func laterUploads(count, bytes int) (uploads []*Upload) {
	for i := range count {
		uploads = append(uploads, &Upload{record: exchange.Upload{Revision: uint64(i + 2), Generation: 1}, contentBytes: bytes})
	}
	return uploads
}

func TestUploadsInFlightCountAgainstTheQuota(t *testing.T) {
	s, now := withRoomForOne(t), time.Now()
	var a allowances
	stored, waiting, _ := a.reserve(s, laterUploads(100, 1), now)
	if len(stored) != 1 || len(waiting) != 99 {
		t.Fatalf("with room for one, %d were stored and %d wait", len(stored), len(waiting))
	}
	// The ledger never judged the first, so its room goes to the next.
	a.settle(stored, now)
	if stored, _, _ = a.reserve(s, waiting, now); len(stored) != 1 {
		t.Errorf("%d were stored once nothing was in flight", len(stored))
	}
}

func TestADebtStopsASiteUntilItIsForgiven(t *testing.T) {
	s, now := withRoomForOne(t), time.Now()
	var a allowances
	stored, _, _ := a.reserve(s, laterUploads(1, 2*leastAllowanceBytes), now)
	stored[0].verdict.Refusal = wire.Refuse(wire.Conflict, "")
	a.settle(stored, now)

	_, _, turnedAway := a.reserve(s, laterUploads(1, 1), now.Add(allowancePeriod/2))
	if len(turnedAway) != 1 || turnedAway[0].verdict.Refusal.Reason != wire.Overloaded {
		t.Error("a site that owes one and a half allowances was not turned away")
	}
	if stored, _, _ = a.reserve(s, laterUploads(1, 1), now.Add(allowancePeriod+time.Second)); len(stored) != 1 {
		t.Error("a site that owes less than an allowance was turned away")
	}
}
