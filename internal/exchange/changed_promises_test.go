package exchange_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/knownbug"
)

// These tests hold the system to promises that it made before, and that a fix has had to change. Each contradicts that fix.

const asFirstPromised = "as first promised"

// startTwenty has twenty sites that have all uploaded in generations 1 and 2, which have ended. Generation 1 is stale.
func startTwenty(t *testing.T) (h *harness, upload func(site uint32, generation uint32) exchange.Verdict) {
	h = newHarness(t)
	settings := wire.Settings{
		Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1,
		GenerationPeriod: wire.Duration(time.Second), StalenessBound: new(uint32(1)), Window: wire.Duration(time.Hour),
	}
	h.apply(h.act("", exchange.Act{Create: &wire.NewExchange{Settings: settings}}))
	var revision uint64
	upload = func(site, generation uint32) exchange.Verdict {
		revision++
		u := exchange.Upload{Site: site, Revision: revision, Generation: generation, Digest: digestOf(revision), Positives: []byte{1}}
		v, _ := h.submit(h.state.ClockMs, u)
		return v
	}
	for site := range uint32(20) {
		name := fmt.Sprint("site-", site)
		h.apply(h.act("x", exchange.Act{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: name, TokenHash: wire.HashToken(name)}}}}))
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
	h.apply(h.act("x", exchange.Act{Amend: &exchange.Amend{Role: wire.RoleSite, Name: "site-0", Amendment: wire.Amendment{Withdraw: new(true)}}}))
}

func TestAWithdrawnSitesStaleUploadIsRefusedAsWithdrawn(t *testing.T) {
	if knownbug.Expect(t, "RULE-20", asFirstPromised) {
		return
	}
	h, upload := startTwenty(t)
	h.withdrawFirstSite()
	if reason := upload(0, 1).Refusal.Reason; reason != wire.Withdrawn {
		t.Errorf("the reason is %s, and not withdrawn %s", reason, asFirstPromised)
	}
}

func TestAPlainWithdrawalFreesTheSitesSpace(t *testing.T) {
	if knownbug.Expect(t, "RULE-20", asFirstPromised) {
		return
	}
	h, _ := startTwenty(t)
	h.withdrawFirstSite()
	for range 30 {
		h.step(1000)
	}
	if used, inArchive := h.state.Exchanges[0].UsedBytes(0); used != inArchive {
		t.Errorf("30 s later the site has %d bytes of content, and not 0 %s", used-inArchive, asFirstPromised)
	}
}

func TestOneSiteOfTwentyEndsAGeneration(t *testing.T) {
	if knownbug.Expect(t, "RULE-20", asFirstPromised) {
		return
	}
	h, upload := startTwenty(t)
	if v := upload(0, 3); v.Version == 0 {
		t.Fatal(v.Refusal)
	}
	h.step(1000)
	if generation := h.state.Exchanges[0].Generation; generation != 4 {
		t.Errorf("the exchange is at generation %d, and not 4 %s", generation, asFirstPromised)
	}
}
