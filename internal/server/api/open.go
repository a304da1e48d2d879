package api

import (
	"net/http"

	"github.com/lanternway/logitx/internal/node"
)

func (a *API) open(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	return noContent(w, a.node.Open(c))
}
