package api

import (
	"cmp"
	"net/http"
	"strconv"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func (a *API) scoreTriage(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	stated := cmp.Or(r.URL.Query().Get("heads"), "1")
	heads, err := strconv.Atoi(stated)
	if err != nil || heads < 1 || heads > wire.MaxHeads {
		return wire.Refuse(wire.Malformed, "heads=%.40q; it takes a number from 1 to %d", stated, wire.MaxHeads)
	}
	return a.scoreHeads(w, r, c, heads, false)
}

func (a *API) scoreAlone(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	return a.scoreHeads(w, r, c, 1, true)
}

func (a *API) scoreHeads(w http.ResponseWriter, r *http.Request, c node.Caller, heads int, isAlone bool) error {
	barrier, err := a.node.Barrier()
	if err != nil {
		return err
	}
	p, err := a.readPredictions(w, r, c, heads)
	if err != nil {
		return err
	}
	answer, err := a.node.ScoreTriage(barrier, c, p.set, p.shape, heads, isAlone, p.frame.Content)
	return reply(w, answer, err)
}
