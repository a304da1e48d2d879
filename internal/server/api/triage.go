package api

import (
	"net/http"

	"github.com/lanternway/logitx/internal/node"
)

func (a *API) scoreTriage(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	barrier, err := a.node.Barrier()
	if err != nil {
		return err
	}
	p, err := a.readPredictions(w, r, c)
	if err != nil {
		return err
	}
	answer, err := a.node.ScoreTriage(barrier, c, p.set, p.shape, p.frame.Content)
	return reply(w, answer, err)
}
