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

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/admission"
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
	// One barrier serves all the shards. Each takes a round trip to the leader, and on a busy node many turns in the
	// scheduler's queue, so a barrier for each would make this the first request that a flood starves.
	barrier, err := a.node.AdmitRead(c)
	if err != nil {
		return err
	}
	config, err := a.node.ExchangeConfigAfter(barrier, c)
	if err != nil {
		return err
	}
	cells, err := wire.ParseSketch(params.Get("sketch"), form, config.Shape())
	if err != nil {
		return err
	}
	if limit := min(maxLabelShards, maxLabelValues/config.Shape().Values()); len(queries) > limit {
		return wire.Refuse(wire.TooLarge, "%d shards; the limit is %d", len(queries), limit).With("limit", uint64(limit))
	}

	// The answer is in memory twice while its parts are joined.
	const headerBytes = 64
	shape := config.Shape()
	partBytes := headerBytes + 2*shape.Classes + shape.Values()
	if form == wire.ExactLabels {
		partBytes += shape.Values()
	}
	if err := reserve(w, 2*len(queries)*partBytes); err != nil {
		return err
	}
	permit := a.node.ReadPermit(r.Context(), c)
	for i := range queries {
		queries[i].Permit = permit
		queries[i].Request = r.Context()
	}
	request := &labelsRequest{api: a, caller: c, barrier: barrier, queries: queries, stride: stride, cells: cells, parts: make([][]byte, len(queries))}
	if err := request.readSideBySide(r.Context()); err != nil {
		return err
	}
	return send(w, wire.MediaVersions, slices.Concat(request.parts...))
}

// labelsRequest collects the parts of an answer, one for each of its queries.
type labelsRequest struct {
	api     *API
	caller  node.Caller
	barrier node.Barrier
	queries []node.Query
	stride  int
	cells   int
	parts   [][]byte
}

func (l *labelsRequest) readSideBySide(ctx context.Context) error {
	// The reads of large shards may together need more than the token's share of memory, which would refuse this request
	// every time. So those that find no room are put off until the others have ended, and then made one at a time.
	putOff := make([]bool, len(l.queries))
	reads, failed := errgroup.WithContext(ctx)
	reads.SetLimit(labelsAtOnce)
	for i := range l.queries {
		reads.Go(func() error {
			var err error
			if panicked := l.api.node.Panics.Run("a read of labels", func() { err = l.readPart(failed, i, resizeOrPutOff) }); panicked != nil {
				return wire.Refuse(wire.Unavailable, "%v", panicked)
			}
			if errors.Is(err, errPutOff) {
				putOff[i] = true
				return nil
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for i := range l.queries {
		if !putOff[i] {
			continue
		}
		if err := l.readPart(ctx, i, l.resizeOrRefuse); err != nil {
			return err
		}
	}
	return nil
}

// errPutOff is a refusal, since Node.Version passes on no other error as it is. No caller sees it.
var errPutOff = wire.Refuse(wire.Overloaded, "the read must wait for the others of its request")

func resizeOrPutOff(memory *admission.Reservation, bytes int) error {
	if memory.Resize(bytes) != nil {
		return errPutOff
	}
	return nil
}

func (l *labelsRequest) resizeOrRefuse(memory *admission.Reservation, bytes int) error {
	return l.api.resize(memory, l.caller, bytes)
}

// readPart reads one shard's part of the answer, which stays empty if the shard has no version.
func (l *labelsRequest) readPart(ctx context.Context, index int, resize func(*admission.Reservation, int) error) error {
	if ctx.Err() != nil {
		return wire.Refuse(wire.Unavailable, "the request has ended")
	}
	working := l.api.memory.Reserve(l.caller.Account())
	defer working.Release()
	q := l.queries[index]
	q.Reserve = func(shape wire.Shape, receipts int) error {
		return resize(&working, versionBytes(q, shape, receipts)+wire.CoarsenBytes(shape, l.stride)+wire.SketchBytes(shape, l.cells))
	}
	err := l.api.node.Version(l.barrier, l.caller, q, func(v *wire.Version) {
		l.api.node.Recent.Read()
		v = v.Coarsen(l.stride).Sketch(l.cells)
		part := wire.AppendVersion(make([]byte, 4, 4+v.EncodedBytes()), v)
		binary.LittleEndian.PutUint32(part, uint32(len(part)-4))
		l.parts[index] = part
	})
	if wire.IsRefusal(err, wire.NoVersion) {
		return nil
	}
	return err
}
