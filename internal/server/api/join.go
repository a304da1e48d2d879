package api

import (
	"net/http"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// maxJoinBody is small, because the body is read before its sender is known.
const maxJoinBody = 512

// join takes an invitation's secret in place of a token. A wrong one counts against its address as an unknown token does.
func (a *API) join(w http.ResponseWriter, r *http.Request, _ node.Caller) error {
	secret := bearerToken(r)
	if secret == "" {
		return wire.Refuse(wire.BadToken, "the request has no invitation's secret as its bearer token")
	}
	var body struct {
		TokenHash wire.Digest `json:"token_hash"`
	}
	if err := readJSON(w, r, maxJoinBody, &body); err != nil {
		return err
	}
	of := r.PathValue("exchange")
	join := &exchange.Join{Name: r.PathValue("name"), SecretHash: wire.HashToken(secret), TokenHash: body.TokenHash}
	if !a.node.KnowsInvitation(of, join) {
		if err := a.refuseFlood(r); err != nil {
			return err
		}
	}
	err := a.node.Join(of, join)
	if wire.IsFinal(err) {
		a.failed(r)
	}
	return noContent(w, err)
}
