package node

import (
	"net/http"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// ConsentsToRecovery checks the authority's signature on a recovery.
func (n *Node) ConsentsToRecovery(r wire.SignedRequest, headers http.Header) error {
	_, noPoint := wire.ParseCommandPoint(headers.Get(wire.AfterHeader)) // without one, the signature would be good for ever
	if _, err := n.CheckSignature(r, headers.Get(wire.SignatureHeader)); err != nil || noPoint != nil {
		refusal := wire.Refuse(wire.Forbidden, "recovering the administrator's token needs the signature of this cluster's authority")
		refusal.Next = `give "logitx admin recover" the directory that "logitx init" or "logitx restore" wrote for this cluster`
		return refusal
	}
	return nil
}

// RecoverAdmin replaces the built-in administrator's token on the authority's consent alone. That gives the authority
// no new power, since it can make a node's certificate.
func (n *Node) RecoverAdmin(c Caller, hash wire.Digest, revokeAdmins bool) error {
	c.Request = wire.RequestFor(hash)
	if revokeAdmins {
		c.Request-- // an earlier attempt with this token may have asked for less
	}
	err := n.current(func(s *exchange.State) error {
		c.Principal = exchange.Principal{Role: wire.RoleAdmin, Name: exchange.Authority, Serial: s.Admin.Serial}
		return nil
	})
	if err != nil {
		return err
	}
	err = n.Administer(c, exchange.AdminOp{AdminTokenHash: &hash, RevokeAdmins: revokeAdmins})
	if wire.IsRefusal(err, wire.BadToken) { // below level 2, the rules want the serial of the token that is to end
		return wire.Refuse(wire.Unavailable, "the administrator's token has been replaced meanwhile")
	}
	return err
}
