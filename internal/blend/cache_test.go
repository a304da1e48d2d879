package blend

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// history returns a shard's versions as sites replace their uploads and generations pass.
func (w *world) history(versions, sites int) [][]Voice {
	bound := 8 * max(w.halfLife, 1)
	live, generation := make([]Voice, sites), bound+1
	var history [][]Voice
	for range versions {
		if w.rand.IntN(3) == 0 {
			generation++
		}
		live[w.rand.IntN(sites)] = w.voice(generation - w.rand.Uint32N(bound+1))
		history = append(history, slices.DeleteFunc(slices.Clone(live), func(v Voice) bool { return v.Generation < generation-bound }))
	}
	return history
}

func TestCacheAgreesWithNaiveTwinOverManyGenerations(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(seed, wire.Shape{Classes: 2, Items: 5}, uint32(seed))
		history, cache := w.history(1000, 16), NewCache(1<<20)
		for newest := range history {
			n := max(0, newest-w.rand.IntN(2)*w.rand.IntN(20))
			got, err := cache.Blend(1, uint64(n), w.shape, w.halfLife, history[n], w.fetch)
			requireLabels(t, got, err, w.naive(history[n]))
		}
	}
}

func TestCacheFetchesOnlyWhatChanged(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 5}, 4)
	cache, number := NewCache(1<<20), uint64(0)
	var voices []Voice
	expect := func(what string, fetches int) {
		t.Helper()
		w.fetched = 0
		number++
		got, err := cache.Blend(1, number, w.shape, w.halfLife, voices, w.fetch)
		requireLabels(t, got, err, w.naive(voices))
		if w.fetched != fetches {
			t.Errorf("%s: %d fetches, want %d", what, w.fetched, fetches)
		}
	}
	for range 10 {
		voices = append(voices, w.voice(20))
	}
	expect("first", 10)
	expect("unchanged", 0)
	voices[2] = w.voice(30)
	expect("a small change, for which no sums were kept", 10)
	voices[3] = w.voice(30)
	expect("one replaced", 2)
	voices = slices.Insert(voices, 0, w.voice(1))
	expect("an old one joins in front", 1)
	voices[5].Quality[0] ^= 1
	expect("the same number with other weights", 2)
	delete(w.payloads, voices[0].Digest)
	voices = voices[1:]
	expect("what left is gone", 1+10)
	voices = voices[:2]
	expect("most left", 2)
	voices = nil
	expect("all left", 0)
}

func TestCacheRecoversFromAFailedFetch(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 5}, 4)
	cache, voices := NewCache(1<<20), make([]Voice, manyVoices+2)
	for i := range voices {
		voices[i] = w.voice(1)
	}
	got, err := cache.Blend(1, 1, w.shape, 4, voices[:manyVoices], w.fetch)
	requireLabels(t, got, err, w.naive(voices[:manyVoices]))
	delete(w.payloads, voices[manyVoices].Digest)
	if _, err := cache.Blend(1, 2, w.shape, 4, voices, w.fetch); err == nil {
		t.Fatal("no error")
	}
	got, err = cache.Blend(1, 1, w.shape, 4, voices[:manyVoices], w.fetch)
	requireLabels(t, got, err, w.naive(voices[:manyVoices]))
}

func TestCacheStaysBoundedUnderConcurrentReaders(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 70}, 2)
	history, cache := w.history(300, 12), NewCache(8<<10)
	var readers sync.WaitGroup
	for r := range 8 {
		readers.Go(func() {
			for n, voices := range history {
				got, err := cache.Blend(uint64((r+n/50)%6), uint64(n), w.shape, w.halfLife, voices, w.fetch)
				want, _ := Blend(w.shape, w.halfLife, voices, w.fetch)
				if err != nil || !bytes.Equal(got.Exact, want.Exact) {
					t.Errorf("version %d: wrong labels, or %v", n, err)
					return
				}
			}
		})
	}
	readers.Wait()
	if cache.bytes > cache.maxBytes || len(cache.shards) == 0 || len(cache.shards) == 6 {
		t.Errorf("%d shards in %d bytes", len(cache.shards), cache.bytes)
	}
}
