package api

import (
	"net/http"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func (a *API) upgrade(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	upgrade, err := a.node.Upgrade(r.Context(), c)
	return reply(w, upgrade, err)
}

func (a *API) finalize(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var body wire.Finalization
	if err := readJSON(w, r, maxAdminBody, &body); err != nil {
		return err
	}
	if body.Level == wire.Level0 {
		return wire.Refuse(wire.Malformed, "the body needs the level to rise to, which is at least 1")
	}
	return noContent(w, a.node.Finalize(c, body.Level))
}
