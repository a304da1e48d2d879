package exchange

import (
	"maps"
	"slices"
	"time"
)

const (
	// silentPeriods lets a few generations pass, since sites that have sent all their shards wait for the next.
	silentPeriods = 4
	// leastSilence keeps an election from passing for silence where generations are very short.
	leastSilence = 10 * time.Second
)

// Silence says who has stopped uploading. It goes by the ledger's clock, so an outage of the cluster is not the sites' silence.
// It leaves out the sites of which nothing is expected: those that are revoked or withdrawn, or have never uploaded.
type Silence struct {
	// Idle is the time since the last receipt, or 0 if no site is expected to upload.
	Idle time.Duration
	// Whole is true if that has been too long.
	Whole bool
	// Regions have had no receipt for RegionLimit, by when their uploads begin to expire. It is empty if Whole is true.
	Regions     []string
	RegionLimit time.Duration
}

// Silence says that of the sites in the totals.
func (e *Exchange) Silence(t *Totals) Silence {
	e.testSettings()
	if len(t.lastOfRegionS) == 0 {
		return Silence{Whole: e.Awaited != nil} // a restore has undone the receipts, and they cannot return yet
	}
	since := func(atS uint32) time.Duration { return time.Duration(e.state.secondsSince(atS)) * time.Second }
	periods := func(n uint32) time.Duration {
		const century = 100 * 365 * 24 * time.Hour // the product of two settings may not fit a Duration
		return max(time.Duration(min(float64(max(n, silentPeriods))*float64(e.GenerationPeriod), float64(century))), leastSilence)
	}
	s := Silence{Idle: since(slices.Max(slices.Collect(maps.Values(t.lastOfRegionS)))), RegionLimit: periods(*e.StalenessBound)}
	s.Whole = s.Idle > periods(silentPeriods)
	for region, atS := range t.lastOfRegionS {
		if !s.Whole && region != "" && since(atS) > s.RegionLimit {
			s.Regions = append(s.Regions, region)
		}
	}
	slices.Sort(s.Regions)
	return s
}
