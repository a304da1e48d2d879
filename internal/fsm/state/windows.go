package state

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	payloadBytes   = len(wire.Digest{}) + 4 + 4 // and its shard and site
	payloadsPerRow = 4096
	// A payload's appended classes are kept in the bits of its shard that no shard needs.
	shardBits = 20
)

func windowKey(ex uint32, untilMs uint64, first uint32) []byte {
	return be.AppendUint32(be.AppendUint64(key(nil, kindWindow, ex), untilMs), first)
}

func saveWindows(to rowWriter, c *exchange.Changes) error {
	inOrder := func(windows []exchange.Window) []exchange.Window {
		return slices.SortedFunc(slices.Values(windows), func(a, b exchange.Window) int {
			return cmp.Or(cmp.Compare(a.Exchange, b.Exchange), cmp.Compare(a.UntilMs, b.UntilMs), cmp.Compare(a.First, b.First))
		})
	}
	// Closed comes first: a new incarnation closes every window, and the latest may then be opened again.
	// A withdrawal likewise closes the windows that it changes, and saves them anew.
	var closed []keyRange
	for _, w := range c.Closed {
		closed = append(closed, keyRange{windowKey(w.Exchange, w.UntilMs, 0), windowKey(w.Exchange, w.UntilMs+1, 0)})
	}
	if err := deleteRanges(to, closed); err != nil {
		return err
	}
	var v []byte
	for _, w := range inOrder(c.Windows) {
		for some := range slices.Chunk(w.Payloads, payloadsPerRow) {
			v = v[:0]
			for _, p := range some {
				v = be.AppendUint32(append(v, p.Digest[:]...), p.AppendedClasses<<shardBits|p.Shard)
				v = be.AppendUint32(v, p.Site)
			}
			if err := to.Set(windowKey(w.Exchange, w.UntilMs, w.First), v, nil); err != nil {
				return err
			}
			w.First += uint32(len(some))
		}
	}
	return nil
}

func scanWindows(db pebble.Reader, rows *[]exchange.Window) error {
	return eachWindow(db, func(w exchange.Window) { *rows = append(*rows, w) })
}

func eachWindow(db pebble.Reader, visit func(exchange.Window)) error {
	return scan(db, kindWindow, func(k, v []byte) error {
		if len(k) != len(windowKey(0, 0, 0)) || len(v)%payloadBytes != 0 {
			return errMalformed
		}
		w := exchange.Window{Exchange: be.Uint32(k[1:]), UntilMs: be.Uint64(k[5:]), First: be.Uint32(k[13:])}
		w.Payloads = slices.Grow(w.Payloads, len(v)/payloadBytes)
		for p := range slices.Chunk(v, payloadBytes) {
			numbers := p[len(wire.Digest{}):]
			shard := be.Uint32(numbers)
			w.Payloads = append(w.Payloads, exchange.Payload{
				Digest: wire.Digest(p), Shard: shard % (1 << shardBits), AppendedClasses: shard >> shardBits, Site: be.Uint32(numbers[4:]),
			})
		}
		visit(w)
		return nil
	})
}
