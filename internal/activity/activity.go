// Package activity remembers, in memory, what one node has lately done for its clients. It is for
// people to look at: a restart loses it, and nothing depends on it.
package activity

import (
	"maps"
	"math"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	// Points is the length of every series.
	Points = 180
	// Waits are counted in buckets a quarter of a doubling wide, from 1 ms to 16 s.
	buckets, bucketsPerDoubling = 57, 4
)

// Steps are the resolutions kept: three minutes, an hour and a day.
var Steps = [...]time.Duration{time.Second, 20 * time.Second, 8 * time.Minute}

// Tally is what happened in one step.
type Tally struct {
	Receipts, Refusals, Reads uint64
	Waits                     [buckets]uint64
}

func (t *Tally) add(o *Tally) {
	t.Receipts, t.Refusals, t.Reads = t.Receipts+o.Receipts, t.Refusals+o.Refusals, t.Reads+o.Reads
	for i, n := range o.Waits {
		t.Waits[i] += n
	}
}

// waitMs is the upper edge of the bucket that holds the quantile.
func (t *Tally) waitMs(quantile float64) float64 {
	left := uint64(math.Ceil(quantile * float64(t.Receipts)))
	for i, n := range t.Waits {
		if left <= n {
			return math.Round(10*math.Exp2(float64(i)/bucketsPerDoubling)) / 10
		}
		left -= n
	}
	return 0
}

type series struct {
	newest  int64 // the number of the step that is being filled
	tallies [Points + 1]Tally
}

func (s *series) at(step int64) *Tally {
	for s.newest = max(s.newest, step-Points-1); s.newest < step; s.newest++ {
		s.tallies[(s.newest+1)%(Points+1)] = Tally{}
	}
	return &s.tallies[step%(Points+1)]
}

type siteKey struct{ exchange, name string }

type site struct {
	contact  time.Time
	refusals map[wire.Reason]uint64
}

// Log is one node's recent activity.
type Log struct {
	began time.Time

	mu     sync.Mutex
	series [len(Steps)]series
	sites  map[siteKey]*site
}

// NewLog starts a log.
func NewLog() *Log { return &Log{began: time.Now(), sites: map[siteKey]*site{}} }

func (l *Log) each(now time.Time, f func(*Tally)) {
	for i, step := range Steps {
		f(l.series[i].at(max(int64(now.Sub(l.began)/step), l.series[i].newest)))
	}
}

// Upload notes the answer to an upload.
func (l *Log) Upload(exchange, name string, arrived time.Time, refusal *wire.Refusal) {
	now := time.Now()
	bucket := min(int(math.Ceil(bucketsPerDoubling*math.Log2(max(now.Sub(arrived).Seconds()*1000, 1)))), buckets-1)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.contact(now, siteKey{exchange, name}, refusal); refusal == nil {
		l.each(now, func(t *Tally) { t.Receipts++; t.Waits[bucket]++ })
	}
}

// Read notes the read of a version.
func (l *Log) Read() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.each(time.Now(), func(t *Tally) { t.Reads++ })
}

// Contact notes that a site was heard from, and why it was refused, if it was.
func (l *Log) Contact(exchange, name string, refusal *wire.Refusal) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.contact(time.Now(), siteKey{exchange, name}, refusal)
}

func (l *Log) contact(now time.Time, key siteKey, refusal *wire.Refusal) {
	s := l.sites[key]
	if s == nil {
		s = &site{refusals: map[wire.Reason]uint64{}}
		l.sites[key] = s
	}
	if s.contact = now; refusal != nil {
		s.refusals[refusal.Reason]++
		l.each(now, func(t *Tally) { t.Refusals++ })
	}
}

// Report is a log as another node receives it. Times are ages, so clocks need not agree.
type Report struct {
	// Tallies are whole steps, the oldest first.
	Tallies []Tally
	Sites   map[string]wire.Contact
}

// Report gives the series of Steps[resolution], and the sites of one exchange.
func (l *Log) Report(resolution int, exchange string) Report {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.each(time.Now(), func(*Tally) {})
	s := &l.series[resolution]
	r := Report{Tallies: make([]Tally, Points), Sites: map[string]wire.Contact{}}
	for i := range r.Tallies {
		r.Tallies[i] = s.tallies[(s.newest+1+int64(i))%(Points+1)]
	}
	for key, site := range l.sites {
		if key.exchange == exchange {
			r.Sites[key.name] = wire.Contact{AgoS: math.Round(time.Since(site.contact).Seconds()), Refusals: maps.Clone(site.refusals)}
		}
	}
	return r
}

// Merge adds up the reports of several nodes.
func Merge(resolution int, reports []Report) wire.Activity {
	stepS := Steps[resolution].Seconds()
	a := wire.Activity{StepS: stepS, Points: make([]wire.Point, Points), Sites: map[string]wire.Contact{}}
	sums := make([]Tally, Points)
	for _, r := range reports {
		for i := range min(len(r.Tallies), Points) {
			sums[i].add(&r.Tallies[i])
		}
		for name, c := range r.Sites {
			sum, seen := a.Sites[name]
			if !seen {
				sum = wire.Contact{AgoS: c.AgoS, Refusals: map[wire.Reason]uint64{}}
			}
			sum.AgoS = min(sum.AgoS, c.AgoS)
			for reason, n := range c.Refusals {
				sum.Refusals[reason] += n
			}
			a.Sites[name] = sum
		}
	}
	for i := range sums {
		t := &sums[i]
		a.Points[i] = wire.Point{ReceiptsPerS: float64(t.Receipts) / stepS, RefusalsPerS: float64(t.Refusals) / stepS, ReadsPerS: float64(t.Reads) / stepS}
		if t.Receipts > 0 {
			a.Points[i].P50Ms, a.Points[i].P99Ms = t.waitMs(0.5), t.waitMs(0.99)
		}
	}
	return a
}
