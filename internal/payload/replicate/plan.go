package replicate

import (
	"bufio"
	"context"
	"io"
	"iter"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/ledger/health"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// A peer's disk gives payloads eight times as fast in its own order as in another. Only the peer knows that order:
// it has sorted some of them by shard, and has the rest as they came. So a large repair divides what is missing among
// the peers, and asks each in what order to fetch its share. The answer is only advice.

const (
	// fewestOrdered take two disks over a second to seek.
	fewestOrdered = 8192
	// mostOrdered bounds a request to 128 MiB.
	mostOrdered = 4 << 20
	// A peer has orderWithin to answer, with some round trips, and orderTimeEach for each digest. That is a tenth of the time to copy the payload.
	orderWithin, orderRoundTrips, orderTimeEach = 500 * time.Millisecond, 4, 4 * time.Microsecond
)

// A share is the items that are to be asked of one peer first, or of any if from is nil.
type share struct {
	from  *link
	items []payload.Item
}

// planRepair gives each peer items that are neighbours in the list, since those were written at about the same time.
func (c *Copies) planRepair(items []payload.Item) []share {
	m := c.cluster.Membership()
	if len(items) < fewestOrdered || m == nil || c.health.Limited() {
		return []share{{items: items}}
	}
	shares := []share{{}}
	var owners [roster.PartitionCount][]int // of each partition, as indices of shares
	for i := range m.Members {
		member := &m.Members[i]
		if member.Name == c.self {
			continue
		}
		if l := c.linkTo(member); l.health.Rank() == health.Prompt && !l.health.SaysOutOfSync() && !l.saysReturning() {
			for partition := range member.Kept().All() {
				owners[partition] = append(owners[partition], len(shares))
			}
			shares = append(shares, share{from: l})
		}
	}
	for i, item := range items {
		to := &shares[0]
		if some := owners[item.Group%roster.PartitionCount]; len(some) > 0 {
			to = &shares[some[i*len(some)/len(items)]]
		}
		to.items = append(to.items, item)
	}
	var asking sync.WaitGroup
	for _, s := range shares[1:] {
		asking.Go(func() {
			for some := range slices.Chunk(s.items, mostOrdered) {
				ctx, cancel := context.WithTimeout(c.ctx, orderWithin+orderRoundTrips*c.health.RoundTrip()+time.Duration(len(some))*orderTimeEach)
				if order, err := s.from.askOrder(ctx, some); err == nil {
					reorder(some, order)
				}
				cancel()
			}
		})
	}
	asking.Wait()
	return shares
}

// reorder puts the items at some indices first. It keeps each item once, whatever the indices are.
func reorder(items []payload.Item, first []uint32) {
	before, placed := slices.Clone(items), make([]bool, len(items))
	items = items[:0]
	for _, i := range first {
		if int(i) < len(before) && !placed[i] {
			items, placed[i] = append(items, before[i]), true
		}
	}
	for i := range before {
		if !placed[i] {
			items = append(items, before[i])
		}
	}
}

func (l *link) askOrder(ctx context.Context, items []payload.Item) (order []uint32, _ error) {
	conn, err := l.dial(ctx, orderService)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	w := bufio.NewWriterSize(conn, writeBufferBytes)
	_, _ = w.Write(le.AppendUint32(nil, uint32(len(items)))) // Flush reports any error
	for i := range items {
		_, _ = w.Write(items[i].Digest[:])
	}
	if err := w.Flush(); err != nil {
		return nil, err
	}
	indices, err := readCounted(conn, 4, len(items))
	for index := range slices.Chunk(indices, 4) {
		order = append(order, le.Uint32(index))
	}
	return order, err
}

// serveOrder reads nothing from the disk.
func (c *Copies) serveOrder(_ string, raw net.Conn) {
	defer context.AfterFunc(c.ctx, func() { _ = raw.Close() })()
	const digestBytes = len(wire.Digest{})
	conn := &idleTimeoutConn{Conn: raw, idleTimeout: silenceTimeout}
	digests, err := readCounted(conn, digestBytes, mostOrdered)
	if err != nil {
		return
	}
	order := c.store.InDiskOrder(len(digests)/digestBytes, func(i int) *wire.Digest { return (*wire.Digest)(digests[i*digestBytes:]) })
	w := bufio.NewWriterSize(conn, writeBufferBytes)
	_, _ = w.Write(le.AppendUint32(nil, uint32(len(order))))
	for _, index := range order {
		_, _ = w.Write(le.AppendUint32(w.AvailableBuffer(), index))
	}
	if w.Flush() == nil {
		_, _ = conn.Read(make([]byte, 1)) // the caller hangs up first, so that none of the reply is lost
	}
}

// readCounted reads a count, and so many elements of one size.
func readCounted(r io.Reader, elementBytes, most int) ([]byte, error) {
	var count [4]byte
	if _, err := io.ReadFull(r, count[:]); err != nil {
		return nil, err
	}
	if int64(le.Uint32(count[:])) > int64(most) {
		return nil, errProtocol
	}
	elements := make([]byte, int(le.Uint32(count[:]))*elementBytes)
	if _, err := io.ReadFull(r, elements); err != nil {
		return nil, err
	}
	return elements, nil
}

// inTurns gives a batch of each share in turn. It keeps a group's neighbouring items together, since a peer with a sorted
// store reads all of them as quickly as a part.
func inTurns(shares []share, sorted bool) iter.Seq2[*link, []payload.Item] {
	return func(yield func(*link, []payload.Item) bool) {
		for more := true; more; {
			more = false
			for i := range shares {
				items := shares[i].items
				count := min(repairBatchItems, len(items))
				for sorted && count < min(maxFetchDigests, len(items)) && items[count].Group == items[count-1].Group {
					count++
				}
				if count > 0 && !yield(shares[i].from, items[:count]) {
					return
				}
				shares[i].items = items[count:]
				more = more || count < len(items)
			}
		}
	}
}
