package blend

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/bitflip"
)

// Several shards of different shapes take turns, so each second twin has the memory that another has just left.
func TestTwinsThatRestAgreeWithNaiveTwin(t *testing.T) {
	type shard struct {
		*world
		sums    *Twins
		history [][]Upload
	}
	const versions = 300
	var shards []shard
	for seed, network := range []struct{ hospitals, clinics, pools int }{{0, 20, 1}, {1, 20, 1}, {4, 20, 2}, {22, 20, 1}, {2, 45, 3}} {
		w := newWorld(uint64(seed), wire.Shape{Classes: 1 + seed%3, Items: 5 + seed}, uint32(seed%4))
		shards = append(shards, shard{w, NewTwins(w.shape, w.halfLife, w.rule), w.history(versions, network.hospitals, network.clinics, network.pools)})
	}
	for version := range versions {
		for _, s := range shards {
			got, err := s.sums.Become(s.history[version], s.fetch)
			requireLabels(t, got, err, s.naive(s.history[version]).Labels)
			if how := s.rand.IntN(3); how > 0 {
				if err := s.sums.Rest(how == 1); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
}

// Each number is corrupted in turn: in either twin just before they rest, and in the one that is resting.
func TestABitThatFlipsAroundARestGivesNoWrongLabels(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 3}, 4)
	first := listOfThirteen(w)
	later := slices.Clone(first)
	for i, old := range first {
		later[i] = w.upload(22, old.Pool, old.Group)
		later[i].Site = old.Site
	}
	var wanted []*Labels
	for site := range later {
		wanted = append(wanted, w.naive(slices.Concat(later[:site+1], first[site+1:])).Labels)
	}
	for _, scene := range []struct{ beforeRest, keepHospitals bool }{{true, true}, {true, false}, {false, true}} {
		for i, places := 0, 1; i < places; i++ {
			twins := NewTwins(w.shape, w.halfLife, w.rule)
			_, err := twins.Become(first, w.fetch)
			if err == nil && !scene.beforeRest {
				err = twins.Rest(scene.keepHospitals)
			}
			if err != nil {
				t.Fatal(err)
			}
			all := bitflip.Places(twins, "classTallies") // the sums' own test flips those, which are most of the places
			places = len(all)
			all[i].Flip()
			err = twins.Rest(scene.keepHospitals)
			for site := 0; err == nil && site < len(later); site++ {
				var got *Labels
				got, err = twins.Advance(nil, later[site:site+1], w.fetch)
				if err == nil && (!bytes.Equal(got.Exact, wanted[site].Exact) || !bytes.Equal(got.Present, wanted[site].Present)) {
					t.Fatalf("%+v: after a flip in %s, the labels are wrong", scene, all[i].Path)
				}
			}
			if err != nil && !errors.Is(err, ErrChanged) {
				t.Fatalf("%+v: after a flip in %s: %v", scene, all[i].Path, err)
			}
		}
	}
}

// The lowest bits of a total hardly ever change a label, so only a checksum finds them.
func TestEveryBitThatFlipsInTotalsAroundARestIsFound(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 1, Items: 2}, 4)
	var list []Upload
	for site := range uint32(13) {
		list = append(list, w.unskilled(20, 1))
		list[site].Site = site
	}
	const firstTwin, secondTwin, resting = 0, 1, 2
	for where := range 3 {
		for bit := range 128 {
			twins := NewTwins(w.shape, w.halfLife, w.rule)
			_, err := twins.Become(list[:12], w.fetch)
			if err == nil && where == resting {
				err = twins.Rest(true)
			}
			if err != nil {
				t.Fatal(err)
			}
			twins.both[where%2].b.voices[wire.HospitalGroups].totals.rows[0][bit/64] ^= 1 << (bit % 64)
			if where == firstTwin || where == secondTwin {
				err = twins.Rest(true)
			} else {
				_, err = twins.Advance(nil, list[12:], w.fetch)
			}
			if !errors.Is(err, ErrChanged) {
				t.Fatalf("a flip of bit %d in place %d gave %v", bit, where, err)
			}
		}
	}
}

func TestRestingTradesMemoryOnlyForTheHospitalsPayloads(t *testing.T) {
	const hospitals, sites = 14, 340
	w := newWorld(1, wire.Shape{Classes: 14, Items: 500}, 4)
	var list []Upload
	for site := range uint32(sites + 2) {
		u := w.uploadOf(1, w.bytes(w.shape.Values(), 64))
		u.Site = site
		u.Positives = bytes.Repeat([]byte{4}, w.shape.Classes)
		if site >= hospitals {
			u.Pool = uint8(1 + site%8)
		}
		list = append(list, u)
	}
	twins := NewTwins(w.shape, w.halfLife, w.rule)
	if _, err := twins.Become(list[:sites], w.fetch); err != nil {
		t.Fatal(err)
	}
	for i, want := range []struct {
		keepHospitals bool
		mostBytes     int64
		fetches       int
	}{{true, 220_000, 1}, {false, 130_000, 1 + hospitals}} {
		if err := twins.Rest(want.keepHospitals); err != nil || twins.Bytes() > want.mostBytes {
			t.Errorf("%+v: the sums take %d bytes, and the error is %v", want, twins.Bytes(), err)
		}
		w.fetched = 0
		if _, err := twins.Become(list[:sites+1+i], w.fetch); err != nil || w.fetched != want.fetches {
			t.Errorf("%+v: %d payloads were fetched, and the error is %v", want, w.fetched, err)
		}
	}
}
