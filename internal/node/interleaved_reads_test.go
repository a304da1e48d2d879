package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/api"
)

// step lets those pass who are at a shut gate, and nobody after them.
func (g *gate) step() {
	g.mu.Lock()
	defer g.mu.Unlock()
	close(g.opened)
	g.opened, g.waiting = make(chan struct{}), 0
}

// One permit is left, and the long request moves on only once the other token has had an answer or is in the queue.
func TestTheLabelsOfManyCrowdedShardsLetAnotherReaderInBetween(t *testing.T) {
	const sites, shards, leastReads = 1024, 128, 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(permitCores))
	c := newCrowd(startNodes(t, 1, node.ListThresholds{})[0], sites, shards, oneValue)
	c.upload(c.sites, 1, 7)
	handler := api.New(c.Node, slog.New(slog.DiscardHandler))
	read := func(ctx context.Context, token, list string) *httptest.ResponseRecorder {
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/exchanges/"+crowdExchange+"/labels?shards="+list, nil)
		request.Header.Set("Authorization", "Bearer "+token)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		return response
	}
	read(t.Context(), "site1", "0") // from now on it needs no disk

	c.takeAllReadPermits().Release()

	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	finish := func() {
		stop()
		c.reads.open()
		readers.Wait()
	}
	defer finish()
	var numbers []string
	for shard := range shards {
		numbers = append(numbers, fmt.Sprint(shard))
	}
	c.reads.shut()
	var all *httptest.ResponseRecorder
	var ended atomic.Bool
	readers.Go(func() {
		all = read(t.Context(), "site0", strings.Join(numbers, ","))
		ended.Store(true)
	})
	waitUntil(t, "the long request reads the disk", c.reads.holdsSomeone)
	var answered atomic.Int32
	readers.Go(func() {
		for ctx.Err() == nil {
			if read(ctx, "site1", "0").Code == http.StatusOK {
				answered.Add(1)
			}
		}
	})
	other := node.Caller{Principal: c.sites[1]}.Account()
	between := int32(0)
	for between < leastReads && !ended.Load() {
		if !c.reads.holdsSomeone() {
			runtime.Gosched()
			continue
		}
		waitUntil(t, "the other token is answered or queued", func() bool {
			return answered.Load() > between || c.Scheduler.IsWaiting(sched.Reads, other)
		})
		between = answered.Load() // the long request is still at the gate
		c.reads.step()
	}
	if between < leastReads {
		t.Errorf("another token had %d reads during one request for %d crowded shards", between, shards)
	}
	finish()
	var want strings.Builder
	for _, shard := range numbers {
		want.Write(read(t.Context(), "site1", shard).Body.Bytes())
	}
	if all.Code != http.StatusOK || all.Body.String() != want.String() {
		t.Errorf("the answer has status %d and %d bytes, and its shards have %d", all.Code, all.Body.Len(), want.Len())
	}
}
