package api

import (
	"cmp"
	"encoding/binary"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	maxLabelShards = 128
	maxLabelValues = 1 << 20
	// labelsAtOnce lets the reads of one request share cores, without taking all of a node's.
	labelsAtOnce = 8
)

// labels gives the newest versions of many shards. For a student in Python, a request costs far more than its labels.
func (a *API) labels(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	charter, err := a.node.Charter(c)
	if err != nil {
		return err
	}
	params := r.URL.Query()
	form, err := wire.ParseLabelForm(cmp.Or(params.Get("labels"), wire.ExactLabels.String()))
	if err != nil {
		return err
	}
	var queries []node.Query
	for field := range strings.SplitSeq(params.Get("shards"), ",") {
		shard, err := strconv.ParseUint(field, 10, 32)
		if err != nil {
			return wire.Refuse(wire.Malformed, "shards must be numbers with commas between them, unlike %.40q", field)
		}
		queries = append(queries, node.Query{Shard: uint32(shard), Labels: form})
	}
	if limit := min(maxLabelShards, maxLabelValues/charter.Shape().Values()); len(queries) > limit {
		return wire.Refuse(wire.TooLarge, "%d shards; the limit is %d", len(queries), limit).With("limit", uint64(limit))
	}

	// The answer is in memory twice while its parts are joined.
	const headerBytes = 64
	shape := charter.Shape()
	partBytes := headerBytes + 2*shape.Classes + shape.Values()
	if form == wire.ExactLabels {
		partBytes += shape.Values()
	}
	if err := reserve(w, 2*len(queries)*partBytes); err != nil {
		return err
	}
	// One barrier serves all the shards. Each takes a round trip to the leader, and on a busy node many turns in the
	// scheduler's queue, so a barrier for each would make this the first request that a flood starves.
	barrier, err := a.node.Barrier()
	if err != nil {
		return err
	}
	parts := make([][]byte, len(queries))
	reads, failed := errgroup.WithContext(r.Context())
	reads.SetLimit(labelsAtOnce)
	for i, q := range queries {
		reads.Go(func() error {
			if failed.Err() != nil {
				return wire.Refuse(wire.Unavailable, "the request has ended")
			}
			working := a.memory.Reserve(holderOf(c))
			defer working.Release()
			q.Reserve = func(shape wire.Shape, receipts int) error {
				return a.resize(&working, c, versionBytes(q, shape, receipts))
			}
			err := a.node.VersionAfter(barrier, c, q, func(v *wire.Version) {
				a.node.Recent.Read()
				parts[i] = wire.AppendVersion(make([]byte, 4, 4+v.EncodedBytes()), v)
				binary.LittleEndian.PutUint32(parts[i], uint32(len(parts[i])-4))
			})
			if wire.IsRefusal(err, wire.NoVersion) {
				return nil
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	return send(w, wire.MediaVersions, slices.Concat(parts...))
}
