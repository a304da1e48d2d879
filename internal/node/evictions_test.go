package node_test

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// Readers of every kind go through more shards than have room for their sums, while the shards change.
func TestOneNumberHasOneAnswerWhileSumsAreEvicted(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const sites, shards = 160, 7
	n := startNodes(t, 1, node.ListThresholds{SentAsChanges: 8, Followed: 16, FollowedBytes: 200 << 10})[0]
	c := newCrowd(n, sites, shards, wire.Shape{Classes: 2, Items: 70})
	c.upload(c.sites, 1, 7)

	type name struct {
		shard  uint32
		number uint64
	}
	var labelsSeen, listsSeen sync.Map
	agree := func(seen *sync.Map, what string, v *wire.Version, got []byte) {
		if first, _ := seen.LoadOrStore(name{v.Shard, v.Number}, bytes.Clone(got)); !bytes.Equal(first.([]byte), got) {
			t.Errorf("version %d of shard %d has had two %s", v.Number, v.Shard, what)
		}
	}
	read := func(q node.Query) {
		barrier, err := c.Barrier()
		if err == nil {
			err = c.Version(barrier, node.Caller{Principal: c.sites[0], Of: crowdExchange}, q, func(v *wire.Version) {
				if q.Labels != wire.NoLabels {
					agree(&labelsSeen, "sets of labels", v, v.Labels)
				}
				if q.List {
					agree(&listsSeen, "lists", v, linesOf(v))
				}
			})
		}
		if err != nil {
			t.Error(err)
		}
	}

	var over atomic.Bool
	var readers sync.WaitGroup
	for r := range 8 {
		readers.Go(func() {
			for i := 0; !over.Load(); i++ {
				q := node.Query{Shard: uint32((r + i/5) % shards), Labels: wire.ExactLabels, List: r%2 == 0}
				if r%4 == 0 {
					q.Labels = wire.NoLabels
				}
				read(q)
			}
		})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for revision := uint64(2); revision < 100; revision++ {
		first := random.IntN(sites - 20)
		c.upload(c.sites[first:first+1+random.IntN(20)], revision, byte(random.IntN(100)))
	}
	over.Store(true)
	readers.Wait()

	c.upload(c.sites[:1], 100, 1) // so every version that was read is an earlier one, which is rebuilt from the archive
	labelsSeen.Range(func(key, _ any) bool {
		read(node.Query{Shard: key.(name).shard, Number: key.(name).number, Labels: wire.ExactLabels, List: true})
		return true
	})
}

func linesOf(v *wire.Version) (lines []byte) {
	for _, listed := range v.List {
		lines = listed.AppendLine(lines)
	}
	if v.Shared != nil {
		for listed := range v.Shared.Receipts() {
			lines = listed.AppendLine(lines)
		}
	}
	return lines
}
