package client

import (
	"net/http"

	"github.com/lanternway/logitx/internal/wire"
)

// sayOrigin gives a site's request the headers that the Python client sends. The client's models are for the exchange in
// its credentials, and they learn.
func (c *Client) sayOrigin(r *http.Request) {
	x := c.credentials.Exchange
	if x == nil || c.credentials.Role != wire.RoleSite {
		return
	}
	if madeFor := (wire.MadeFor{Identity: x.Identity, Reference: wire.MarkOf(x.Manifest)}); r.Method != http.MethodGet && madeFor != (wire.MadeFor{}) {
		r.Header.Set(wire.ForHeader, madeFor.String())
	}
	c.saw(x.Generation.Generation, x.Proof)
	if seen := c.seen.Load(); seen != nil {
		r.Header.Set(wire.SeenHeader, seen.String())
	}
}

// saw keeps the latest generation that came with a proof.
func (c *Client) saw(generation uint32, proof uint64) {
	for proof != 0 {
		before := c.seen.Load()
		if before != nil && before.Generation >= generation || c.seen.CompareAndSwap(before, &wire.Seen{Generation: generation, Proof: proof}) {
			return
		}
	}
}
