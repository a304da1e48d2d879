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
	c.layout.Store(&layout{{0, 3}, {1, 4}, {2, NoNode}})
	homes := func(o UploaderOptions) (nodes []int) {
		for _, u := range c.NewStripes(o, 1).byPartition {
			nodes = append(nodes, u.Home)
		}
		return nodes
	}
	for what, nodes := range map[string][2][]int{
		"a read":                  {c.ShardRoute(6, 4, NoNode).nodes, {1, 2, 0, 4, 3}},
		"a read elsewhere":        {c.ShardRoute(7, 2, 3).nodes, {4, 2, 0, 1}},
		"uploads":                 {homes(UploaderOptions{Home: 4}), {1, 4}},
		"uploads, holder unknown": {homes(UploaderOptions{Home: 2}), {2, 2}},
		"uploads on a slow link":  {homes(UploaderOptions{Home: 4, Path: Path{BytesPerS: 1000}}), {4}},
	} {
		if diff := cmp.Diff(nodes[1], nodes[0]); diff != "" {
			t.Errorf("%s: %s", what, diff)
		}
	}
}
