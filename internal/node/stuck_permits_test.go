package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/api"
	"github.com/lanternway/logitx/internal/wire"
)

// A node that starts with permitCores has readPermits.
const permitCores, readPermits = 4, 32

// takeAllReadPermits keeps all but the last until the test ends. None lapses.
func (c *crowd) takeAllReadPermits() (last *sched.Permit) {
	c.Scheduler.SetLongestRead(time.Hour)
	for range readPermits {
		if last != nil {
			c.t.Cleanup(last.Release)
		}
		var err error
		last, err = c.Scheduler.Continue(c.t.Context(), sched.Reads, sched.Caller{})
		require(c.t, err)
	}
	if _, err := c.Scheduler.Acquire(c.t.Context(), sched.Reads, sched.Caller{}); err == nil {
		c.t.Fatalf("there are more than %d permits", readPermits)
	}
	return last
}

func TestReadsThatAreStuckInTheDiskLeaveCachedShardsReadable(t *testing.T) {
	const shards = readPermits + 8
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(permitCores))
	c := newCrowd(startNodes(t, 1, node.ListThresholds{})[0], 1, shards, oneValue)
	c.upload(c.sites, 1, 7)
	handler := api.New(c.Node, slog.New(slog.DiscardHandler))
	get(handler, "/shards/0")
	var readers sync.WaitGroup
	defer readers.Wait()
	c.reads.shut()
	defer c.reads.open()
	for shard := 1; shard < shards; shard++ {
		readers.Go(func() {
			for get(handler, fmt.Sprint("/shards/", shard)).Code != http.StatusOK && c.reads.isShut() {
				time.Sleep(time.Millisecond)
			}
		})
	}
	waitUntil(t, "more reads are stuck than there are permits", func() bool {
		c.reads.mu.Lock()
		defer c.reads.mu.Unlock()
		return c.reads.waiting >= shards-1
	})
	waitUntil(t, "the cached shard is read", func() bool { return get(handler, "/shards/0").Code == http.StatusOK })
}

// The request needs only a cached shard. It stands for one for labels, between two of its shards.
func TestARequestStopsWaitingForItsNextPermit(t *testing.T) {
	for _, cutOff := range []bool{true, false} {
		t.Run(fmt.Sprint("cutOff=", cutOff), func(t *testing.T) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(permitCores))
			c := newCrowd(startNodes(t, 3, node.ListThresholds{})[0], 1, 1, oneValue)
			c.upload(c.sites, 1, 7)
			caller := node.Caller{Principal: c.sites[0], Of: crowdExchange}
			ctx, leave := context.WithCancel(t.Context())
			defer leave()
			q := node.Query{Permit: c.ReadPermit(ctx, caller)}
			c.mustRead(q)
			defer c.takeAllReadPermits().Release()
			ended := make(chan error, 1)
			go func() { _, err := c.read(q); ended <- err }()
			waitUntil(t, "the read is queued", func() bool {
				return c.Scheduler.Admit(sched.Reads, caller.Account()) != nil || len(ended) > 0
			})
			if cutOff {
				c.Network.Close()
			} else {
				leave()
			}
			waitUntil(t, "the read ends", func() bool { return len(ended) > 0 })
			err := <-ended
			t.Log(err)
			if refusal := wire.AsRefusal(err); refusal == nil || refusal.Status != http.StatusServiceUnavailable {
				t.Errorf("the read got %v", err)
			}
		})
	}
}
