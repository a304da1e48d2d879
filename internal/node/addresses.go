package node

import (
	"github.com/lanternway/logitx/internal/wire"
)

// AddKnowledgeOfAddresses says of each site of an exchange whether it has been told the present members' addresses.
// It goes by what the nodes have passed on, which is a few seconds old.
func (n *Node) AddKnowledgeOfAddresses(exchangeName string, sites []wire.Site) {
	know := n.Recent.KnowAddresses(n.ActivityKey(exchangeName), n.addresses())
	for i := range sites {
		if knows, wasTold := know[sites[i].Name]; wasTold {
			sites[i].KnowsAddresses = &knows
		}
	}
}

// noteAddressesTold is for each answer from which a site's client learns them. err is that of the request.
func (n *Node) noteAddressesTold(c Caller, addresses []string, err error) {
	if err == nil && c.Role == wire.RoleSite {
		n.Recent.ToldAddresses(n.ActivityKey(c.Of), c.Name, addresses)
	}
}
