package node_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/server/api"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/knownbug"
)

func TestHalfSentLargeUploadsKeepOutNoOtherSite(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	if knownbug.Expect(t, "REC-7", "bytes of this node") {
		return
	}
	const silent, items = 250, 16_000
	n := startCluster(t, 1)[0]
	var classes []string
	for i := range 50 {
		classes = append(classes, fmt.Sprint("c", i))
	}
	var sites []wire.Enrolment
	for i := range silent + 1 {
		sites = append(sites, wire.Enrolment{Name: fmt.Sprint("s", i), TokenHash: wire.HashToken(fmt.Sprint("s", i))})
	}
	n.administer("large", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "large", Classes: classes, Shards: 1, ItemsPerShard: items}}})
	n.administer("large", exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: sites}})
	content := wire.NewContent(1, bytes.Repeat([]byte{1}, len(classes)), make([]byte, len(classes)*items))
	frame := wire.AppendFrame(nil, wire.Frame{Revision: 1, Content: content}, len(classes), wire.Plain)
	handler := api.New(n.Node, slog.New(slog.DiscardHandler))
	upload := func(token string, body io.Reader) string {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/exchanges/large/uploads", body)
		request.Header.Set("Authorization", "Bearer "+token)
		request.Header.Set("Content-Type", wire.MediaUploads)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		return response.Body.String()
	}

	var streams sync.WaitGroup
	defer streams.Wait()
	for _, site := range sites[:silent] {
		body, link := io.Pipe()
		defer link.Close()
		streams.Go(func() {
			defer body.Close()
			upload(site.Name, body)
		})
		// The second write returns once the node has taken up the frame, or has refused it.
		_, _ = link.Write(frame[:100])
		_, _ = link.Write(frame[100:200])
	}
	if answer := upload(sites[silent].Name, bytes.NewReader(frame)); !strings.Contains(answer, `"receipt"`) {
		t.Errorf("a whole upload got %s", strings.TrimSpace(answer))
	}
}
