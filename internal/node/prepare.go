package node

import (
	"slices"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/base/multisha"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// TakesRows says whether uploads may be stored in the form in which sites send them. Below level 3 a node of release 0.3
// may still get them, so each node packs them itself.
func (n *Node) TakesRows() (takes bool) {
	n.Machine.View(func(s *exchange.State) { takes = s.Level >= wire.Level3 })
	return takes
}

// prepare gives each upload of a new batch its digest and its stored form, since hashing many at once takes a third of the time.
// It refuses any whose rows are malformed, and any that has changed in memory since its frame was checked, which would
// otherwise get a digest to match. It returns the rest.
func (n *Node) prepare(uploads []*Upload) []*Upload {
	intact := uploads[:0]
	var lanes [multisha.Lanes]preparation
	var contents [multisha.Lanes][]byte
	for some := range slices.Chunk(uploads, multisha.Lanes) {
		for i, u := range some {
			contents[i] = lanes[i].begin(u)
		}
		for i, digest := range multisha.Sum(contents[:len(some)]) {
			switch u, lane := some[i], &lanes[i]; {
			case checksum.Of(0, u.stored) != u.checksum || u.cameStored && checksum.Of(0, contents[i]) != lane.checksum:
				n.Log.Error("an upload has changed in this node's memory; test the memory")
				u.sink.Answered(0, wire.Refuse(wire.Unavailable, "the upload has changed in the memory of node %s", n.Self.Name))
			case !lane.isWellFormed:
				u.sink.Answered(0, wire.RefuseRows())
			default:
				u.record.Digest, u.checksum = digest, lane.checksum
				if !u.cameStored {
					u.stored = payload.Pack(u.stored, len(u.record.Positives))
				}
				intact = append(intact, u)
			}
		}
	}
	for i := range lanes {
		lanes[i].unpacker.Release()
	}
	return intact
}

// A preparation is what is known of an upload's content before it is hashed.
type preparation struct {
	unpacker     payload.Unpacker
	checksum     checksum.Sum
	isWellFormed bool
}

func (p *preparation) begin(u *Upload) (content []byte) {
	if !u.cameStored {
		p.checksum, p.isWellFormed = u.checksum, true
		return u.stored
	}
	content, p.isWellFormed = p.unpacker.Vet(u.stored)
	p.checksum = checksum.Of(0, content)
	return content
}
