package api

import (
	"cmp"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// follow has a stream take the frames that an exchange now accepts. Classes may be appended while the stream is open.
func (s *uploadStream) follow(config *exchange.Config, frames *wire.FrameReader) {
	frames.KeepsRows = s.api.node.TakesRows()
	s.shape = config.Shape()
	s.buffers = s.api.buffers(s.shape.ContentBytes())
	frames.Accept(s.shape, config.ClassCounts)
}

// refuseWider answers a frame that has more classes than this node knew of. The frames behind it do not wait for that.
func (s *uploadStream) refuseWider(p *pending, refusal *wire.Refusal) {
	p.dropContent()
	known := s.shape.Classes
	go func() { p.settle(0, s.api.unlessAppended(s.caller, known, untilAppended(refusal))) }()
}

// unlessAppended lets the refusal of a wider frame stand only once a barrier has shown that no class was appended meanwhile.
func (a *API) unlessAppended(c node.Caller, knownClasses int, refusal *wire.Refusal) *wire.Refusal {
	err := a.node.Read(c, func(e *exchange.Exchange) error {
		if len(e.Classes) > knownClasses {
			return wire.Refuse(wire.Unavailable, "classes have just been appended to exchange %s", e.Name)
		}
		return nil
	})
	return cmp.Or(wire.AsRefusal(err), refusal)
}

// untilAppended takes the finality from the refusal of a shard or a class that an operator may yet append.
func untilAppended(refusal *wire.Refusal) *wire.Refusal {
	if aside := refusal.UntilAppended(); aside.SetsAside() {
		return aside
	}
	return refusal // it was refused for something else
}
