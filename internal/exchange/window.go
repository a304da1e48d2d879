package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Window is the payloads of ended receipts that stay in use until one moment. The state lists them, and not
// just the payload store, so that a node which catches up fetches them too.
type Window struct {
	Exchange uint32
	UntilMs  uint64
	// First counts the payloads of this window that earlier rows have.
	First    uint32
	Payloads []Payload
}

// Payload is where a receipt's content is to be found.
type Payload struct {
	Digest wire.Digest
	Shard  uint32
}

// keptUntilMs is the end of an ended receipt's window. The slack covers the rounding of EndedAtS,
// and the step by which the ledger's clock trails real time.
func (e *Exchange) keptUntilMs(r *Receipt) uint64 {
	return uint64(r.EndedAtS+1)*1000 + MaxStepMs + ms(e.Window)
}

// window gives the one that closes at untilMs. In memory, a window's First is how much of it Changes has had.
func (e *Exchange) window(untilMs uint64) *Window {
	if n := len(e.windows); n == 0 || e.windows[n-1].UntilMs != untilMs {
		e.windows = append(e.windows, Window{Exchange: e.ID, UntilMs: untilMs})
	}
	return &e.windows[len(e.windows)-1]
}

// closeWindows ends the use of the payloads whose window closes before beforeMs.
func (e *Exchange) closeWindows(beforeMs uint64) {
	c := e.state.changes
	for len(e.windows) > 0 && e.windows[0].UntilMs < beforeMs {
		w := &e.windows[0]
		c.Uses = slices.Grow(c.Uses, len(w.Payloads))
		for _, p := range w.Payloads {
			c.Uses = append(c.Uses, Use{Digest: p.Digest, Shard: p.Shard, UntilMs: w.UntilMs})
		}
		c.Closed = append(c.Closed, Window{Exchange: e.ID, UntilMs: w.UntilMs})
		*w, e.windows = Window{}, e.windows[1:]
	}
}

// saveWindows adds to c the payloads that it has not had. Only the latest windows can have any.
func (e *Exchange) saveWindows(c *Changes) {
	for i := len(e.windows) - 1; i >= 0 && int(e.windows[i].First) < len(e.windows[i].Payloads); i-- {
		w := &e.windows[i]
		c.Windows = append(c.Windows, Window{e.ID, w.UntilMs, w.First, w.Payloads[w.First:]})
		w.First = uint32(len(w.Payloads))
	}
}
