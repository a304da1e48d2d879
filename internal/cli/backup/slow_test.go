package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

func TestMain(m *testing.M) {
	cluster.RunIfNode()
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A pass is more than the sockets hold, so the node has sent only some of it when the rest is replaced.
func TestASlowReaderGetsWhatWasReplacedMeanwhile(t *testing.T) {
	const shards, items = 40, 1 << 19
	for media, path := range map[string]string{wire.MediaBackup: "/v1/backup", wire.MediaExport: "/v1/exchanges/x/export?uploads=true"} {
		t.Run(media, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			c := cluster.StartTest(t, cluster.Options{Nodes: 1, SegmentBytes: 1 << 20})
			admin := must(client.New(c.Admin(), client.Options{}))
			x := must(admin.CreateExchange(ctx, wire.NewExchange{Settings: wire.Settings{
				Name: "x", Classes: []string{"a"}, Shards: shards, ItemsPerShard: items, PayloadRetention: wire.Duration(time.Millisecond),
			}}))
			credentials := admin.NewCredentials(wire.RoleSite, "site", x)
			must(admin.EnrolSites(ctx, "x", []wire.Enrolment{{Name: "site", TokenHash: wire.HashToken(credentials.Token)}}))
			site := must(client.New(credentials, client.Options{}))
			pass := func(revision uint64) {
				for shard := range uint32(shards) {
					values := make([]byte, items)
					rand.Read(values)
					frame := wire.AppendFrame(nil, wire.Frame{Shard: shard, Revision: revision, Content: wire.NewContent(1, []byte{1}, values)}, 1, wire.Plain)
					for answer := []byte(nil); !bytes.Contains(answer, []byte(`"receipt"`)); must(0, ctx.Err()) {
						if resp, err := site.Send(must(site.NewRequest(ctx, 0, http.MethodPost, "/v1/exchanges/x/uploads", bytes.NewReader(frame)))); err == nil {
							answer, _ = io.ReadAll(resp.Body)
							resp.Body.Close()
						}
					}
				}
			}

			pass(1)
			resp := must(admin.Send(must(admin.NewRequest(ctx, 0, http.MethodGet, path, nil))))
			defer resp.Body.Close()
			pass(2)
			pass(3)
			// Once most of the second pass has been reclaimed, only a pin can have kept the first.
			must(0, c.WaitNode(ctx, 1, func(s wire.NodeStatus) bool { return s.PayloadBytes < shards*items*9/4 }))

			parts, uploads := must(wire.NewPartReader(resp.Body, media, new(any))), 0
			kind, _, err := parts.Next()
			for ; err == nil; kind, _, err = parts.Next() {
				if kind == wire.PartUpload {
					uploads++
				}
			}
			if err != io.EOF || uploads != shards {
				t.Errorf("got %d of %d uploads, and then %v", uploads, shards, err)
			}
		})
	}
}
