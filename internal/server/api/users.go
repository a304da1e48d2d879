package api

import (
	"net/http"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/network/guard"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func (a *API) users(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	var list wire.Users
	err := a.node.ReadCluster(c, func(s *exchange.State) { list.Users = s.DescribeUsers(a.node.WallClock()) })
	return reply(w, list, err)
}

func (a *API) addUser(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var user wire.NewUser
	if err := readJSON(w, r, maxSiteBody, &user); err != nil {
		return err
	}
	return noContent(w, a.node.Administer(c, exchange.AdminOp{AddUser: &user}))
}

func (a *API) changeUser(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	change := exchange.ChangeUser{Name: r.PathValue("name")}
	if err := readJSON(w, r, maxSiteBody, &change.UserChange); err != nil {
		return err
	}
	return noContent(w, a.node.Administer(c, exchange.AdminOp{ChangeUser: &change}))
}

func (a *API) recoverAdmin(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var hash wire.Digest
	if err := hash.UnmarshalText([]byte(r.PathValue("hash"))); err != nil || hash == (wire.Digest{}) {
		return wire.Refuse(wire.Malformed, "the path must end with the new token's hash")
	}
	revokeAdmins := r.URL.RawQuery == wire.RevokeAdminsQuery
	if err := a.node.ConsentsToRecovery(wire.WholeRequest(r, bearerToken(r), nil), r.Header); err != nil {
		return err
	}
	if r.URL.RawQuery != "" && !revokeAdmins {
		return wire.Refuse(wire.Malformed, "the only query of a recovery is %s", wire.RevokeAdminsQuery)
	}
	guard.Vouch(r.Context(), hash) // or a flood could have the connection closed between two tries
	c, err := withCommandHeaders(c, r.Header)
	if err != nil {
		return err
	}
	return noContent(w, a.node.RecoverAdmin(c, hash, revokeAdmins))
}
