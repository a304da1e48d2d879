package readpath

import "testing"

func TestSumsTakeOnlyWhatTheProcessAndTheMappingsLeave(t *testing.T) {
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
