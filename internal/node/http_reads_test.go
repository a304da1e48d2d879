package node_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/server/api"
	"github.com/lanternway/logitx/internal/wire"
)

// get asks for JSON, as the crowd's first site.
func get(handler http.Handler, path string) *httptest.ResponseRecorder {
	return getAs(handler, "site0", path)
}

func getAs(handler http.Handler, token, path string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodGet, "/v1/exchanges/"+crowdExchange+path, nil)
	request.Header.Set("Authorization", "Bearer "+token)
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	return response
}

func TestJSONHasTheWholeListEvenIfOnlyItsChangesAreAskedFor(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], longList, 1, oneValue)
	handler := api.New(c.Node, slog.New(slog.DiscardHandler))
	uploaded := 0
	for _, sites := range []int{longList / 2, longList} {
		c.upload(c.sites[uploaded:sites], 1, 7)
		uploaded = sites
		response := get(handler, fmt.Sprint("/shards/0?list=true&since=", sites-1))
		var v wire.VersionJSON
		if err := json.Unmarshal(response.Body.Bytes(), &v); err != nil || len(v.Receipts) != sites {
			t.Errorf("of %d receipts, %d are listed in %.300s", sites, len(v.Receipts), response.Body)
		}
	}
}

// Here no read ever ends, so those that are not admitted in time must be refused.
// They are the administrator's, since a site would be refused for its number of requests alone.
func TestReadsOfSingleShardsWaitForTheirTurn(t *testing.T) {
	for _, suffix := range []string{"", "/versions/1?labels=exact"} {
		t.Run("shard"+suffix, func(t *testing.T) {
			const readsPerCore = 64
			c := newCrowd(startCluster(t, 1)[0], 1, uint32(readsPerCore*max(runtime.GOMAXPROCS(0), 2)), oneValue)
			c.upload(c.sites, 1, 7)
			c.Scheduler.SetLongestRead(time.Hour) // permits that lapse could admit all the reads in time
			handler := api.New(c.Node, slog.New(slog.DiscardHandler))

			var readers sync.WaitGroup
			defer readers.Wait()
			c.reads.shut()
			defer c.reads.open()
			var refused atomic.Bool
			for shard := range c.shards {
				readers.Go(func() {
					var refusal wire.Refusal
					_ = json.Unmarshal(getAs(handler, adminToken, fmt.Sprint("/shards/", shard, suffix)).Body.Bytes(), &refusal)
					if refusal.Reason == wire.Overloaded && strings.Contains(refusal.Detail, "more reads than it can serve") {
						refused.Store(true)
					}
				})
			}
			waitUntil(t, "a read is refused", refused.Load)
		})
	}
}
