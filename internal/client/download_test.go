package client

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// The first node to be asked has answered the probe, and freezes before it begins the long answer.
func TestADownloadGoesOnAtAnotherNodeIfItsAnswerNeverBegins(t *testing.T) {
	const path = "/v1/backup"
	var frozen atomic.Bool
	cluster := &fakeCluster{onRequest: func(_ int, r *http.Request) *wire.Refusal {
		if r.URL.Path == path && frozen.CompareAndSwap(false, true) {
			<-r.Context().Done()
		}
		return nil
	}}
	c := cluster.start(t)
	defer c.Close()
	err := c.Download(t.Context(), path, 2*time.Second, func(r io.Reader) error {
		_, err := io.ReadAll(r)
		return err
	})
	if err != nil {
		t.Error(err)
	}
}
