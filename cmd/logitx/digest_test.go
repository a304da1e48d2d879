package main

import (
	"bytes"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
)

// miscopy gives a stopped node's copy of a payload the wrong content and a checksum that fits it, as when memory fails
// between the arrival of the bytes and their write.
func (d desk) miscopy(node int, digest wire.Digest) {
	const latestStamp = 1 << 40
	store := must(payload.Open(vfs.Default, d.file("node%d/%s", node, server.PayloadDir), payload.Options{Log: slog.New(slog.DiscardHandler)}))
	var content []byte
	ensure(store.View(digest, func(data []byte) { content = bytes.Clone(data) }))
	content[len(content)-1] ^= 0x80
	ensure(store.Put([]payload.Item{{Digest: digest, Data: content}}, latestStamp))
	ensure(store.Close())
}

func TestACopyThatDoesNotMatchItsDigestIsNeverBlended(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	site := d.client("site.json")
	receipt := d.upload(site, 2, 0, 1)
	await(t, "node3 to store the payload", func() bool {
		own := d.nodeStatus(3)
		return own.PayloadBytes > 0 && own.MissingPayloads == 0
	})
	end(nodes[2], syscall.SIGTERM)
	d.miscopy(3, receipt.Digest)
	d.serve(3)

	firstLabelsAt := func(node int) []byte {
		return must(insist(d, func() (*wire.Version, error) {
			return site.VersionAt(d.Context(), node-1, "xray", client.Query{Labels: wire.ExactLabels}, new(bytes.Buffer))
		})).Labels
	}
	if !bytes.Equal(firstLabelsAt(3), firstLabelsAt(1)) {
		t.Fatalf("node1 and node3 give different labels for version %d:\n%s", receipt.Version, d.summary())
	}
	d.awaitStatus("node3 has set aside")
	d.survives(1)
	d.run("verify")
}
