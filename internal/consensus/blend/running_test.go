package blend

import (
	"maps"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// The number of live hospitals wanders across the point at which they are grouped, clinics move between pools,
// classes are split and joined again, the oldest generation rises and falls, and now and then the payload of an upload that has left is gone.
func TestRunningAgreesWithNaiveTwin(t *testing.T) {
	for seed, network := range []struct{ hospitals, clinics, pools int }{{0, 20, 1}, {1, 20, 1}, {4, 20, 2}, {0, 45, 16}, {22, 20, 1}, {60, 3, 1}, {2, 30, 4}} {
		w := newWorld(uint64(seed), wire.Shape{Classes: 2, Items: 5}, uint32(seed%4))
		w.rule = wire.Rule(seed % 3)
		running := NewTwins(w.shape, w.halfLife, w.rule)
		bound := 7 * max(w.halfLife, 1)
		generation := bound + 1
		live := map[uint32]Upload{}
		for range 1000 {
			if w.rand.IntN(20) == 0 {
				generation++
			}
			before := maps.Clone(live)
			for range 1 + w.rand.IntN(4) {
				site := w.rand.IntN(network.hospitals + network.clinics)
				trained := generation - w.rand.Uint32N(bound+1)>>w.rand.IntN(4)
				switch {
				case w.rand.IntN(5) == 0:
					delete(live, uint32(site))
				case site < network.hospitals:
					live[uint32(site)] = w.upload(trained, wire.HospitalPool, uint8(site%5))
				default:
					live[uint32(site)] = w.upload(trained, uint8(1+(site+w.rand.IntN(10)/9)%network.pools), 0)
				}
			}
			maps.DeleteFunc(live, func(_ uint32, u Upload) bool { return u.Generation < generation-bound })

			list := slices.Collect(maps.Values(live))
			var left []uint32
			var uploads []Upload
			for site, u := range before {
				if _, stays := live[site]; !stays {
					left = append(left, site)
				}
				hasItsPayload := func(other Upload) bool { return other.Digest == u.Digest }
				if w.rand.IntN(30) == 0 && !slices.ContainsFunc(list, hasItsPayload) {
					delete(w.payloads, u.Digest)
				}
			}
			for site, u := range live {
				if before[site].Version != u.Version {
					u.Site = site
					uploads = append(uploads, u)
				}
			}
			got, err := running.Advance(left, uploads, w.fetch)
			requireLabels(t, got, err, w.naive(list).Labels)
		}
	}
}

// unskilled is a clinic's upload with no quality weight, so that no number of them makes a class trimmed.
func (w *world) unskilled(generation uint32, pool uint8) Upload {
	u := w.upload(generation, pool, 0)
	clear(u.Quality)
	return u
}

func TestRunningFetchesOnlyWhatChanged(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 5}, 4)
	running := NewRunning(w.shape, w.halfLife, w.rule)
	expect := func(what string, left, sites []uint32, fetches int) {
		t.Helper()
		var uploads []Upload
		for i, site := range sites {
			uploads = append(uploads, w.unskilled(20, 1))
			uploads[i].Site = site
		}
		w.fetched = 0
		if _, err := running.Advance(left, uploads, w.fetch); err != nil || w.fetched != fetches {
			t.Errorf("%s: %d fetches and error %v, want %d", what, w.fetched, err, fetches)
		}
	}
	expect("first", nil, []uint32{0, 1, 2, 3, 4, 5, 6, 7}, 8)
	expect("one replaced", nil, []uint32{3}, 2)
	expect("one joins and one leaves", []uint32{0}, []uint32{900}, 2)
	expect("one leaves that came and went unseen", []uint32{50, 5000}, nil, 0)
	expect("most leave", []uint32{1, 2, 3, 4, 5, 6}, nil, 2)
}

// history returns a shard's versions as sites replace their uploads and generations pass. The hospitals are in only
// two groups, so that those are large enough to be kept, and a clinic now and then moves to another pool.
func (w *world) history(versions, hospitals, clinics, pools int) [][]Upload {
	bound := 8 * max(w.halfLife, 1)
	live := make([]Upload, hospitals+clinics)
	generation := bound + 1
	var history [][]Upload
	for range versions {
		if w.rand.IntN(2*len(live)) < int(bound) {
			generation++
		}
		site := w.rand.IntN(len(live))
		trained := generation - w.rand.Uint32N(bound+1)>>w.rand.IntN(4)
		if site < hospitals {
			live[site] = w.upload(trained, wire.HospitalPool, uint8(site%2))
		} else {
			live[site] = w.upload(trained, uint8(1+(site+w.rand.IntN(10)/9)%pools), 0)
		}
		live[site].Site = uint32(site)
		isStale := func(u Upload) bool { return u.Generation < generation-bound }
		history = append(history, slices.DeleteFunc(slices.Clone(live), isStale))
	}
	return history
}

func TestBecomingAnyListAgreesWithNaiveTwinOverManyGenerations(t *testing.T) {
	type network struct {
		hospitals, clinics, pools int
		// Skilled clinics of one pool are trimmed unless hospitals vote beside them.
		unskilled bool
	}
	for seed, network := range []network{
		{0, 20, 1, false}, {1, 20, 1, false}, {4, 20, 1, false}, {0, 45, 3, false},
		{22, 20, 1, false}, {2, 45, 3, false}, {0, 20, 1, true}, {1, 20, 1, true},
	} {
		w := newWorld(uint64(seed), wire.Shape{Classes: 2, Items: 5}, uint32(seed%4))
		history := w.history(1000, network.hospitals, network.clinics, network.pools)
		for _, list := range history {
			for _, u := range list {
				if network.unskilled && u.Pool != wire.HospitalPool {
					clear(u.Quality)
				}
			}
		}
		running := NewRunning(w.shape, w.halfLife, w.rule)
		readsWithPools := 0
		for newest := range history {
			n := max(0, newest-w.rand.IntN(2)*w.rand.IntN(20))
			if slices.ContainsFunc(running.b.voices[:], func(v *voice) bool { return v != nil && v.pooled() }) {
				readsWithPools++
			}
			got, err := running.Become(history[n], w.fetch)
			requireLabels(t, got, err, w.naive(history[n]).Labels)
		}
		if readsWithPools < len(history)/4 {
			t.Errorf("%+v: only %d reads found sums, so they were hardly tested", network, readsWithPools)
		}
	}
}

func TestBecomingAListFetchesOnlyWhatChanged(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 5}, 4)
	running := NewRunning(w.shape, w.halfLife, w.rule)
	var uploads []Upload
	expect := func(what string, fetches int) {
		t.Helper()
		w.fetched = 0
		for i := range uploads {
			uploads[i].Site = uint32(uploads[i].Version)
		}
		got, err := running.Become(uploads, w.fetch)
		requireLabels(t, got, err, w.naive(uploads).Labels)
		if w.fetched != fetches {
			t.Errorf("%s: %d fetches, want %d", what, w.fetched, fetches)
		}
	}
	for range 10 {
		uploads = append(uploads, w.unskilled(20, 1))
	}
	expect("first", 10)
	expect("unchanged", 0)
	uploads[2] = w.unskilled(30, 1)
	expect("one replaced", 2)
	uploads = slices.Insert(uploads, 0, w.unskilled(1, 1))
	expect("an old one joins in front", 1)
	uploads[5].Quality[0] ^= 1
	expect("the same number with other weights", 2)
	uploads[5].Calibration = &wire.Calibration{Scale: []uint8{3, 4}, Offset: []int8{5, 6}}
	expect("the same number with another calibration", 2)
	uploads = append(uploads, w.unskilled(30, 2))
	expect("a second pool begins", 1)
	uploads = append(uploads, w.unskilled(30, 2))
	expect("it gets a second member, and with that its totals", 2)
	uploads = uploads[:len(uploads)-2]
	expect("it ends", 0)
	hospital := func(positives ...byte) Upload {
		u := w.upload(30, wire.HospitalPool, 0)
		u.Positives = positives
		return u
	}
	uploads = append(uploads, hospital(7, 7))
	expect("a hospital joins", 1)
	uploads = append(uploads, hospital(7, 1))
	expect("with a second, the clinics are one voice in one class, and both of their voices start again", 1+11)
	uploads[4] = w.unskilled(30, 1)
	expect("one clinic replaced in both of its voices", 2)
	uploads[len(uploads)-1] = hospital(7, 7)
	expect("no class is split any more", 1+11)
	uploads[4] = w.unskilled(30, 5)
	expect("one clinic replaced beside two hospitals", 2)
	uploads[len(uploads)-1] = hospital(7, 7)
	expect("one hospital replaced", 1)
	delete(w.payloads, uploads[0].Digest)
	uploads = uploads[1:]
	expect("what left is gone", 1+10)
	uploads = uploads[:2]
	expect("most left", 2)
	uploads = nil
	expect("all left", 0)
}
