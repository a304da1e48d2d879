package api

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/admit"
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
	stride, err := wire.ParseStep(params.Get("step"), form)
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
	// For the same reason, the request waits only once for a turn among the reads.
	barrier, err := a.node.Barrier()
	if err != nil {
		return err
	}
	var parts [][]byte
	turns := a.reads
	if slices.ContainsFunc(queries, func(q node.Query) bool { return a.node.IsCrowded(c, q.Shard) }) {
		turns = a.crowdedReads
	}
	err = turns.Do(r.Context(), holderOf(c), func(*admit.Turn) (err error) {
		parts, err = a.labelsParts(r.Context(), barrier, c, queries, stride)
		return err
	})
	if err != nil {
		return err
	}
	return send(w, wire.MediaVersions, slices.Concat(parts...))
}

// labelsParts reads the parts of an answer, several at once.
func (a *API) labelsParts(ctx context.Context, barrier node.Barrier, c node.Caller, queries []node.Query, stride int) (parts [][]byte, err error) {
	parts = make([][]byte, len(queries))
	// The reads of large shards may together need more than the token's share of memory, which would refuse this request
	// every time. So those that find no room are put off until the others have ended, and then made one at a time.
	putOff := make([]bool, len(queries))
	reads, failed := errgroup.WithContext(ctx)
	reads.SetLimit(labelsAtOnce)
	for i, q := range queries {
		reads.Go(func() (err error) {
			parts[i], err = a.labelsPart(failed, barrier, c, q, stride, func(memory *admit.Reservation, bytes int) error {
				if memory.Resize(bytes) != nil {
					return errPutOff
				}
				return nil
			})
			if errors.Is(err, errPutOff) {
				putOff[i] = true
				return nil
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for i, q := range queries {
		if !putOff[i] {
			continue
		}
		parts[i], err = a.labelsPart(ctx, barrier, c, q, stride, func(memory *admit.Reservation, bytes int) error {
			return a.resize(memory, c, bytes)
		})
		if err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// errPutOff is a refusal, since Node.Version passes on no other error as it is. No caller sees it.
var errPutOff = wire.Refuse(wire.Overloaded, "the read must wait for the others of its request")

// labelsPart reads one shard's part of the answer, which is empty if the shard has no version.
func (a *API) labelsPart(ctx context.Context, barrier node.Barrier, c node.Caller, q node.Query, stride int, resize func(*admit.Reservation, int) error) (part []byte, err error) {
	if ctx.Err() != nil {
		return nil, wire.Refuse(wire.Unavailable, "the request has ended")
	}
	working := a.memory.Reserve(holderOf(c))
	defer working.Release()
	q.Reserve = func(shape wire.Shape, receipts int) error {
		return resize(&working, versionBytes(q, shape, receipts)+wire.CoarsenBytes(shape, stride))
	}
	err = a.node.Version(barrier, c, q, func(v *wire.Version) {
		a.node.Recent.Read()
		v = v.Coarsen(stride)
		part = wire.AppendVersion(make([]byte, 4, 4+v.EncodedBytes()), v)
		binary.LittleEndian.PutUint32(part, uint32(len(part)-4))
	})
	if wire.IsRefusal(err, wire.NoVersion) {
		return nil, nil
	}
	return part, err
}
