package node_test

import (
	"fmt"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/knownbug"
)

// A node applies each command under the state's lock, so no exchange gets a receipt meanwhile.
// These tests count what one command leaves behind, and so must have done.

const growsWithSlots = "the work under the lock grows with the slots"

func TestDeletingAnExchangeDoesNotVisitEverySlotUnderTheLock(t *testing.T) {
	if knownbug.Expect(t, "AUD-6", growsWithSlots) {
		return
	}
	expectBoundedWork(t, exchange.AdminOp{Delete: new(struct{})}, "ended uses of payloads", func(s *exchange.State) int { return s.TakeUses().Len() })
}

func TestAMuteDoesNotRewriteEverySlotOfItsSiteUnderTheLock(t *testing.T) {
	if knownbug.Expect(t, "CORE-302", growsWithSlots) {
		return
	}
	expectBoundedWork(t, amendSite(wire.Amendment{Mute: &wire.MuteChange{Class: "a"}}), "rows to save", (*exchange.State).Unsaved)
}

func TestAWithdrawalDoesNotRewriteEverySlotOfItsSiteUnderTheLock(t *testing.T) {
	if knownbug.Expect(t, "CORE-302", growsWithSlots) {
		return
	}
	expectBoundedWork(t, amendSite(wire.Amendment{Withdraw: new(true)}), "rows to save", (*exchange.State).Unsaved)
}

func amendSite(a wire.Amendment) exchange.AdminOp {
	return exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: siteName, Amendment: a}}
}

// expectBoundedWork applies an act to two exchanges, whose one site is on every shard. The smaller is above any piece in which slots are rewritten.
func expectBoundedWork(t *testing.T, act exchange.AdminOp, what string, count func(*exchange.State) int) {
	const few, many = 8192, 4 * 8192
	work := func(shards uint32) int {
		s := stateWithOneSiteOn(t, shards)
		applyAsAdmin(t, s, 3, act)
		return count(s)
	}
	if little, much := work(few), work(many); much > 2*little {
		t.Errorf("%s: one command made %d %s at %d slots, and %d at %d", growsWithSlots, little, what, few, much, many)
	}
}

// stateWithOneSiteOn has nothing left to save or to count.
func stateWithOneSiteOn(t *testing.T, shards uint32) *exchange.State {
	s := exchange.New()
	s.Apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken(adminToken), Level: wire.NewestLevel}})
	settings := wire.Settings{Name: exchangeName, Classes: []string{"a", "b"}, Shards: shards, ItemsPerShard: 1, SiteQuotaBytes: 1 << 30}
	applyAsAdmin(t, s, 1, exchange.AdminOp{Create: &wire.NewExchange{Settings: settings}})
	site := wire.Enrolment{Name: siteName, TokenHash: wire.HashToken(siteName)}
	applyAsAdmin(t, s, 2, exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{site}}})
	record := new(exchange.Record)
	for shard := range shards {
		record.Uploads = append(record.Uploads, exchange.Upload{
			Shard: shard, Revision: 1, Generation: 1, Digest: wire.HashToken(fmt.Sprint(shard)), Positives: []byte{1, 1},
		})
	}
	if s.Apply(exchange.Command{Record: record}); s.Slots() != int(shards) {
		t.Fatalf("the site has %d slots; want %d", s.Slots(), shards)
	}
	s.TakeUses()
	s.TakeChanges()
	return s
}

func applyAsAdmin(t *testing.T, s *exchange.State, nonce uint64, act exchange.AdminOp) {
	t.Helper()
	act.By, act.Exchange, act.Nonce = exchange.Principal{Role: wire.RoleAdmin, Name: "admin", Serial: 1}, exchangeName, nonce
	if refusal := s.Apply(exchange.Command{AdminOp: &act}).Refusal; refusal != nil {
		t.Fatal(refusal)
	}
}
