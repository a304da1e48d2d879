package api_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// Eight reads of such shards at once need more than a token's share of memory, and so does one list as JSON.
func TestTheLargestReadsAreServedToATokenThatAsksForNothingElse(t *testing.T) {
	t.Parallel()
	const sites, shards = 1000, 8
	shape := wire.Shape{Classes: exchange.MaxClasses, Items: 8}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	admin := need(client.New(cluster.StartTest(t, cluster.Options{Nodes: 1}).Admin(), client.Options{}))
	settings := wire.Settings{Name: "x", Shards: shards, ItemsPerShard: uint32(shape.Items)}
	for class := range shape.Classes {
		settings.Classes = append(settings.Classes, fmt.Sprint("c", class))
	}
	x := need(admin.CreateExchange(ctx, wire.NewExchange{Settings: settings}))
	var credentials []wire.Credentials
	var enrolments []wire.Enrolment
	for i := range sites {
		site := admin.NewCredentials(wire.RoleSite, fmt.Sprint("site", i), x)
		credentials = append(credentials, site)
		enrolments = append(enrolments, wire.Enrolment{Name: site.Name, TokenHash: wire.HashToken(site.Token)})
	}
	need(admin.EnrolSites(ctx, "x", enrolments))

	var frames []byte
	for shard := range uint32(shards) {
		content := wire.NewContent(1, bytes.Repeat([]byte{1}, shape.Classes), make([]byte, shape.Values()))
		frames = wire.AppendFrame(frames, wire.Frame{Shard: shard, Revision: 1, Content: content}, shape.Classes, wire.Plain)
	}
	const callsAtOnce = 16
	connections := httpClient(admin.Credentials())
	connections.Transport.(*http.Transport).MaxIdleConnsPerHost = callsAtOnce
	call := func(token, method, path string, body []byte) (int, []byte) {
		request := need(admin.NewRequest(ctx, 0, method, "/v1/exchanges/x"+path, bytes.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+token)
		response := need(connections.Do(request))
		defer response.Body.Close()
		return response.StatusCode, need(io.ReadAll(response.Body))
	}
	var uploading errgroup.Group
	uploading.SetLimit(callsAtOnce)
	for _, site := range credentials {
		uploading.Go(func() error {
			for receipts := 0; receipts < shards; {
				_, answers := call(site.Token, http.MethodPost, "/uploads", frames)
				receipts = bytes.Count(answers, []byte(`"receipt"`))
			}
			return nil
		})
	}
	need(0, uploading.Wait())

	for _, path := range []string{"/labels?shards=0,1,2,3,4,5,6,7", "/shards/0?list=true"} {
		if status, answer := call(credentials[0].Token, http.MethodGet, path, nil); status != http.StatusOK {
			t.Errorf("%s: %s", path, answer)
		}
	}
}
