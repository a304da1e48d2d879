package blend

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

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
		isStale := func(u Upload) bool { return u.Generation < generation-bound }
		history = append(history, slices.DeleteFunc(slices.Clone(live), isStale))
	}
	return history
}

func TestCacheAgreesWithNaiveTwinOverManyGenerations(t *testing.T) {
	for seed, network := range []struct{ hospitals, clinics, pools int }{{0, 20, 1}, {1, 20, 1}, {4, 20, 1}, {0, 45, 3}, {22, 20, 1}, {2, 45, 3}} {
		w := newWorld(uint64(seed), wire.Shape{Classes: 2, Items: 5}, uint32(seed%4))
		history := w.history(1000, network.hospitals, network.clinics, network.pools)
		cache := NewCache(1 << 20)
		readsWithPools := 0
		for newest := range history {
			n := max(0, newest-w.rand.IntN(2)*w.rand.IntN(20))
			if cache.voiceBytes != 0 {
				readsWithPools++
			}
			got, err := cache.Blend(1, uint64(n+1), w.shape, w.halfLife, history[n], w.fetch)
			requireLabels(t, got, err, w.naive(history[n]).Labels)
		}
		if readsWithPools < len(history)/4 {
			t.Errorf("%+v: only %d reads found sums, so they were hardly tested", network, readsWithPools)
		}
	}
}

func TestCacheFetchesOnlyWhatChanged(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 5}, 4)
	cache := NewCache(1 << 20)
	var uploads []Upload
	expect := func(what string, fetches int) {
		t.Helper()
		w.fetched = 0
		got, err := cache.Blend(1, w.versions, w.shape, w.halfLife, uploads, w.fetch)
		requireLabels(t, got, err, w.naive(uploads).Labels)
		if w.fetched != fetches {
			t.Errorf("%s: %d fetches, want %d", what, w.fetched, fetches)
		}
	}
	for range 10 {
		uploads = append(uploads, w.upload(20, 1, 0))
	}
	expect("first", 10)
	expect("unchanged", 0)
	uploads[2] = w.upload(30, 1, 0)
	expect("a small change, for which no sums were kept", 10)
	uploads[3] = w.upload(30, 1, 0)
	expect("one replaced", 2)
	uploads = slices.Insert(uploads, 0, w.upload(1, 1, 0))
	expect("an old one joins in front", 1)
	uploads[5].Quality[0] ^= 1
	expect("the same number with other weights", 2)
	uploads[5].Calibration = &wire.Calibration{Scale: []uint8{3, 4}, Offset: []int8{5, 6}}
	expect("the same number with another calibration", 2)
	uploads = append(uploads, w.upload(30, 2, 0))
	expect("a second pool begins", 1)
	uploads = append(uploads, w.upload(30, 2, 0))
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
	expect("with a second, the clinics are one voice in one class, and both of their voices start again", 1+2*11)
	uploads[4] = w.upload(30, 1, 0)
	expect("one clinic replaced in both of its voices", 4)
	uploads[len(uploads)-1] = hospital(7, 7)
	expect("no class is split any more", 1+11)
	uploads[4] = w.upload(30, 5, 0)
	expect("one clinic replaced beside two hospitals", 2)
	uploads[len(uploads)-1] = hospital(7, 7)
	expect("one hospital replaced", 1)
	delete(w.payloads, uploads[0].Digest)
	uploads = uploads[1:]
	expect("what left is gone", 1+12)
	uploads = uploads[:2]
	expect("most left", 2)
	uploads = nil
	expect("all left", 0)
}

func TestCacheRecoversFromAFailedFetch(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 5}, 4)
	cache := NewCache(1 << 20)
	uploads := make([]Upload, manyUploads+3)
	for i := range uploads {
		uploads[i] = w.upload(1, 1, 0)
	}
	expect := func(count int) {
		t.Helper()
		got, err := cache.Blend(1, uint64(count), w.shape, 4, uploads[:count], w.fetch)
		requireLabels(t, got, err, w.naive(uploads[:count]).Labels)
	}
	expect(manyUploads)
	delete(w.payloads, uploads[manyUploads+1].Digest)
	if _, err := cache.Blend(1, uint64(len(uploads)), w.shape, 4, uploads, w.fetch); err == nil {
		t.Fatal("no error")
	}
	expect(manyUploads)
	expect(manyUploads + 1)
}

func TestCacheStaysBoundedUnderConcurrentReaders(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 70}, 2)
	history := w.history(300, 3, 20, 1)
	cache := NewCache(7 << 10)
	var readers sync.WaitGroup
	for r := range 8 {
		readers.Go(func() {
			for n, uploads := range history {
				got, err := cache.Blend(uint64((r+n/50)%7), uint64(n+1), w.shape, w.halfLife, uploads, w.fetch)
				want, _ := Blend(w.shape, w.halfLife, uploads, w.fetch)
				if err != nil || !bytes.Equal(got.Exact, want.Exact) {
					t.Errorf("version %d: wrong labels, or %v", n, err)
					return
				}
			}
		})
	}
	readers.Wait()
	if cache.bytes > cache.maxBytes || len(cache.shards) == 0 || len(cache.shards) == 7 {
		t.Errorf("%d shards in %d bytes", len(cache.shards), cache.bytes)
	}
}

func TestManyPoolsDoNotCrowdOutTheLabels(t *testing.T) {
	const shards = 200
	w := newWorld(1, wire.Shape{Classes: 2, Items: 100}, 0)
	uploads := make([]Upload, manyUploads)
	for i := range uploads {
		uploads[i] = w.upload(1, uint8(1+i%wire.MaxPools), 0)
	}
	cache := NewCache(1 << 20) // the pools of all shards would take ten times this
	for range 2 {
		w.fetched = 0
		for shard := range uint64(shards) {
			if _, err := cache.Blend(shard, w.versions, w.shape, w.halfLife, uploads, w.fetch); err != nil {
				t.Fatal(err)
			}
		}
	}
	if w.fetched != 0 {
		t.Errorf("reading unchanged shards again fetched %d payloads", w.fetched)
	}

	var held int64
	for _, e := range cache.shards {
		for _, pool := range e.Value.(*shard).voices {
			if pool != nil {
				held += pool.bytes()
			}
		}
	}
	if held == 0 || held != cache.voiceBytes || held > cache.maxBytes/2 {
		t.Errorf("pools hold %d bytes and are counted as %d, in a cache of %d", held, cache.voiceBytes, cache.maxBytes)
	}
}
