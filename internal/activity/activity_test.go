package activity

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/wire"
)

func TestNodesAddUpAndOldStepsFallOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := NewLog(), NewLog()
		merged := func() wire.Activity { return Merge(0, []Report{a.Report(0, "x"), b.Report(0, "x")}) }
		for range 49 {
			a.Upload("other", "bob", time.Now().Add(-4*time.Millisecond), nil)
		}
		b.Upload("other", "bob", time.Now().Add(-256*time.Millisecond), nil)
		a.Contact("x", "ann", wire.Refuse(wire.Stale, ""))
		a.Contact("other", "bob", nil)
		b.Read()
		time.Sleep(time.Second)
		b.Contact("x", "ann", wire.Refuse(wire.Stale, ""))

		got := merged()
		if diff := cmp.Diff(wire.Point{ReceiptsPerS: 50, RefusalsPerS: 1, ReadsPerS: 1, P50Ms: 4, P99Ms: 256}, got.Points[Points-1]); diff != "" {
			t.Error(diff)
		}
		if diff := cmp.Diff(map[string]wire.Contact{"ann": {Refusals: map[wire.Reason]uint64{wire.Stale: 2}}}, got.Sites); diff != "" {
			t.Error(diff)
		}
		time.Sleep(1000 * time.Second)
		if diff := cmp.Diff(make([]wire.Point, Points), merged().Points); diff != "" {
			t.Error(diff)
		}
	})
}
