package state

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/base/parallel"
	"github.com/lanternway/logitx/internal/exchange"
)

func shardOf(ex, shard uint32) uint64 { return uint64(ex)<<32 | uint64(shard) }

// saveSlots writes the latest row of each slot that has changed, in order. It holds the expired rows of only one shard at a time.
func saveSlots(to rowWriter, c *exchange.Changes) error {
	expired := expiredRows{read: c.ReadExpired, unread: slices.Clone(c.Expired)}
	slices.SortStableFunc(expired.unread, func(a, b exchange.Expiry) int {
		return cmp.Compare(shardOf(a.Exchange, a.Shard), shardOf(b.Exchange, b.Shard))
	})
	var deleted []keyRange
	for _, ex := range c.Deleted {
		deleted = append(deleted, keyRange{key(nil, kindSlot, ex), key(nil, kindSlot, ex+1)})
	}
	err := deleteRanges(to, deleted)
	var k, v []byte
	set := func(r *exchange.Row) {
		k = key(k, kindSlot, r.Exchange, r.Shard, r.Site)
		switch {
		case err != nil, slices.Contains(c.Deleted, r.Exchange):
		case r.IsFreed():
			err = to.Delete(k, nil)
		default:
			v = appendRow(v[:0], r)
			err = to.Set(k, v, nil)
		}
	}
	next := expired.next()
	for i := range inKeyOrder(c.Slots.Len(), func(i int) (*exchange.Row, filing) { return c.Slots.At(i), filing{} }, true) {
		r := c.Slots.At(i)
		for ; next != nil && compareSlots(next, r) < 0; next = expired.next() {
			set(next)
		}
		switch {
		case next == nil || compareSlots(next, r) > 0:
			set(r)
		case next.Version < r.Version:
			set(r)
			next = expired.next()
		}
	}
	for ; next != nil && err == nil; next = expired.next() {
		set(next)
	}
	return errors.Join(err, expired.err)
}

func compareSlots(a, b *exchange.Row) int {
	return cmp.Or(cmp.Compare(shardOf(a.Exchange, a.Shard), shardOf(b.Exchange, b.Shard)), cmp.Compare(a.Site, b.Site))
}

// expiredRows goes through the rows of some expiries, which are in order of shard.
type expiredRows struct {
	read   func(exchange.Expiry, []exchange.Row) ([]exchange.Row, error)
	unread []exchange.Expiry
	rows   []exchange.Row
	given  int
	err    error
}

// next gives the latest expired row of the next slot, which lasts until the next call. It is nil at the end, and after an error.
func (x *expiredRows) next() *exchange.Row {
	for x.given == len(x.rows) {
		if len(x.unread) == 0 || x.err != nil {
			return nil
		}
		x.readShard()
	}
	x.given++
	return &x.rows[x.given-1]
}

func (x *expiredRows) readShard() {
	x.rows, x.given = x.rows[:0], 0
	first, expiries := x.unread[0], 0
	for ; len(x.unread) > 0 && x.unread[0].Exchange == first.Exchange && x.unread[0].Shard == first.Shard && x.err == nil; x.unread = x.unread[1:] {
		x.rows, x.err = x.read(x.unread[0], x.rows)
		expiries++
	}
	if expiries > 1 {
		slices.SortFunc(x.rows, func(a, b exchange.Row) int {
			return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(b.Version, a.Version))
		})
		x.rows = slices.CompactFunc(x.rows, func(a, b exchange.Row) bool { return a.Site == b.Site })
	}
}

// scanSlots visits every slot. A row lasts until the next is visited.
func scanSlots(db pebble.Reader, visit func(*exchange.Row) error) error {
	return scanSlotsBetween(db, []byte{kindSlot}, []byte{kindSlot + 1}, visit)
}

func scanSlotsBetween(db pebble.Reader, from, to []byte, visit func(*exchange.Row) error) error {
	var rows rowReader
	var r exchange.Row
	return scanBetween(db, from, to, func(k, v []byte) (err error) {
		if len(k) != slotKeyBytes {
			return errMalformed
		}
		if r, err = rows.read(be.Uint32(k[1:]), be.Uint32(k[5:]), be.Uint32(k[9:]), v); err != nil {
			return err
		}
		return visit(&r)
	})
}

// slotBounds divides all keys of slots, between shards, into parts for several processors. The exchanges' configs may be wrong in any way.
func slotBounds(configs []exchange.Config) [][]byte {
	const partsPerExchange = 64
	bounds := [][]byte{{kindSlot}}
	for ex, c := range configs {
		for part := range uint64(partsPerExchange) {
			bounds = append(bounds, key(nil, kindSlot, uint32(ex), uint32(part*uint64(c.Shards)/partsPerExchange)))
		}
	}
	return slices.CompactFunc(append(bounds, []byte{kindSlot + 1}), bytes.Equal)
}

func sumSlots(db pebble.Reader, configs []exchange.Config, workers int) (total uint64, err error) {
	bounds := slotBounds(configs)
	sums, errs := make([]uint64, len(bounds)-1), make([]error, len(bounds)-1)
	parallel.For(workers, len(sums), func(_, part int) {
		var sum uint64
		errs[part] = scanSlotsBetween(db, bounds[part], bounds[part+1], func(r *exchange.Row) error {
			sum += r.Hash()
			return nil
		})
		sums[part] = sum
	})
	for _, sum := range sums {
		total += sum
	}
	return total, cmp.Or(errs...)
}

func loadSlots(db pebble.Reader, st *exchange.State, configs []exchange.Config) error {
	bounds := slotBounds(configs)
	loaders, errs := make([]*exchange.SlotLoader, parallel.Workers()), make([]error, len(bounds)-1)
	parallel.For(len(loaders), len(errs), func(worker, part int) {
		if loaders[worker] == nil {
			loaders[worker] = st.NewSlotLoader()
		}
		errs[part] = scanSlotsBetween(db, bounds[part], bounds[part+1], loaders[worker].Load)
	})
	for _, loader := range loaders {
		if loader != nil {
			errs = append(errs, loader.Finish())
		}
	}
	return cmp.Or(errs...)
}
