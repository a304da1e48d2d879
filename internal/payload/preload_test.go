package payload

import (
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestUploadsGiveWayToPreloadsButAreNotStopped(t *testing.T) {
	const payloadBytes, seeksPerS = 5000, 3000
	for name, c := range map[string]struct {
		waiting     int64
		wasForDisk  bool
		least, most int
	}{
		"no reader":                 {0, true, 100_000, 100_000},
		"readers that need no disk": {3000, false, 100_000, 100_000},
		"a tenth of a second":       {seeksPerS / 10, true, seeksPerS * 9 / 10, seeksPerS * 11 / 10},
		"a flood of readers":        {1_000_000, true, seeksPerS / mostYielded * 9 / 10, seeksPerS / mostYielded * 11 / 10},
	} {
		synctest.Test(t, func(t *testing.T) {
			q := newPreloadQueue()
			pace := func(uploadBytes int64) time.Duration {
				q.book(uploadBytes)
				return q.owed()
			}
			for range 100 {
				leave := q.join(payloadBytes)
				time.Sleep(time.Second / seeksPerS)
				leave(c.wasForDisk)
			}
			q.join(c.waiting * payloadBytes)
			if delay := pace(1000 * payloadBytes); delay != 0 {
				t.Errorf("%s: a lone preload delays uploads by %v", name, delay)
			}
			q.join(0)
			if delay := pace(payloadBytes); delay > time.Millisecond {
				t.Errorf("%s: a lone upload is delayed by %v", name, delay)
			}
			uploads := 0
			for began := time.Now(); time.Since(began) < time.Second && uploads < 100_000; uploads += 50 {
				time.Sleep(pace(50 * payloadBytes))
			}
			if uploads < c.least || uploads > c.most {
				t.Errorf("%s: %d uploads in a second, want %d to %d", name, uploads, c.least, c.most)
			}
		})
	}
}

func TestAPreloadLeavesADamagedPayloadToTheBatch(t *testing.T) {
	s, digests, contents := openMapped(t)
	for _, g := range s.segments.all() {
		defer g.barMapping()()
		g.coldness.Store(quickReadsToWarm)
	}
	const damaged = 5
	e := s.table.get(&digests[damaged])
	file, err := os.OpenFile(s.path(s.segments.get(e.segment).mark, segmentKind), os.O_WRONLY, 0)
	must(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("damaged!"), int64(e.offset)+e.bytes()/2)
	must(t, err)

	var preloaded Preloaded
	for try := 0; try < 100 && len(preloaded.records) < len(digests)-1; try++ { // it gives up on a machine that stalls
		preloaded = s.Preload(t.Context(), digests, func() {})
	}
	b, lacking := s.ReadBatch(digests, preloaded)
	defer b.Release()
	if len(preloaded.records) != len(digests)-1 || len(lacking) != 1 || lacking[0] != damaged || s.Counters.Damaged.Load() != 1 {
		t.Fatalf("%d were preloaded, %v are lacking, and %d count as damaged", len(preloaded.records), lacking, s.Counters.Damaged.Load())
	}
	b.Set(damaged, contents[damaged])
	requireBatch(t, b, contents)
}

func TestUploadsPayOnlyForTheShareOfTheirBlendsThatNeedsTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owedWith := func(readOf100 int) time.Duration {
			q := newPreloadQueue()
			for range 1000 {
				q.noteShare(100, []stretch{make(stretch, readOf100)})
			}
			q.nsPerByte = 100
			q.join(1 << 20)
			q.join(0)
			q.book(1 << 20)
			return q.owed()
		}
		if all, few := owedWith(100), owedWith(1); all < 100*time.Millisecond || few > all/40 {
			t.Errorf("uploads owe %v if all payloads are read, and %v if one in a hundred is", all, few)
		}
	})
}
