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
		running := NewRunning(w.shape, w.halfLife)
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
			var left, sites []uint32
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
					sites = append(sites, site)
					uploads = append(uploads, u)
				}
			}
			got, err := running.Advance(left, sites, uploads, w.fetch)
			requireLabels(t, got, err, w.naive(list).Labels)
		}
	}
}

func TestRunningFetchesOnlyWhatChanged(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 5}, 4)
	running := NewRunning(w.shape, w.halfLife)
	expect := func(what string, left, sites []uint32, fetches int) {
		t.Helper()
		var uploads []Upload
		for range sites {
			uploads = append(uploads, w.upload(20, 1, 0))
		}
		w.fetched = 0
		if _, err := running.Advance(left, sites, uploads, w.fetch); err != nil || w.fetched != fetches {
			t.Errorf("%s: %d fetches and error %v, want %d", what, w.fetched, err, fetches)
		}
	}
	expect("first", nil, []uint32{0, 1, 2, 3, 4, 5, 6, 7}, 8)
	expect("one replaced", nil, []uint32{3}, 2)
	expect("one joins and one leaves", []uint32{0}, []uint32{900}, 2)
	expect("one leaves that came and went unseen", []uint32{50, 5000}, nil, 0)
	expect("most leave", []uint32{1, 2, 3, 4, 5, 6}, nil, 2)
}
