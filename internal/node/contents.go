package node

import (
	"context"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/node/readpath"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// contents reads payloads of one shard, from peers if need be.
func (n *Node) contents(shard uint32, digests []wire.Digest, use func(int, wire.Content)) error {
	ctx, cancel := n.inContact()
	defer cancel()
	var request tether
	defer request.cut()
	_, err := unlessReadStaysHung(&n.hung, func() (none struct{}, _ error) {
		return none, contentsFrom(ctx, n.Copies.View, shard, digests, func(i int, c wire.Content) {
			_ = request.use(func() error { // if it has been cut, nobody waits
				use(i, c)
				return nil
			})
		})
	})
	return err
}

// A payloadView is Copies.View, or its like.
type payloadView func(ctx context.Context, items []payload.Item, use func(i int, data []byte)) error

// contentsFrom is contents for a caller that has a deadline of its own.
// It compares each payload with its digest once it has been used. Its checksum was tested before it was unpacked.
func contentsFrom(ctx context.Context, view payloadView, shard uint32, digests []wire.Digest, use func(int, wire.Content)) error {
	changed := false
	err := view(ctx, readpath.ItemsOf(shard, digests), func(i int, data []byte) {
		use(i, data)
		changed = changed || wire.Content(data).Digest() != digests[i]
	})
	if changed {
		return blend.ErrChanged
	}
	return err
}
