package api

import (
	"net/http"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func (a *API) lost(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	receipts, err := a.node.Lost(c)
	return reply(w, wire.Lost{Receipts: receipts}, err)
}
