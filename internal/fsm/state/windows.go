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
	// A row goes on into the next part of its window, so the rows do not depend on how a window lies in memory.
	var row exchange.Window
	var v []byte
	flush := func() error {
		if len(v) == 0 {
			return nil
		}
		err := to.Set(windowKey(row.Exchange, row.UntilMs, row.First), v, nil)
		row.First += uint32(len(v) / payloadBytes)
		v = v[:0]
		return err
	}
	for _, w := range inOrder(c.Windows) {
		if w.Exchange != row.Exchange || w.UntilMs != row.UntilMs || w.First != row.First+uint32(len(v)/payloadBytes) {
			if err := flush(); err != nil {
				return err
			}
			row = w
		}
		for _, p := range w.Payloads {
			v = be.AppendUint32(append(v, p.Digest[:]...), p.AppendedClasses<<shardBits|p.Shard)
			v = be.AppendUint32(v, p.Site)
			if len(v) < payloadsPerRow*payloadBytes {
				continue
			}
			if err := flush(); err != nil {
				return err
			}
		}
	}
	return flush()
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
