package state

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestRowsReadBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	number := func() uint64 { return random.Uint64() >> random.IntN(65) }
	var rows rowReader
	for range 2000 {
		r := row(1, 2, 3, number())
		r.Version, r.FirstVersion, r.FirstRevision, r.End = number(), number(), number(), number()
		r.Generation, r.AcceptedIn, r.AcceptedAtS = uint32(number()), uint32(number()), uint32(number())
		r.Calibration = wire.CalibrationID(number())
		r.Pool = uint8(random.IntN(wire.MaxPools + 1))
		r.Group = uint8(random.IntN(wire.HospitalGroups))
		if r.Status = exchange.ReceiptStatus(random.IntN(4)); r.Status == exchange.Live {
			r.End, r.EndedIn, r.EndedAtS = 0, 0, 0
		}
		classes := []int{1, 2, 3, 14, exchange.MaxClasses}[random.IntN(5)]
		r.Weights = nil
		for range 2 {
			base, spread := random.IntN(2)*128, []int{1, 2, 16, 17, 128}[random.IntN(5)]
			for range classes {
				r.Weights = append(r.Weights, byte(base+random.IntN(spread)))
			}
		}
		r.Rule, r.Mutings = wire.Rule(random.IntN(int(wire.NewestRule)+1)), nil
		for range random.IntN(3) {
			r.Mutings = append(r.Mutings, exchange.Muting{Version: number(), Class: uint16(random.IntN(classes)), Positives: uint8(random.IntN(12))})
		}
		b := appendRow(nil, &r)
		if got := must(rows.read(1, 2, 3, b)); got.Receipt != r.Receipt || !bytes.Equal(got.Weights, r.Weights) || !slices.Equal(got.Mutings, r.Mutings) {
			t.Fatal(cmp.Diff(r, got))
		}
		if _, err := rows.read(1, 2, 3, b[:random.IntN(len(b))]); err == nil {
			t.Fatal("a row that was cut short was read")
		}
	}
}

// The rows cross volumes and buckets, flushes, and restores from a snapshot. The twin is a plain list.
func TestSearchAgreesWithAList(t *testing.T) {
	s, random := open(t, newFS()), rand.New(rand.NewPCG(1, 1))
	var all []exchange.Row
	revision := uint64(1)
	var sums []exchange.BucketHash
	for ex := range uint32(2) {
		for bucket := range uint32(3) {
			sums = append(sums, exchange.BucketHash{Exchange: ex, Bucket: bucket})
		}
	}
	for save := range uint32(60) {
		var c exchange.Changes
		c.Meta.Hashes.Archive = sums
		for range 20 {
			revision += 1 + random.Uint64N(1+revision/20) // through every length of key
			all = append(all, row(random.Uint32N(2), random.Uint32N(3), random.Uint32N(8), revision))
			c.Archived.Add(exchange.NewArchived(save/25, all[len(all)-1]))
			sums[all[len(all)-1].Exchange*3+save/25].Sum += all[len(all)-1].Hash()
		}
		s.db.head.Load().Archived += volumeRows / 3
		check(s.Save(&c, Position{}))
		if save%7 == 0 {
			check(s.Flush())
		} else if save%19 == 0 {
			_, r, err := s.Snapshot()
			check(err)
			check(restore(s, bytes.NewReader(must(io.ReadAll(r)))))
		}
	}
	for range 500 {
		ex, shard := random.Uint32N(2), random.Uint32N(3)
		var searches []exchange.Search
		for site := range uint32(9) {
			limit := all[random.IntN(len(all))]
			searches = append(searches, []exchange.Search{
				{Site: site, MaxRevision: limit.Revision, MaxVersion: math.MaxUint64},
				{Site: site, MaxRevision: math.MaxUint64, MaxVersion: limit.Version},
			}[random.IntN(2)])
		}
		want := slices.Clone(searches)
		for _, r := range slices.Backward(all) {
			if r.Exchange == ex && r.Shard == shard && want[r.Site].Wants(&r.Receipt) {
				want[r.Site].Found = &r
			}
		}
		check(s.Search(ex, shard, searches))
		if diff := cmp.Diff(want, searches); diff != "" {
			t.Fatal(diff)
		}
	}
}

func TestAnotherFormatIsRefusedAndNotSetAside(t *testing.T) {
	s := open(t, newFS())
	check(s.db.Set([]byte{kindHead}, []byte(`{"Format": 1}`), pebble.NoSync))
	_, _, loading := s.Load()
	for _, err := range []error{loading, restore(s, strings.NewReader("\x01"))} {
		if err == nil || !strings.Contains(err.Error(), "format 1") || strings.Contains(err.Error(), ErrDamaged.Error()) {
			t.Errorf("got %v", err)
		}
	}
}

func TestTheLatestRowOfASlotIsSaved(t *testing.T) {
	s, random := open(t, newFS()), rand.New(rand.NewPCG(1, 1))
	var c exchange.Changes
	want := map[[3]uint32]uint64{}
	for revision := range uint64(500) {
		r := row(random.Uint32N(3), random.Uint32N(2)*(exchange.MaxShards-1), random.Uint32N(2)*(exchange.MaxSites-1), revision)
		c.Slots.Add(r)
		want[[3]uint32{r.Exchange, r.Shard, r.Site}] = revision
	}
	check(s.Save(&c, Position{}))
	got := map[[3]uint32]uint64{}
	check(scanSlots(s.db, func(row *exchange.Row) error {
		r := *row
		got[[3]uint32{r.Exchange, r.Shard, r.Site}] = r.Revision
		return nil
	}))
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

// A trail this long is searched by halves. Its neighbours in the keys must be found in the same pass.
func TestSearchFindsEveryVersionOfALongTrail(t *testing.T) {
	s, random := open(t, newFS()), rand.New(rand.NewPCG(2, 2))
	const sites = 3
	var all []exchange.Row
	revision := uint64(1)
	for range 3 {
		var c exchange.Changes
		for range 600 {
			revision += 1 + random.Uint64N(1+revision/50)
			r := row(0, 1, random.Uint32N(sites), revision)
			r.Version, r.FirstVersion = uint64(len(all)+1), 1
			all = append(all, r)
			c.Archived.Add(exchange.NewArchived(0, r))
		}
		s.db.head.Load().Archived += volumeRows
		check(s.Save(&c, Position{}))
	}
	var latest [sites]uint64
	for _, r := range all {
		latest[r.Site] = r.Revision
		var searches []exchange.Search
		for site := range uint32(sites) {
			searches = append(searches, exchange.Search{Site: site, MaxRevision: revision, MaxVersion: r.Version})
		}
		check(s.Search(0, 1, searches))
		for site, search := range searches {
			var found uint64
			if search.Found != nil {
				found = search.Found.Revision
			}
			if found != latest[site] {
				t.Fatalf("in version %d, site %d had revision %d, and the search found %d", r.Version, site, latest[site], found)
			}
		}
	}
}
