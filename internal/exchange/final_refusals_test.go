package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// Each of these refusals can be lifted, and a copy of the upload may arrive after that.
func TestAnUploadThatWasFinallyRefusedIsNeverAccepted(t *testing.T) {
	withdraw := func(withdrawn bool) func(numberer) {
		return func(n numberer) {
			n.apply(n.adminOp("x", exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: "ann", Amendment: wire.Amendment{Withdraw: &withdrawn}}}))
		}
	}
	forbid := func(forbidden bool) func(numberer) {
		return func(n numberer) {
			n.number(0, wire.Model{ID: 1, Revision: 1, Generation: 1, Fixed: true})
			n.apply(n.adminOp("x", exchange.AdminOp{Change: &wire.ExchangeChange{ForbidFixedModels: &forbidden}}))
		}
	}
	const farthest = 1<<52 + 1<<28
	for name, c := range map[string]struct {
		revision      uint64
		before, after func(numberer)
	}{
		"withdrawn":   {1, withdraw(true), withdraw(false)},
		"fixed model": {1, forbid(true), forbid(false)},
		"leap":        {farthest + 1, func(numberer) {}, func(n numberer) { n.number(0, model(farthest, 1)) }},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNumberer(t)
			upload := exchange.Upload{Exchange: n.site.Exchange, Site: n.site.ID, Serial: n.site.Serial, Revision: c.revision, Generation: 1, Positives: []byte{1}}
			c.before(n)
			first, _ := n.submit(0, upload)
			if first.Refusal == nil {
				t.Fatal("the upload was not refused")
			}
			c.after(n)
			if second, _ := n.submit(0, upload); first.Refusal.Final && second.Version != 0 {
				t.Errorf("version %d lists an upload that was finally refused as %s", second.Version, first.Refusal.Reason)
			}
		})
	}
}
