package readpath

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/wire"
)

// A residentWorld is the store and the peers of a node that is first, second and third for shards 0 to 2. Shard 3 is in another
// node of its zone. Each payload has one byte.
type residentWorld struct {
	Store
	Copies
	limit                           int64
	firstIsAway, inStorm, hasLoaded bool
	kept                            []bool
}

func (w *residentWorld) UsualRank(shard uint32) int { return []int{0, 1, 2, -1}[shard] }
func (w *residentWorld) IsBlender(shard uint32) bool {
	return shard == 0 || shard == 1 && w.firstIsAway
}
func (w *residentWorld) Owner(uint32) *ledger.Member          { return nil }
func (w *residentWorld) MeanBytes() int64                     { return 1 }
func (w *residentWorld) ResidentLimit() int64                 { return w.limit }
func (w *residentWorld) KeepResident(_ []uint32, kept []bool) { w.kept = kept }
func (w *residentWorld) IsInStorm() bool                      { return w.inStorm }
func (w *residentWorld) IsResident(wire.Digest) bool          { return w.hasLoaded }

func (w *residentWorld) coldPath() *Path {
	p := &Path{store: w, copies: w, cache: newCaches(followedBytes)}
	p.cold.review(true)
	return p
}

func TestANodeKeepsItsOwnShardsResidentAndThoseThatItMayTakeOverIfTheyFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := new(residentWorld)
		p := w.coldPath()
		expect := func(when string, second bool) {
			t.Helper()
			p.chooseResidents(longLists{divided: []uint32{0}, mostDividedShards: 4, dividedPayloads: 200})
			if want := []bool{true, second, false, false}; !slices.Equal(w.kept, want) {
				t.Errorf("%s, it keeps %v", when, w.kept)
			}
		}
		blendSecond := func() {
			p.cache.store(p.cache.find(shardKey{0, 1}.forGivenLists()), new(sharedVersion).withChecksums(), nil)
		}
		for _, step := range []struct {
			limit  int64
			second bool
		}{{105, false}, {115, true}, {105, true}, {95, false}} {
			w.limit = step.limit
			blendSecond()
			expect("as its limit changes", step.second)
		}
		w.firstIsAway = true
		expect("while it stands in", true)
		w.firstIsAway = false
		for range 3 {
			time.Sleep(standInLasts - time.Second)
			blendSecond()
			expect("while the node that has returned declines", true)
		}
		time.Sleep(standInLasts)
		expect("once nobody asks", false)
	})
}

func TestANodeThatReturnsInAStormLeavesItsShardsToItsStandInUntilItHasReadThem(t *testing.T) {
	for _, c := range []struct {
		shard                        uint32
		inStorm, hasLoaded, declines bool
	}{{0, true, false, true}, {0, true, true, false}, {0, false, false, false}, {1, true, false, false}} {
		w := &residentWorld{inStorm: c.inStorm, hasLoaded: c.hasLoaded}
		job := &job{Shard: c.shard, Uploads: make([]blend.Upload, fewestLong)}
		if w.coldPath().declines(task{job, true}) != c.declines {
			t.Errorf("%+v is not so", c)
		}
	}
}
