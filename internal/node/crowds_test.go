package node_test

import (
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/api"
	"github.com/lanternway/logitx/internal/wire"
)

// A busy machine only makes the reads fewer.
func TestReadsOfACrowdedShardGiveWayWhileUploadsAreLate(t *testing.T) {
	const sites, span = 2048, 2 * time.Second
	c := newCrowd(startNodes(t, 1, node.ListThresholds{})[0], sites, 1, oneValue)
	c.upload(c.sites, 1, 7)
	handler := api.New(c.Node, slog.New(slog.DiscardHandler))
	read := func() bool { return get(handler, "/shards/0/versions/2000").Code == http.StatusOK }
	quickest := time.Hour
	for range 20 {
		barrier, err := c.Barrier()
		require(t, err)
		began := time.Now()
		require(t, c.Version(barrier, node.Caller{Principal: c.sites[0], Of: crowdExchange}, node.Query{Number: 2000, List: true}, func(*wire.Version) {}))
		quickest = min(quickest, time.Since(began))
	}

	c.NoteUpload(time.Second)
	go pace.Every(t.Context(), 10*time.Millisecond, func() { c.NoteUpload(time.Second) })
	var answered atomic.Int64
	var readers sync.WaitGroup
	began := time.Now()
	for range 4 * node.CrowdTurns() {
		readers.Go(func() {
			for time.Since(began) < span {
				if read() {
					answered.Add(1)
				}
			}
		})
	}
	readers.Wait()
	turns := time.Duration(node.CrowdTurns())
	if worked := time.Duration(answered.Load()) * quickest; worked == 0 || worked > turns*time.Since(began)/10 {
		t.Errorf("%d reads of at least %v each were answered in %v, with %d turns", answered.Load(), quickest, time.Since(began), turns)
	}
}
