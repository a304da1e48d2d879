package node_test

import (
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/api"
)

func TestARequestThatIsInAHungReadIsServedFromAPeersCopy(t *testing.T) {
	t.Parallel()
	const promised = 3 * time.Second
	nodes := startNodes(t, 3, node.ListThresholds{})
	c := newCrowd(nodes[0], 1, 1, oneValue)
	c.upload(c.sites, 1, 7)
	for _, n := range nodes {
		waitUntil(t, "every disk has the payload", func() bool { return n.Payloads.ViewStored(c.contentOf(7).Digest(), func([]byte) {}) == nil })
	}
	handler, served := api.New(c.Node, slog.New(slog.DiscardHandler)), make(chan struct{})
	c.reads.shut()
	go func() {
		defer close(served)
		for get(handler, "/shards/0").Code != http.StatusOK && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	waitUntil(t, "a read hangs", c.reads.holdsSomeone)
	select {
	case <-served:
	case <-time.After(promised):
		c.reads.open()
		<-served
		t.Error("the request waits for as long as the disk hangs")
	}
}
