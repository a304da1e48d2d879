package readpath

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestASweepTakesOnlyWhatTheProcessAndTheMappingsLeave(t *testing.T) {
	const GiB = 1 << 30
	for _, c := range []struct{ total, process, mappings, want int64 }{
		{8 * GiB, 1 * GiB, 2 * GiB, 16 * GiB / 5},
		{8 * GiB, 2 * GiB, 2 * GiB, 3 * GiB},
		{8 * GiB, 4 * GiB, 2 * GiB, GiB},
		{8 * GiB, 6 * GiB, 2 * GiB, 0},
		{64 * GiB, 5 * GiB, 4 * GiB, 8 * GiB},
		{0, GiB, 0, 0},
	} {
		if got := coldSumsBytes(c.total, c.process, c.mappings); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestAWaitingBlendHoldsNoMoreThanItIsChargedFor(t *testing.T) {
	held := func() int64 {
		runtime.GC()
		runtime.GC() // which empties the pools
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		const garbagePerGoroutine = 64 << 10
		return int64(m.HeapInuse+m.StackInuse) + garbagePerGoroutine*int64(runtime.NumGoroutine())
	}
	for _, c := range []struct{ classes, items, hospitals, clinics, pools int }{
		{14, 500, 14, 620, 12}, {14, 500, 14, 50, 12}, {14, 500, 0, 64, 2}, {1, 500, 0, 64, 1},
		{1, 8000, 2, 62, 2}, {2, 20000, 0, 100, 1}, {5, 64, 2, 62, 4}, {14, 64, 14, 20000, 12}, {64, 16, 14, 2000, 12},
	} {
		var config exchange.Config
		halfLife := uint32(4)
		config.Classes, config.ItemsPerShard, config.HalfLife = make([]string, c.classes), uint32(c.items), &halfLife
		content := wire.NewContent(1, bytes.Repeat([]byte{4}, c.classes), make([]byte, c.classes*c.items))
		var blends []*waitingBlend
		before, charged := held(), int64(0)
		for charged < 48<<20 {
			var r reading
			v, sites := &r.version, c.hospitals+c.clinics
			v.Classes = c.classes
			v.Rule, v.List, v.Sites = wire.RuleAudited, make([]wire.Listed, sites), make([]uint32, sites)
			v.Digests, v.Calibrations = make([]wire.Digest, sites), make([]*wire.Calibration, sites)
			for site := range sites {
				l := &v.List[site]
				v.Sites[site], l.Version, l.Generation = uint32(site), uint64(site+1), 1
				l.Positives, l.Quality = bytes.Repeat([]byte{4}, c.classes), bytes.Repeat([]byte{32}, c.classes)
				if site >= c.hospitals {
					l.Pool = uint8(1 + site%c.pools)
				}
			}
			b := beginBlend(r.jobOf(&config, v))
			if wanted := len(b.work.Wanted()); wanted != sites {
				t.Fatalf("it wants %d payloads of %d", wanted, sites)
			}
			blends, charged = append(blends, b), charged+b.bytes()
			for i := range sites {
				b.work.Use([]int{i}, []wire.Content{content})
			}
		}
		share := float64(held()-before) / float64(charged)
		if t.Logf("%+v: each is charged %d kB, and holds %.2f of that", c, charged/int64(len(blends))/1000, share); share > 1 {
			t.Fail()
		}
		runtime.KeepAlive(blends)
	}
}

func TestAStoreIsColdOnlyIfManyOfItsReadsAreSlow(t *testing.T) {
	const batch = 74
	for slowOneIn, want := range map[int]bool{2: true, 10: false} {
		var c coldness
		for i := range 10_000 {
			if i%slowOneIn == 0 {
				c.noteReads(batch, batch)
			} else {
				c.noteReads(batch, 0)
			}
		}
		if c.review(false); c.on.Load() != want {
			t.Errorf("with one slow batch in %d, the store is cold: %v", slowOneIn, !want)
		}
	}
}
