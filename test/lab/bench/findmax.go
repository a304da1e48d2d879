package bench

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/lanternway/logitx/test/lab/workload"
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

// longestProbe is not less, since a disk that is fast for half a minute may be slow from then on.
const longestProbe = time.Minute

// FindMax searches, from o.Scale, for the largest scale at which the workload is Sustained, and returns
// a full-length run at that scale. A run with a violation ends the search, and is the result.
func FindMax(ctx context.Context, w *workload.Workload, o Options) (*Result, error) {
	if !slices.ContainsFunc(w.Sites, func(g workload.Sites) bool { return g.Count > 0 && g.Rate > 0 && !math.IsInf(g.Rate, 1) }) {
		slog.Warn("no site has a rate that a scale would change, so there is nothing to search for")
		return Run(ctx, w, o)
	}
	short := *w
	if len(w.Events) == 0 {
		short.Duration = min(w.Duration, longestProbe)
	}
	var probes []Probe
	var best *Result
	err := searchScale(cmp.Or(o.Scale, 1), short.Duration < w.Duration, func(scale float64, kind trial) (bool, error) {
		run := w
		if kind == shortTrial {
			run = &short
		}
		o.Scale, o.giveUp = scale, kind != lastTrial
		p := Probe{Scale: scale, DurationS: seconds(run.Duration), CountedPerS: unmeasured, P99Ms: unmeasured}
		result, err := Run(ctx, run, o)
		if err == nil {
			p.Sustained, p.CountedPerS, p.P99Ms = result.Sustained, result.CountedPerS, result.P99Ms
		} else if !errors.Is(err, errHopeless) {
			return false, err
		}
		slog.Info("probed", "scale", scale, "sustained", p.Sustained, "counted_per_s", math.Round(float64(p.CountedPerS)), "p99_ms", math.Round(float64(p.P99Ms)))
		probes = append(probes, p)
		if err == nil && len(result.Violations) > 0 {
			best = result
			return false, errViolation
		} else if kind == lastTrial || kind == fullTrial && p.Sustained {
			best = result
		}
		return p.Sustained, nil
	})
	if err != nil && !errors.Is(err, errViolation) {
		return nil, err
	}
	best.Probes = probes
	return best, nil
}

var errViolation = errors.New("a promise was broken")

type trial int

const (
	shortTrial trial = iota
	fullTrial
	lastTrial // full length, and reported whatever it shows
)

// searchScale narrows the limit down to 5% in full-length trials, from where short ones put it if there are to be any.
// The trial to report is the last full one that held, or else the last.
func searchScale(from float64, shortFirst bool, holds func(scale float64, kind trial) (bool, error)) (err error) {
	floor, ceiling := from/64, from*(1<<20)
	// narrow takes growing steps until it has a scale on each side of the limit, and then halves the distance.
	narrow := func(scale, step float64, kind trial) (good float64, _ error) {
		for bad := math.Inf(1); bad > good*1.05 && floor <= scale && scale <= ceiling; step = min(step*step, 2) {
			if ok, err := holds(scale, kind); err != nil {
				return 0, err
			} else if ok {
				good = scale
			} else {
				bad = scale
			}
			switch {
			case good == 0:
				scale = rounded(scale / step)
			case math.IsInf(bad, 1):
				scale = rounded(scale * step)
			default:
				scale = rounded(math.Sqrt(good * bad))
			}
		}
		return good, nil
	}
	step := math.Sqrt2
	if shortFirst {
		if from, err = narrow(from, 2, shortTrial); err != nil {
			return err
		}
		step = 1.04
	}
	if good, err := narrow(from, step, fullTrial); good > 0 || err != nil {
		return err
	}
	_, err = holds(floor, lastTrial)
	return err
}

// rounded keeps three digits, so that a scale can be typed in again.
func rounded(x float64) float64 {
	unit := math.Pow(10, 2-math.Floor(math.Log10(x)))
	return math.Round(x*unit) / unit
}
