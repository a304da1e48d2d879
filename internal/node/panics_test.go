package node_test

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/api"
	"github.com/lanternway/logitx/internal/server/metrics"
	"github.com/lanternway/logitx/internal/wire"
)

func TestANodeOutlivesAPanicInEachJobThatOnlyReadsAndSaysSo(t *testing.T) {
	t.Parallel()
	catcher := panics.NewCatcher(slog.New(slog.DiscardHandler))
	n := startNodesWith(t, 1, node.Parts{Panics: catcher, Lists: node.ListThresholds{Followed: 4, AheadEvery: 10 * time.Millisecond}})[0]
	n.onRead.Store(new(func() {
		if stack := debug.Stack(); bytes.Contains(stack, []byte("logitx/internal/node.")) || bytes.Contains(stack, []byte("logitx/internal/node/readpath.")) { // and not the store's own work
			panic("a bug")
		}
	}))
	c := newCrowd(n, 8, 1, wire.Shape{Classes: 1, Items: 100})
	handler := api.New(c.Node, slog.New(slog.DiscardHandler))
	handler.Metrics.Watch(func(metrics.Report) { panic("a bug") })
	c.administer(crowdExchange, exchange.AdminOp{Audit: &wire.AuditChange{Items: []uint64{0}, Labels: []byte{1}}})
	c.upload(c.sites, 1, 7)
	c.PlantBugInCache()
	c.CountWithABug()
	waitForJobs := func(jobs ...string) {
		for _, job := range jobs {
			waitUntil(t, "status names "+job, func() bool {
				s := c.Status(t.Context())
				return slices.Contains(s.Nodes[0].PanickedJobs, job) && strings.Contains(strings.Join(s.Attention, " "), job)
			})
		}
	}
	waitForJobs("the audit", "the measuring of quality", "the blending ahead of readers", "the tidying of the cache", "the count of who is on each shard")

	if response := get(handler, "/labels?shards=0"); response.Code != http.StatusServiceUnavailable {
		t.Errorf("a read that panics gets %d: %s", response.Code, response.Body)
	}
	require(t, c.Export(node.Caller{Principal: c.principal(adminToken), Of: crowdExchange}, node.ExportQuery{}, io.Discard))
	scrape := httptest.NewRecorder()
	handler.Metrics.ServeHTTP(scrape, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	if !regexp.MustCompile(`\nlogitx_panics_total [1-9]`).Match(scrape.Body.Bytes()) {
		t.Errorf("the metrics count no panic: %.300s", scrape.Body)
	}
	waitForJobs("a read of labels", "an export", "the metrics")

	c.upload(c.sites, 2, 8)
	c.onRead.Store(nil)
	if response := get(handler, "/labels?shards=0"); response.Code != http.StatusOK {
		t.Errorf("without the bug, a read gets %d: %s", response.Code, response.Body)
	}
}
