package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// The limit L-10. The version is still listed, and says that its uploads are gone.
func TestAnErasureOrARestoreEndsTheTimeInWhichAVersionCanBeRecomputed(t *testing.T) {
	for name, event := range map[string]func(network){
		"after an erasure": func(n network) {
			erase := wire.Amendment{Withdraw: new(true), Erase: true}
			n.apply(n.adminOp("x", exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: "site0", Amendment: erase}}))
		},
		"after a restore": func(n network) { n.restoreAfter(0) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1)
			n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.NewestLevel}})
			n.send(0, exchange.Upload{Revision: 1, Generation: 1})
			n.send(0, exchange.Upload{Revision: 2, Generation: 1})
			n.step(1000)
			gone := func() bool {
				v, refusal := n.version(n.state.Exchanges[0], 0, 1)
				if refusal != nil {
					t.Fatal(refusal)
				}
				return v.PastPayloadRetention
			}
			if gone() {
				t.Fatal("the window has closed by itself")
			}
			if event(n); !gone() {
				t.Error("the version claims to have its uploads")
			}
		})
	}
}
