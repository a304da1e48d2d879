package client

import (
	"net/http"
	"testing"
	"time"
)

func TestCallsAvoidANodeThatSaysItIsSlow(t *testing.T) {
	t.Parallel()
	c := (&fakeCluster{saysSlow: func(node int) bool { return node == 0 }}).start(t)
	c.hedgeAfter = time.Hour
	c.preferred.Store(0)
	if err := c.Call(t.Context(), http.MethodGet, "/generation", nil, nil); err != nil {
		t.Fatal(err)
	}
	if nodes := c.Route(0, NoNode).Nodes; nodes[len(nodes)-1] != 0 {
		t.Errorf("the next call would ask %v", nodes)
	}
}
