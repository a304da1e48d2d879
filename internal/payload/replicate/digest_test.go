package replicate

import (
	"errors"
	"testing"

	"github.com/lanternway/logitx/internal/payload"
)

// A bit flips on the node that has taken an upload, between the making of its digest and its pushes.
func TestAPayloadThatIsWrongWhenItIsPushedIsNeverSaved(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	items := newItems(2, 100)
	items[1].Data[0] ^= 1
	if replicas, err := nodes[0].save(t.Context(), items); !errors.Is(err, payload.ErrWrongContent) {
		t.Fatalf("replicas %v, %v", replicas, err)
	}

	items[1].Data[0] ^= 1 // the site sends it again
	_, err := nodes[0].save(t.Context(), items)
	must(t, err)
	must(t, view(t, nodes[0], items))
}
