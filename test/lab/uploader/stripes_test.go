package uploader

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

func TestUploadsGoToTheHolders(t *testing.T) {
	var layout wire.Layout
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(layout) }))
	address := func(node int) string { return fmt.Sprintf("http://%s/%d", server.Listener.Addr(), node) }
	for zone := range 3 {
		layout.Zones = append(layout.Zones, wire.Zone{Addresses: []string{address(zone), address(zone + 3)}, Partitions: []int{0, 1}})
	}
	server.Start()
	defer server.Close()
	// The credentials lack the second node of the last zone.
	c, err := client.New(wire.Credentials{Addresses: []string{address(0), address(1), address(2), address(3), address(4)}}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.LearnLayout(t.Context(), "x"); err != nil {
		t.Fatal(err)
	}
	homes := func(o Options) (nodes []int) {
		for _, u := range NewStripes(c, o, 1).byPartition {
			nodes = append(nodes, u.Home)
		}
		return nodes
	}
	for what, nodes := range map[string][2][]int{
		"uploads":                 {homes(Options{Home: 4}), {1, 4}},
		"uploads, holder unknown": {homes(Options{Home: 2}), {2, 2}},
		"uploads on a slow link":  {homes(Options{Home: 4, Path: Path{BytesPerS: 1000}}), {4}},
	} {
		if diff := cmp.Diff(nodes[1], nodes[0]); diff != "" {
			t.Errorf("%s: %s", what, diff)
		}
	}
}
