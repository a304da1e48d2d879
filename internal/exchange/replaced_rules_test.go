package exchange_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// Each of these rules has replaced one that broke a promise. journal/bugs/RULE-20-promises-that-fixes-changed.md says which.

// startTwenty has twenty sites that have all uploaded in generations 1 and 2, which have ended. Generation 1 is stale.
func startTwenty(t *testing.T) (h *harness, upload func(site uint32, generation uint32) exchange.Verdict) {
	h = newHarness(t)
	settings := wire.Settings{
		Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1,
		GenerationPeriod: wire.Duration(time.Second), StalenessBound: new(uint32(1)), PayloadRetention: wire.Duration(time.Hour),
	}
	h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: settings}}))
	var revision uint64
	upload = func(site, generation uint32) exchange.Verdict {
		revision++
		u := exchange.Upload{Site: site, Revision: revision, Generation: generation, Digest: digestOf(revision), Positives: []byte{1}}
		v, _ := h.submit(h.state.ClockMs, u)
		return v
	}
	for site := range uint32(20) {
		name := fmt.Sprint("site-", site)
		h.apply(h.adminOp("x", exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: name, TokenHash: wire.HashToken(name)}}}}))
	}
	h.step(1)
	for generation := uint32(1); generation <= 2; generation++ {
		for site := range uint32(20) {
			upload(site, generation)
		}
		h.step(1000)
	}
	if generation := h.state.Exchanges[0].Generation; generation != 3 {
		t.Fatalf("the exchange is at generation %d", generation)
	}
	return h, upload
}

func (h *harness) withdrawFirstSite() {
	h.apply(h.adminOp("x", exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: "site-0", Amendment: wire.Amendment{Withdraw: new(true)}}}))
}

// A client keeps what is refused as withdrawn, so only a final refusal lets it drop an upload that can never count.
func TestAWithdrawnSitesStaleUploadIsFinallyRefusedAsStale(t *testing.T) {
	h, upload := startTwenty(t)
	h.withdrawFirstSite()
	if refusal := upload(0, 1).Refusal; refusal.Reason != wire.Stale || !refusal.Final {
		t.Errorf("a stale upload got %#v", refusal)
	}
	if refusal := upload(0, 2).Refusal; refusal.Reason != wire.Withdrawn || refusal.Final {
		t.Errorf("an upload at the bound got %#v", refusal)
	}
}

func TestAPlainWithdrawalFreesTheSitesSpaceAfterTheWindow(t *testing.T) {
	h, _ := startTwenty(t)
	h.withdrawFirstSite()
	contentAfter := func(seconds int) uint64 {
		for range seconds {
			h.step(1000)
		}
		used, inArchive := h.state.Exchanges[0].UsedBytes(0)
		return used - inArchive
	}
	if contentAfter(3599) == 0 {
		t.Error("the content was released within the window")
	}
	if bytes := contentAfter(1 + 3); bytes != 0 {
		t.Errorf("3 s after the window, the site has %d bytes of content", bytes)
	}
}

func TestItTakesThreeSitesOfTwentyToEndAGeneration(t *testing.T) {
	h, upload := startTwenty(t)
	for site, want := range []uint32{3, 3, 4} {
		if v := upload(uint32(site), 3); v.Version == 0 {
			t.Fatal(v.Refusal)
		}
		h.step(1000)
		if generation := h.state.Exchanges[0].Generation; generation != want {
			t.Errorf("after the uploads of %d sites, the exchange is at generation %d, and not %d", site+1, generation, want)
		}
	}
}
