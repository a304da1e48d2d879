package replicate

import (
	"bytes"
	"testing"

	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// packable returns one content in its two forms.
func packable(t *testing.T, generation uint32) (plain, packed []payload.Item) {
	content := wire.NewContent(generation, []byte{1}, bytes.Repeat([]byte{3, 1, 4, 1, 5}, 100))
	stored := payload.Pack(bytes.Clone(content), 1)
	if len(stored) >= len(content) {
		t.Fatal("the content was not packed")
	}
	return []payload.Item{{Digest: content.Digest(), Data: content}}, []payload.Item{{Digest: content.Digest(), Data: stored}}
}

func TestPayloadsStayPackedThroughPushesAndRepair(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	_, pushed := packable(t, 1)
	_, err := nodes[0].save(t.Context(), pushed)
	must(t, err)
	plain, repaired := packable(t, 2)
	must(t, nodes[0].store.Put(repaired, 1))
	must(t, view(t, nodes[1], plain))

	for _, n := range nodes {
		n.hold(repaired)
		for _, item := range append(pushed, repaired...) {
			eventually(t, "a copy", func() bool { return n.store.Has(item.Digest) })
			must(t, n.store.ViewStored(item.Digest, func(stored []byte) {
				if !bytes.Equal(stored, item.Data) {
					t.Errorf("%s stores %d bytes, and not %d", n.self, len(stored), len(item.Data))
				}
			}))
		}
	}
}
