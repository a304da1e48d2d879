package node_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/api"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/pace"
	"github.com/lanternway/logitx/internal/wire"
)

// Reads by number have turns of their own so that they cannot hold up those of the newest version.
func TestOneReaderOfEarlierVersionsDoesNotHoldUpTheNewestOfACrowdedShard(t *testing.T) {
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

	c.NoteUpload(time.Second) // one late upload in every 250 ms is enough, whoever's it is
	go pace.Every(t.Context(), 10*time.Millisecond, func() { c.NoteUpload(time.Second) })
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
