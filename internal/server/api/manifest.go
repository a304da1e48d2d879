package api

import (
	"net/http"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func (a *API) manifest(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	var pin wire.Pin
	err := a.node.Read(c, func(e *exchange.Exchange) error { pin.Digest = e.Manifest; return nil })
	if err == nil && pin == (wire.Pin{}) {
		refusal := wire.Refuse(wire.NotFound, "exchange %s is not pinned to a reference set", c.Of)
		refusal.Next = `ask the operator to run "logitx manifest pin"`
		return refusal
	}
	return reply(w, pin, err)
}

func (a *API) pin(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var pin wire.Pin
	if err := readJSON(w, r, maxAdminBody, &pin); err != nil {
		return err
	}
	if pin == (wire.Pin{}) {
		return wire.Refuse(wire.Malformed, "the body needs the manifest's digest")
	}
	return noContent(w, a.node.Administer(c, exchange.AdminOp{Manifest: &pin.Digest}))
}
