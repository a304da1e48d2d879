package exchange

import (
	"math"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// pass lets seconds go by on both clocks, after the wall clock alone has gone on for lostS.
func (r *rollOut) pass(unixS *int64, lostS, seconds int64) {
	*unixS += lostS
	for range seconds {
		*unixS++
		step := Tick{FromMs: r.clockMs, StepMs: 1000}
		if r.NeedsClockMark(step, *unixS) {
			step.UnixS = *unixS
		}
		r.Apply(Command{Tick: &step})
		r.clockMs += 1000
	}
}

func TestTheTimeSinceAReceiptIncludesOutages(t *testing.T) {
	r, now := newRollOut(t, wire.Level3), int64(1_800_000_000)
	want := func(site uint32, seconds, slack float64) {
		t.Helper()
		if got := *r.x().DescribeSite(site).IdleS; math.Abs(got-seconds) > slack {
			t.Errorf("site %d has been idle for %v s, want %v", site, got, seconds)
		}
	}
	r.pass(&now, 0, 5)
	r.upload(0, 0, 1, r.x().Generation)
	r.pass(&now, 180, 2)
	r.upload(1, 1, 1, r.x().Generation)
	r.pass(&now, 3600, 2)
	r.upload(2, 2, 1, r.x().Generation)
	r.pass(&now, 0, 1)
	want(0, 3785, 0)
	want(1, 3603, 0)
	want(2, 1, 0)

	for range 200 {
		r.pass(&now, 3, 10)
	}
	want(0, 3785+2600, 0)
	want(2, 1+2600, 0)
	r.upload(3, 3, 1, r.x().Generation)
	for range 20 {
		r.pass(&now, 3, 10)
	}
	want(3, 260, 26)
	if len(r.ClockMarks) > mostClockMarks {
		t.Errorf("there are %d marks", len(r.ClockMarks))
	}
	r.pass(&now, -86400, 1)
	want(3, 201, 0)
}

func TestLevel2HasNoClockMarks(t *testing.T) {
	r := newRollOut(t, wire.Level2)
	step := Tick{FromMs: r.clockMs, StepMs: 1000, UnixS: 1_800_000_000}
	if r.Apply(Command{Tick: &step}); r.NeedsClockMark(step, step.UnixS) || r.ClockMarks != nil {
		t.Errorf("the marks are %v", r.ClockMarks)
	}
}
