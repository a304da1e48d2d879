package node

import (
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// Revocations has every revocation, rotation, withdrawal and erasure that was made before the call.
func (n *Node) Revocations(c Caller) (wire.Revocations, error) {
	list := wire.Revocations{Format: wire.Format, Authority: n.Authority, Time: n.WallClock().UTC(), Exchanges: []wire.ExchangeAccess{}}
	err := n.ReadCluster(c, func(s *exchange.State) { s.BeginRevocations(&list) })
	for i := 0; i < len(list.Exchanges) && err == nil; i++ {
		c.Of = list.Exchanges[i].Name
		err = n.ReadSites(c, func(e *exchange.Exchange, s exchange.Stretch) { e.AddAccess(&list.Exchanges[i], s) })
	}
	return list, err
}
