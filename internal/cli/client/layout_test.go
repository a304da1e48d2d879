package client

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/wire"
)

func TestHoldersComeFirst(t *testing.T) {
	c, err := New(wire.Credentials{Addresses: []string{"0", "1", "2", "3", "4"}}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	// The credentials lack the second node of the last zone.
	c.layout.Store(&Layout{{0, 3}, {1, 4}, {2, NoNode}})
	for what, nodes := range map[string][2][]int{
		"a read":           {c.ShardRoute(6, 4, NoNode).Nodes, {1, 2, 0, 4, 3}},
		"a read elsewhere": {c.ShardRoute(7, 2, 3).Nodes, {4, 2, 0, 1}},
	} {
		if diff := cmp.Diff(nodes[1], nodes[0]); diff != "" {
			t.Errorf("%s: %s", what, diff)
		}
	}
}
