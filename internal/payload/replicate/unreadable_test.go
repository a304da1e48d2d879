package replicate

import (
	"errors"
	"testing"

	"github.com/lanternway/logitx/internal/payload"
)

func TestAPayloadThatCannotBeReadComesFromAPeer(t *testing.T) {
	nodes, items := startNodes(t, 3, ""), newItems(5, 100)
	for _, n := range nodes {
		must(t, n.store.Put(items, 1))
	}
	nodes[0].unreadable.Store(true)
	eventually(t, "a reader gets the payloads", func() bool { return view(t, nodes[0], items) == nil })
}

func TestANodeThatCannotReadAPayloadDoesNotSayThatItLacksIt(t *testing.T) {
	nodes, items := startNodes(t, 3, ""), newItems(5, 100)
	absent := newItems(1, 100)
	must(t, nodes[0].store.Put(items, 1))
	nodes[0].unreadable.Store(true)
	for _, asker := range nodes[:2] {
		eventually(t, "every node answers", func() bool { return errors.Is(view(t, asker, absent), payload.ErrMissing) })
		if err := view(t, asker, items); err == nil || errors.Is(err, payload.ErrMissing) {
			t.Fatalf("%s: %v", asker.self, err)
		}
	}
	nodes[0].unreadable.Store(false)
	must(t, view(t, nodes[1], items))
}
