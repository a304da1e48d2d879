package node

import (
	"net/http"
	"sync"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// serialsAhead is more than the rotations that can be decided between a node's look at the state and its own command.
const serialsAhead = 8

// ConsentsToRecovery checks the authority's signature on a recovery. The older one will do for a request of which it covers all.
func (n *Node) ConsentsToRecovery(r wire.SignedRequest, hash wire.Digest, revokeAdmins bool, headers http.Header) error {
	signature := headers.Get(wire.SignatureHeader)
	if signature == "" && headers.Get(wire.InsistHeader) == "" && !revokeAdmins {
		signature, r = headers.Get(wire.AuthorityHeader), wire.SignedRecovery(hash, headers.Get(wire.AfterHeader))
	}
	_, noPoint := wire.ParseCommandPoint(headers.Get(wire.AfterHeader)) // without one, the signature would be good for ever
	if _, err := n.CheckSignature(r, signature); err != nil || noPoint != nil {
		refusal := wire.Refuse(wire.Forbidden, "recovering the administrator's token needs the signature of this cluster's authority")
		refusal.Next = `give "logitx admin recover" the directory that "logitx init" or "logitx restore" wrote for this cluster`
		return refusal
	}
	return nil
}

// RecoverAdmin replaces the built-in administrator's token on the authority's consent alone. That gives the authority
// no new power, since it can make a node's certificate.
func (n *Node) RecoverAdmin(c Caller, hash wire.Digest, revokeAdmins bool) error {
	// Below level 2 the rules want the serial of the token that is to end, and its holder may keep replacing it.
	// So there the request is also made for the next few. The copies share a number, so only one is carried out.
	c.Request = wire.RequestFor(hash)
	if revokeAdmins {
		c.Request-- // an earlier attempt with this token may have asked for less
	}
	answers := make([]error, 1)
	err := n.current(func(s *exchange.State) error {
		c.Principal = exchange.Principal{Role: wire.RoleAdmin, Name: exchange.Authority, Serial: s.Admin.Serial}
		if s.Level < wire.Level2 {
			answers = make([]error, serialsAhead)
		}
		return nil
	})
	if err != nil {
		return err
	}
	var copies sync.WaitGroup
	for i := range answers {
		later := c
		later.Serial += uint32(i)
		copies.Go(func() {
			answers[i] = n.Administer(later, exchange.AdminOp{AdminTokenHash: &hash, RevokeAdmins: revokeAdmins})
		})
	}
	copies.Wait()
	err = wire.Refuse(wire.Unavailable, "the administrator's token has been replaced meanwhile")
	for _, answer := range answers {
		if err != nil && !wire.IsRefusal(answer, wire.BadToken) {
			err = answer
		}
	}
	return err
}
