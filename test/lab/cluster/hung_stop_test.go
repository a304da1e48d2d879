package cluster

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/server"
)

func TestANodeWhoseDiskHangsEndsWhenAskedToStop(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out a hung disk")
	}
	t.Parallel()
	c := StartTest(t, Options{Nodes: 3, AllFaults: true})
	if _, err := c.Begin(t.Context(), Fault{Do: Hang, Target: "1"}); err != nil {
		t.Fatal(err)
	}
	n := c.all()[0]
	n.mu.Lock()
	defer n.mu.Unlock()
	n.process.Signal(server.GoingDownSignal)
	select {
	case <-n.process.done():
	case <-time.After(2 * time.Minute):
		t.Fatal("the node is still running")
	}
	if words := n.logEnd(); !n.process.Failed() || !strings.Contains(words, "has not finished") {
		t.Errorf("the node ended with %v, and said:\n%s", n.process.exitError(), words)
	}
	n.process = nil // or its status would be taken for a crash
}
