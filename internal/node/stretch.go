package node

import "github.com/lanternway/logitx/internal/exchange"

// ReadSites is Read for a request about every site. It passes one barrier, and lets commands in between the stretches.
func (n *Node) ReadSites(c Caller, f func(*exchange.Exchange, exchange.Stretch)) error {
	b, err := n.Barrier()
	if err != nil {
		return err
	}
	exchange.InStretches(func(s exchange.Stretch) (sites int) {
		err = n.readAfter(b, c, func(e *exchange.Exchange) error {
			f(e, s)
			sites = len(e.Sites)
			return nil
		})
		if err != nil {
			return 0
		}
		return sites
	})
	return err
}
