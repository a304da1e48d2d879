package api_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// largeExchange starts a node whose exports and backups are more than the sockets hold.
func largeExchange(t *testing.T) (context.Context, *client.Client) {
	t.Parallel()
	const shards = 40
	shape := wire.Shape{Classes: 1, Items: 1 << 19}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	admin := need(client.New(cluster.StartTest(t, cluster.Options{Nodes: 1}).Admin(), client.Options{}))
	x := need(admin.CreateExchange(ctx, wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: shards, ItemsPerShard: uint32(shape.Items)}}))
	site := admin.NewCredentials(wire.RoleSite, "ann", x)
	need(admin.EnrolSites(ctx, "x", []wire.Enrolment{{Name: site.Name, TokenHash: wire.HashToken(site.Token)}}))
	r := &uploadRig{t: t, site: site, http: httpClient(site)}
	for shard := range uint32(shards) {
		for r.upload(0, frame(shard, 1, shape, 0, wire.Plain))[0] != "1" {
			need(0, ctx.Err())
		}
	}
	return ctx, admin
}

func need[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func httpClient(c wire.Credentials) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: need(client.TLSConfig(c))}}
}

// begin asks for a long answer, and reads none of it.
func begin(ctx context.Context, t *testing.T, admin *client.Client, path string) io.Reader {
	t.Helper()
	resp := need(httpClient(admin.Credentials()).Do(need(admin.NewRequest(ctx, 0, http.MethodGet, path, nil))))
	t.Cleanup(func() { resp.Body.Close() })
	if resp.StatusCode != http.StatusOK {
		t.Fatalf("%s: %s", path, need(io.ReadAll(resp.Body)))
	}
	return resp.Body
}

// readParts is nil if the stream is whole.
func readParts(r io.Reader, media string) error {
	parts, err := wire.NewPartReader(r, media, new(any))
	for err == nil {
		_, _, err = parts.Next()
	}
	if err == io.EOF {
		return nil
	}
	return err
}

func TestSlowReadersLeaveRoomForAnExport(t *testing.T) {
	const path = "/v1/exchanges/x/export"
	ctx, admin := largeExchange(t)
	slow := []io.Reader{begin(ctx, t, admin, path), begin(ctx, t, admin, path), begin(ctx, t, admin, path)}
	if err := admin.Download(ctx, path, time.Minute, func(r io.Reader) error { return readParts(r, wire.MediaExport) }); err != nil {
		t.Fatalf("beside slow readers: %v", err)
	}
	whole := 0
	for _, r := range slow {
		if readParts(r, wire.MediaExport) == nil {
			whole++
		}
	}
	if whole != 2 {
		t.Errorf("%d of the slow readers got their exports", whole)
	}
}

func TestAReplacedTokenEndsWhatItBegan(t *testing.T) {
	ctx, admin := largeExchange(t)
	open := map[string]io.Reader{
		wire.MediaBackup: begin(ctx, t, admin, "/v1/backup"),
		wire.MediaExport: begin(ctx, t, admin, "/v1/exchanges/x/export"),
	}
	if err := admin.RotateAdmin(ctx, wire.HashToken(wire.NewToken())); err != nil && !wire.IsRefusal(err, wire.BadToken) {
		t.Fatal(err)
	}
	for media, r := range open {
		if err := readParts(r, media); !wire.IsRefusal(err, wire.BadToken) {
			t.Errorf("%s ended with %v", media, err)
		}
	}
}
