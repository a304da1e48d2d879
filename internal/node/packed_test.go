package node_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAnUploadIsStoredPackedUnderTheDigestOfItsContent(t *testing.T) {
	shape := wire.Shape{Classes: 14, Items: 500}
	c := newCrowd(startCluster(t, 1)[0], 1, 1, shape)
	c.upload(c.sites, 1, 7)
	require(t, c.Payloads.ViewStored(c.contentOf(7).Digest(), func(stored []byte) {
		if len(stored) > shape.ContentBytes()/2 {
			t.Errorf("%d bytes are stored", len(stored))
		}
	}))
	c.mustRead(node.Query{Labels: wire.ExactLabels})
}
