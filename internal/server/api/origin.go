package api

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// withOrigin takes in what a site or reader says of its models and of the generation, before any rule is asked.
func (a *API) withOrigin(c node.Caller, r *http.Request) (_ node.Caller, err error) {
	h := r.Header
	if err := a.checkClient(c, r.UserAgent()); err != nil {
		return c, err
	}
	if text := h.Get(wire.HistoryHeader); text != "" {
		incarnation, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return c, wire.Refuse(wire.Malformed, "%s must be a history's number, unlike %.40q", wire.HistoryHeader, text)
		}
		if err := a.node.CheckIncarnation(uint32(incarnation)); err != nil {
			return c, err
		}
		c.HasCompared = true
	}
	if c.For, err = wire.ParseMadeFor(h.Get(wire.ForHeader)); err != nil {
		return c, err
	}
	if c.Replaces, err = wire.ParseReplaces(h.Get(wire.ReplacesHeader)); err != nil {
		return c, err
	}
	if text := h.Get(wire.SeenHeader); text != "" {
		if c.Seen, err = wire.ParseSeen(text); err != nil {
			return c, err
		}
	}
	return c, a.recall(c, r.Pattern)
}

// recall lets a restored exchange learn which generation the caller has seen.
func (a *API) recall(c node.Caller, route string) error {
	if c.Seen.Proof != 0 {
		if err := a.node.Recall(c, c.Seen); err != nil {
			return err
		}
	}
	if c.Role != wire.RoleSite {
		return nil
	}
	// A client that keeps no proofs claims its generation by lookups, which come before its uploads.
	return a.node.Hear(c, c.Seen.Proof != 0 || strings.HasSuffix(route, "/uploads"))
}
