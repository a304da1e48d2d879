package node

import (
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// ChangeExchange is Administer for a change of settings, which must first keep to the limits on appended classes.
func (n *Node) ChangeExchange(c Caller, change *wire.ExchangeChange) error {
	if len(change.AddClasses) > 0 {
		if err := n.Read(c, func(e *exchange.Exchange) error { return asError(e.CheckAppend(change)) }); err != nil {
			return err
		}
	}
	return n.Administer(c, exchange.AdminOp{Change: change})
}

// ReplaceValidationSet is Administer for a validation set, which must be for the classes that the exchange has now.
func (n *Node) ReplaceValidationSet(c Caller, set wire.ValidationSet) error {
	if err := n.Read(c, func(e *exchange.Exchange) error { return asError(e.StateClasses(&set)) }); err != nil {
		return err
	}
	return n.Administer(c, exchange.AdminOp{Validation: &set})
}

// ExchangeConfigAfter is ExchangeConfig with every change that was made before a barrier.
func (n *Node) ExchangeConfigAfter(b Barrier, c Caller) (config *exchange.Config, err error) {
	err = n.readAfter(b, c, func(e *exchange.Exchange) error { config = &e.Config; return nil })
	return config, err
}
