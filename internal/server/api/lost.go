package api

import (
	"encoding/json"
	"net/http"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func (a *API) lost(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	if c.Role != wire.RoleSite {
		return a.lostOfAllSites(w, r, c)
	}
	own := wire.Lost{Receipts: []wire.ReceiptStatus{}}
	err := a.node.EachLost(c, func(receipts []wire.ReceiptStatus) error {
		own.Receipts = receipts
		return nil
	})
	return reply(w, own, err)
}

// lostOfAllSites sends a wire.Lost site by site, since all of it can take gigabytes.
func (a *API) lostOfAllSites(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	body, hasBegun := newLongAnswer(w, r, w, "application/json"), false
	err := a.node.EachLost(c, func(receipts []wire.ReceiptStatus) error {
		list, _ := json.Marshal(receipts) // plain data
		piece := list[:len(list)-1]
		if hasBegun {
			piece[0] = ','
		} else {
			piece = append([]byte(`{"receipts":`), piece...)
		}
		hasBegun = true
		_, err := body.Write(piece)
		return err
	})
	if !hasBegun {
		return reply(w, wire.Lost{Receipts: []wire.ReceiptStatus{}}, err)
	}
	if err != nil {
		panic(http.ErrAbortHandler) // the connection ends, so the caller cannot take a part for the whole
	}
	_, _ = body.Write([]byte("]}\n")) // a client that has gone will ask again
	return nil
}
