package torture

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	keepsakeExchange = "keepsakes"
	keepsakeShards   = 4000
	// keepsakeItems is room for a shard's number, which gives each upload a content of its own.
	keepsakeItems = 4
)

// keepsakes are the uploads by which a disaster is judged. Each has a shard to itself, so it is never replaced, and
// their exchange has generations too long for one to expire.
type keepsakes struct {
	admin *client.Client
	site  wire.Credentials

	mu sync.Mutex
	// used counts the shards that have been taken.
	used uint32
	// kept has the receipts that no override may give up: those that every node had before, and those from after.
	kept map[uint32]string
}

func (k *keepsakes) enrol(ctx context.Context, admin *client.Client) (err error) {
	k.admin = admin
	k.kept = map[uint32]string{}
	k.site, err = enrolAlone(ctx, admin, wire.Settings{Name: keepsakeExchange, Classes: []string{"a"}, Shards: keepsakeShards, ItemsPerShard: keepsakeItems})
	return err
}

func keepsakeFor(shard uint32) wire.Frame {
	values := binary.LittleEndian.AppendUint32(nil, shard)
	return wire.Frame{Shard: shard, Revision: 1, Content: wire.NewContent(1, []byte{1}, values)}
}

// takeShards returns the first of so many shards that have not been used.
func (k *keepsakes) takeShards(count uint32) uint32 {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.used += count
	return k.used - count
}

// addKept gets receipts for more uploads, which must then be kept.
func (k *keepsakes) addKept(ctx context.Context, count int) error {
	first := k.takeShards(uint32(count))
	return atAnyNode(ctx, k.admin.Nodes(), count, func(ctx context.Context, node int, i uint32) error {
		receipt, err := uploadOnce(ctx, k.admin, node, k.site, keepsakeFor(first+i))
		if err != nil {
			return err
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		k.kept[first+i] = receipt.ID
		return nil
	})
}

// keepUploading sends to every node until stop is called, so that the disaster finds records and payloads on their
// way. An override may give these uploads up, but its plan must count those that it keeps without their content.
func (k *keepsakes) keepUploading(ctx context.Context) (stop func()) {
	const pause = 20 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	var senders sync.WaitGroup
	for node := range k.admin.Nodes() {
		senders.Go(func() {
			for shard := k.takeShards(1); shard < keepsakeShards/2 && pace.Sleep(ctx, pause); {
				if _, err := uploadOnce(ctx, k.admin, node, k.site, keepsakeFor(shard)); err == nil {
					shard = k.takeShards(1)
				}
			}
		})
	}
	return func() {
		cancel()
		senders.Wait()
	}
}

// check fetches the content of every upload that must be kept, from the nodes in turn.
func (k *keepsakes) check(ctx context.Context, nodes []int) error {
	for shard, id := range k.kept {
		node := nodes[int(shard)%len(nodes)]
		content, err := k.contentAt(ctx, node, id)
		for err != nil && !wire.IsFinal(err) && pace.Sleep(ctx, 100*time.Millisecond) {
			content, err = k.contentAt(ctx, node, id)
		}
		if err != nil {
			return fmt.Errorf("node %d does not give the content of %s: %w", node, id, err)
		}
		if !bytes.Equal(content, keepsakeFor(shard).Content) {
			return fmt.Errorf("node %d gives other content for %s", node, id)
		}
	}
	return nil
}

func (k *keepsakes) contentAt(ctx context.Context, node int, id string) ([]byte, error) {
	request, err := k.admin.NewRequest(ctx, node-1, http.MethodGet, client.ExchangePath(keepsakeExchange)+"/receipts/"+id+"/content", nil)
	if err != nil {
		return nil, err
	}
	response, err := k.admin.Send(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}
