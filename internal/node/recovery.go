package node

import (
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// RecoverAdmin replaces the built-in administrator's token on the authority's signature alone. That gives the authority
// no new power, since it can make a node's certificate. after and signature are the request's headers.
func (n *Node) RecoverAdmin(hash wire.Digest, after, signature string) error {
	if _, err := n.CheckSignature(wire.SignedRecovery(hash, after), signature); err != nil {
		refusal := wire.Refuse(wire.Forbidden, "recovering the administrator's token needs the signature of this cluster's authority")
		refusal.Next = `give "logitx admin recover" the directory that "logitx init" or "logitx restore" wrote for this cluster`
		return refusal
	}
	point, err := wire.ParseCommandPoint(after)
	if err != nil {
		return err
	}
	c := Caller{After: point}
	err = n.current(func(s *exchange.State) error {
		c.Principal = exchange.Principal{Role: wire.RoleAdmin, Name: "the authority", Serial: s.Admin.Serial}
		return nil
	})
	if err != nil {
		return err
	}
	return n.Administer(c, exchange.AdminOp{AdminTokenHash: &hash})
}
