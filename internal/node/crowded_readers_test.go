package node_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/api"
	"github.com/lanternway/logitx/internal/wire"
)

// Callers share processor time and not permits, so costly reads cannot hold up cheap ones.
func TestOneReaderOfEarlierVersionsDoesNotHoldUpTheNewestOfACrowdedShard(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const sites, span = 2048, 6 * time.Second
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	c := newCrowd(startNodes(t, 1, node.ListThresholds{})[0], sites, 1, wire.Shape{Classes: 14, Items: 500})
	c.upload(c.sites, 1, 7)
	c.upload(c.sites, 2, 9)
	handler := api.New(c.Node, slog.New(slog.DiscardHandler))
	read := func(ctx context.Context, token, path string) int {
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/exchanges/"+crowdExchange+path, nil)
		request.Header.Set("Authorization", "Bearer "+token)
		request.Header.Set("Accept", wire.MediaVersion)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		return response.Code
	}
	student := func() (answered, refused int, longest time.Duration) {
		for began := time.Now(); time.Since(began) < span; {
			asked := time.Now()
			if read(t.Context(), "site1", "/shards/0") == http.StatusOK {
				answered++
			} else {
				refused++
			}
			longest = max(longest, time.Since(asked))
		}
		return answered, refused, longest
	}
	if code := read(t.Context(), "site1", "/shards/0"); code != http.StatusOK {
		t.Fatal(code)
	}

	alone, _, longestAlone := student()

	ctx, stop := context.WithCancel(t.Context())
	var other sync.WaitGroup
	for range 4 {
		other.Go(func() {
			for ctx.Err() == nil {
				read(ctx, "site0", "/shards/0/versions/1000?labels=exact")
			}
		})
	}
	time.Sleep(time.Second)
	beside, refused, longest := student()
	stop()
	other.Wait()
	t.Logf("alone: %d reads, the longest %v; beside one other token: %d reads and %d refusals, the longest %v", alone, longestAlone, beside, refused, longest)
	if refused > 0 || beside < alone/10 {
		t.Error("one token's reads of earlier versions have held up another's of the newest")
	}
}

func TestTheLabelsOfManyCrowdedShardsAreWholeBesideAnotherReader(t *testing.T) {
	const sites, shards = 1024, 128
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	c := newCrowd(startNodes(t, 1, node.ListThresholds{})[0], sites, 1, wire.Shape{Classes: 14, Items: 500})
	c.upload(c.sites, 1, 7)
	handler := api.New(c.Node, slog.New(slog.DiscardHandler))
	read := func(ctx context.Context, token, path string) *httptest.ResponseRecorder {
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/exchanges/"+crowdExchange+path, nil)
		request.Header.Set("Authorization", "Bearer "+token)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		return response
	}
	one := read(t.Context(), "site1", "/labels?shards=0").Body.String()

	ctx, stop := context.WithCancel(t.Context())
	var others sync.WaitGroup
	defer others.Wait()
	defer stop()
	for range 2 {
		others.Go(func() {
			for ctx.Err() == nil {
				read(ctx, "site1", "/labels?shards=0")
			}
		})
	}
	all := read(t.Context(), "site0", "/labels?shards=0"+strings.Repeat(",0", shards-1))
	if all.Code != http.StatusOK || all.Body.String() != strings.Repeat(one, shards) {
		t.Errorf("the answer has status %d and %d bytes, and one shard has %d", all.Code, all.Body.Len(), len(one))
	}
}
