package node_test

import (
	"bytes"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// The node falls behind with its copies in the middle of a read, and later catches up.
func TestSumsThatAPeersAnswerHasPassedAreNotFollowed(t *testing.T) {
	const sites = 300
	shape := wire.Shape{Classes: 2, Items: 70}
	c := newCrowd(startNodes(t, 3, node.ListThresholds{})[0], sites, 1, shape)
	other := newCrowd(startNodes(t, 1, node.ListThresholds{})[0], sites, 1, shape)
	upload := func(from, count int, revision uint64, value byte) {
		for _, c := range []*crowd{c, other} {
			c.upload(c.sites[from:][:count], revision, value)
		}
	}
	behind := (*atomic.Bool)(reflect.ValueOf(c.Copies).Elem().FieldByName("lag").FieldByName("behind").Addr().UnsafePointer())
	q := node.Query{Labels: wire.ExactLabels}
	same := func(when string, q node.Query) {
		got := c.mustRead(q)
		q.Reserve = nil
		if want := other.mustRead(q); !bytes.Equal(got.Labels, want.Labels) {
			t.Errorf("%s: version %d has labels %x, want %x of version %d", when, got.Number, got.Labels[:4], want.Labels[:4], want.Number)
		}
	}
	upload(0, sites, 1, 3)
	same("at first", q)
	upload(0, 200, 2, 40) // too many to follow; a new generation does the same
	flipping := q
	flipping.Reserve = func(wire.Shape, int) error { behind.Store(true); return nil }
	same("as it falls behind", flipping)
	behind.Store(false)
	for i := range 3 {
		upload(290+i, 1, 2, 9)
		same("after it has caught up", q)
	}
}
