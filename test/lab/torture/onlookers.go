package torture

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	onlookerExchange = "onlookers"
	onlookerShards   = 2
	onlookerPause    = 100 * time.Millisecond
)

// onlookers are clients that replace and read the same few shards at every node, from before a disaster until the
// cluster has recovered. They hold it to what an override must still keep of the promises.
type onlookers struct {
	admin    *client.Client
	site     wire.Credentials
	revision atomic.Uint64

	mu        sync.Mutex
	sightings []sighting
}

// A sighting is a version that a node has told of, by a receipt or as the newest of its shard.
type sighting struct {
	node         int
	began, ended time.Time
	receipt      bool
	shard        uint32
	// revision is that of the one upload which the version lists.
	version, revision uint64
}

func (s sighting) String() string {
	how := "as the newest"
	if s.receipt {
		how = "in a receipt"
	}
	return fmt.Sprintf("node %d gave version %d of shard %d, with revision %d, %s at %s", s.node+1, s.version, s.shard, s.revision, how, s.ended.Format(time.StampMilli))
}

func (o *onlookers) enrol(ctx context.Context, admin *client.Client) (err error) {
	o.admin = admin
	o.site, err = enrolAlone(ctx, admin, wire.Settings{Name: onlookerExchange, Classes: []string{"a"}, Shards: onlookerShards, ItemsPerShard: 8})
	return err
}

// watch uploads and reads at every node until stop is called.
func (o *onlookers) watch(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	for node := range o.admin.Nodes() {
		for _, ask := range []func(context.Context, sighting){o.upload, o.read} {
			clients.Go(func() {
				for turn := uint32(0); pace.Sleep(ctx, onlookerPause); turn++ {
					ask(ctx, sighting{node: node, shard: turn % onlookerShards, began: time.Now()})
				}
			})
		}
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func (o *onlookers) upload(ctx context.Context, s sighting) {
	s.receipt = true
	s.revision = o.revision.Add(1)
	content := wire.NewContent(1, []byte{1}, binary.LittleEndian.AppendUint64(nil, s.revision))
	if receipt, err := uploadOnce(ctx, o.admin, s.node, o.site, wire.Frame{Shard: s.shard, Revision: s.revision, Content: content}); err == nil {
		s.version = receipt.Version
		o.note(s)
	}
}

func (o *onlookers) read(ctx context.Context, s sighting) {
	v, err := o.admin.VersionAt(ctx, s.node, onlookerExchange, client.Query{Shard: s.shard, Labels: wire.NoLabels, List: true}, new(bytes.Buffer))
	if err != nil {
		return
	}
	s.version = v.Number
	if len(v.List) > 0 {
		s.revision = v.List[0].Revision
	}
	o.note(s)
}

func (o *onlookers) note(s sighting) {
	s.ended = time.Now()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.sightings = append(o.sightings, s)
}

// awaitReceipt returns once an upload that began after the call has a receipt.
func (o *onlookers) awaitReceipt(ctx context.Context) error {
	for since := time.Now(); pace.Sleep(ctx, onlookerPause); {
		o.mu.Lock()
		sightings := o.sightings
		o.mu.Unlock()
		for _, s := range sightings {
			if s.receipt && s.began.After(since) {
				return nil
			}
		}
	}
	return errors.Join(errors.New("no upload got a receipt"), ctx.Err())
}

// judgeSightings returns the first breach of the promises across an override that had been confirmed by some time.
//
// The override may undo uploads, but no shard's newest version falls. Every receipt after it lies above all that
// was seen before, and no number ever has two meanings.
func judgeSightings(sightings []sighting, overridden time.Time) error {
	for _, a := range sightings {
		for _, b := range sightings {
			if a.shard != b.shard {
				continue
			}
			if a.version == b.version && a.revision != b.revision {
				return fmt.Errorf("one number has two meanings: %v, and %v", a, b)
			}
			if !a.ended.Before(b.began) || !b.began.After(overridden) {
				continue
			}
			if b.receipt && b.version <= a.version {
				return fmt.Errorf("a receipt after the override is not above an earlier version: %v, and then %v", a, b)
			}
			if b.version < a.version {
				return fmt.Errorf("the newest version has fallen: %v, and then %v", a, b)
			}
		}
	}
	return nil
}
