package bench

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/lab/workload"
)

// Probe is one run of a search.
type Probe struct {
	Scale     float64 `json:"scale"`
	DurationS Figure  `json:"duration_s"`
	Sustained bool    `json:"sustained"`
	// CountedPerS and P99Ms are not measured in a probe that was given up.
	CountedPerS Figure `json:"counted_per_s"`
	P99Ms       Figure `json:"p99_ms"`
}

// FindMax searches, from o.Scale, for the largest scale at which the workload is Sustained, and returns
// a full-length run at that scale. A run with a violation ends the search, and is the result.
func FindMax(ctx context.Context, w *workload.Workload, o Options) (*Result, error) {
	if !slices.ContainsFunc(w.Sites, func(g workload.Sites) bool { return g.Count > 0 && g.Rate > 0 && !math.IsInf(g.Rate, 1) }) {
		slog.Warn("no site has a rate that a scale would change, so there is nothing to search for")
		return Run(ctx, w, o)
	}
	short := *w
	if len(w.Events) == 0 {
		// Long enough, if it can be, for uploads to have begun to expire.
		steady := w.Exchange.Generation * time.Duration(w.Exchange.StalenessBound+2)
		short.Duration = min(w.Duration, max(15*time.Second, min(steady, w.Duration/2)))
	}
	var probes []Probe
	var result *Result
	err := searchScale(cmp.Or(o.Scale, 1), func(scale float64, kind trial) (bool, error) {
		run := w
		if kind == shortTrial {
			run = &short
		}
		o.Scale, o.giveUp, result = scale, kind != lastTrial, nil // the last record may be large
		p := Probe{Scale: scale, DurationS: seconds(run.Duration), CountedPerS: unmeasured, P99Ms: unmeasured}
		var err error
		if result, err = Run(ctx, run, o); err == nil {
			p.Sustained, p.CountedPerS, p.P99Ms = result.Sustained, result.CountedPerS, result.P99Ms
			if result.Probes = probes; len(result.Violations) > 0 {
				return false, errViolation
			}
		} else if !errors.Is(err, errHopeless) {
			return false, err
		}
		slog.Info("probed", "scale", scale, "sustained", p.Sustained, "counted_per_s", math.Round(float64(p.CountedPerS)), "p99_ms", math.Round(float64(p.P99Ms)))
		probes = append(probes, p)
		return p.Sustained, nil
	})
	if err != nil && !errors.Is(err, errViolation) {
		return nil, err
	}
	return result, nil
}

var errViolation = errors.New("a promise was broken")

type trial int

const (
	shortTrial trial = iota
	fullTrial
	lastTrial // full length, and reported whatever it shows
)

// searchScale brackets the limit by doubling, narrows it to 5%, and then steps down until a full-length trial holds.
// Its last call of holds is the one to report.
func searchScale(from float64, holds func(scale float64, kind trial) (bool, error)) error {
	floor, ceiling := from/64, from*(1<<20)
	good, bad := 0.0, math.Inf(1)
	for scale := from; bad > good*1.05 && floor <= scale && scale <= ceiling; {
		ok, err := holds(scale, shortTrial)
		if err != nil {
			return err
		}
		if ok {
			good = scale
		} else {
			bad = scale
		}
		switch {
		case good == 0:
			scale /= 2
		case math.IsInf(bad, 1):
			scale *= 2
		default:
			scale = rounded(math.Sqrt(good * bad))
		}
	}
	// The steps grow, so that a cluster that is much slower in the long run is still found out soon.
	for scale, step := good, 0.95; scale >= floor; scale, step = rounded(scale*step), step*0.95 {
		if ok, err := holds(scale, fullTrial); ok || err != nil {
			return err
		}
	}
	_, err := holds(floor, lastTrial)
	return err
}

// rounded keeps three digits, so that a scale can be typed in again.
func rounded(x float64) float64 {
	unit := math.Pow(10, 2-math.Floor(math.Log10(x)))
	return math.Round(x*unit) / unit
}
