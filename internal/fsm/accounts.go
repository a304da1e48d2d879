package fsm

import (
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
)

// Accounts is a Machine's accounting of payloads, done at once and not in the background. It lets the seeded
// simulation, which can have no goroutines, decide whether a node is whole with the code that a real node uses.
type Accounts struct{ uses uses }

// NewAccounts keeps the accounts of the node named self.
func NewAccounts(self string, payloads *payload.Store) *Accounts {
	return &Accounts{uses{self: self, payloads: payloads}}
}

// Recount starts again from a state that stands at index, as at a start or after a snapshot.
func (a *Accounts) Recount(st *exchange.State, index uint64, members *ledger.Membership) {
	a.uses.recount(st, index, members)
}

// Count takes in what the entries from first to last have done. st and members are as they left them.
func (a *Accounts) Count(st *exchange.State, first, last uint64, members *ledger.Membership) {
	at := usesAt{uses: st.TakeUses(), first: first, last: last, cutoffMs: st.CutoffMs()}
	a.uses.countAt(a.uses.withShare(at, st, members))
}

// Whole is Machine.Whole.
func (a *Accounts) Whole(index uint64) bool { return a.uses.whole(index) }
