package cluster

import (
	"context"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

func TestThreeNodesResumeAfterAPowerCutWhileOneLinkIsDown(t *testing.T) {
	t.Parallel()
	faults := []Fault{{Do: Cut, Target: "1", Peer: "3"}, {Do: Cut, Target: "3", Peer: "1"}, {Do: PowerCut, Target: All}}
	c := StartTest(t, Options{Nodes: 3, Plan: faults})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var last *Active
	for _, f := range faults {
		var err error
		if last, err = c.Begin(ctx, f); err != nil {
			t.Fatal(err)
		}
	}
	if err := last.End(); err != nil {
		t.Fatal(err)
	}
	if err := c.WaitNode(ctx, 2, func(n wire.NodeStatus) bool { return n.State == wire.NodeHealthy }); err != nil {
		t.Fatal(err)
	}
}
