// Package activity remembers, in memory, what the nodes have lately done for their clients. It is for people to look
// at, and nothing depends on it.
//
// A [Log] counts the work of one run: the life of one node's process. It also keeps copies of the other runs that it has
// heard of, whether they go on or have ended. The nodes pass these to each other ([Log.Ask], [Log.Answer], [Log.Learn]),
// so the past stays whole when a node dies, and a node that restarts gets it back. It is lost only if all stop together.
package activity

import (
	"crypto/rand"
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

	// silentAfter is how long a node must go unheard, or without a Tick, to be marked as silent.
	silentAfter = 3 * time.Second
	// maxEvents bounds the events of one run, such as one whose link comes and goes all day.
	maxEvents = 64
)

// Steps are the resolutions kept: three minutes, an hour and a day.
var Steps = [...]time.Duration{time.Second, 20 * time.Second, 8 * time.Minute}

// A moment is a time on one run's clock, counted from 1970. That clock is set from the wall clock when the run begins and
// is monotonic from then on. Steps are numbered from 1970 too, so nodes whose clocks agree cut time at the same places.
type moment = time.Duration

// Tally is what happened in one step.
type Tally struct {
	Receipts, Refusals, Reads uint64
	Waits                     [buckets]uint64
}

func (t *Tally) add(o *Tally) {
	t.Receipts += o.Receipts
	t.Refusals += o.Refusals
	t.Reads += o.Reads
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

// series is a ring of the whole steps that are shown, and the one that is being filled.
type series struct {
	newest  int64 // the number of the step that is being filled
	tallies [Points + 1]Tally
}

// at gives the tally of a step, which must not be before the newest.
func (s *series) at(step int64) *Tally {
	for s.newest = max(s.newest, step-Points-1); s.newest < step; s.newest++ {
		s.tallies[(s.newest+1)%(Points+1)] = Tally{}
	}
	return &s.tallies[step%(Points+1)]
}

type siteKey struct{ Exchange, Name string }

// contact is what one run knows of one site.
type contact struct {
	Site      siteKey
	HeardAt   moment
	Told      uint32                 `json:",omitempty"` // a checksum of the addresses that it was last given
	ToldAt    moment                 `json:",omitempty"`
	Refusals  map[wire.Reason]uint64 `json:",omitempty"`
	Refusal   wire.Reason            `json:",omitempty"` // the latest
	RefusedAt moment                 `json:",omitempty"`
	ReceiptAt moment                 `json:",omitempty"`
	// These are when it last called with a program of release 0.1 or 0.2, and with any other. They are noted only below level 3.
	OutdatedAt, UpToDateAt moment      `json:",omitempty"`
	Report                 wire.Report `json:",omitzero"`
	ReportedAt             moment      `json:",omitempty"`
}

type event struct {
	At   moment
	Kind wire.EventKind
}

// Log is one node's recent activity, and its copies of the other nodes'.
type Log struct {
	node  string
	id    runID
	began time.Time

	// mu guards this run's own counts. Every upload takes it, so the copies have a lock of their own.
	mu       sync.Mutex
	series   [len(Steps)]series
	sites    map[siteKey]*contact
	events   []event
	serving  bool
	tickedAt moment

	copiesMu sync.Mutex
	copies   map[runID]*runCopy
}

// NewLog starts the log of a new run of a node.
func NewLog(node string) *Log {
	l := &Log{node: node, id: runID(rand.Text()), began: time.Now(), sites: map[siteKey]*contact{}, copies: map[runID]*runCopy{}}
	l.tickedAt = l.now()
	return l
}

func (l *Log) now() moment { return moment(l.began.UnixNano()) + time.Since(l.began) }

// each visits the tallies that count what happens now. The caller must have read the time while holding mu,
// so that nothing is counted at a moment before one that another node has already been told of.
func (l *Log) each(now moment, f func(*Tally)) {
	for i, step := range Steps {
		f(l.series[i].at(int64(now / step)))
	}
}

// Upload notes the answer to an upload.
func (l *Log) Upload(exchange, name string, arrived time.Time, refusal *wire.Refusal) {
	bucket := min(int(math.Ceil(bucketsPerDoubling*math.Log2(max(time.Since(arrived).Seconds()*1000, 1)))), buckets-1)
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.now()
	c := l.contact(now, siteKey{exchange, name}, refusal)
	if refusal == nil {
		c.ReceiptAt = now
		l.each(now, func(t *Tally) {
			t.Receipts++
			t.Waits[bucket]++
		})
	}
}

// Repeat notes that an upload got its earlier receipt again, which is no new one.
func (l *Log) Repeat(exchange, name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.now()
	l.contact(now, siteKey{exchange, name}, nil).ReceiptAt = now
}

// Read notes the read of a version.
func (l *Log) Read() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.each(l.now(), func(t *Tally) { t.Reads++ })
}

// Contact notes that a site was heard from, and why it was refused, if it was.
func (l *Log) Contact(exchange, name string, refusal *wire.Refusal) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.contact(l.now(), siteKey{exchange, name}, refusal)
}

func (l *Log) contact(now moment, key siteKey, refusal *wire.Refusal) *contact {
	c := l.sites[key]
	if c == nil {
		c = &contact{Site: key, Refusals: map[wire.Reason]uint64{}}
		l.sites[key] = c
	}
	c.HeardAt = now
	if refusal != nil {
		c.Refusals[refusal.Reason]++
		c.Refusal = refusal.Reason
		c.RefusedAt = now
		l.each(now, func(t *Tally) { t.Refusals++ })
	}
	return c
}

// Tick notes whether the node is serving. It must be called about once a second: a longer gap is taken to mean
// that the process was paused, which the other nodes will have seen as silence.
func (l *Log) Tick(serving bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.now()
	if now-l.tickedAt > silentAfter {
		l.events = append(l.events, event{l.tickedAt, wire.EventSilent})
		l.serving = false
	}
	switch {
	case serving && !l.serving:
		l.events = append(l.events, event{now, wire.EventServing})
	case !serving && l.serving:
		l.events = append(l.events, event{now, wire.EventNotServing})
	}
	l.events = l.events[max(0, len(l.events)-maxEvents):]
	l.serving = serving
	l.tickedAt = now
}
