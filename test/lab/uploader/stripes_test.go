package uploader

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

func TestWithZonesASiteUsesOneNodeAndTurnsToAnotherZone(t *testing.T) {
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
	site := NewStripes(c, Options{Home: 4}, 1)
	if len(site.uploaders) != 1 {
		t.Fatalf("it has %d streams", len(site.uploaders))
	}
	for range 20 {
		if nodes := site.uploaders[0].route(4, 1).Nodes; len(nodes) != 5 || nodes[0] != 4 || nodes[4] != 1 {
			t.Fatalf("the route is %v", nodes)
		}
	}
}
