package activity

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// Sum adds up every run that this log knows of, at the resolution Steps[resolution], with the sites of one exchange.
// It is as of a moment ago, when the caller had every node asked: a step that ended since then may lack some nodes' share.
func (l *Log) Sum(resolution int, exchange string, ago time.Duration) wire.Activity {
	return l.sum(resolution, exchange, ago).result()
}

func (l *Log) sum(resolution int, exchange string, ago time.Duration) *sum {
	now := l.now()
	own := l.ownCopy()

	length := Steps[resolution]
	s := sum{now: now, since: now, asked: now - ago, length: length, first: int64((now-ago)/length) - Points, sites: map[string]*contact{}, events: []wire.Event{}}
	s.add(own, resolution, exchange)
	l.copiesMu.Lock()
	defer l.copiesMu.Unlock()
	for _, c := range l.copies {
		s.add(c, resolution, exchange)
	}
	return &s
}

// sum is an activity in the making. Its moments are on our clock.
type sum struct {
	now, asked moment
	since      moment // of the first thing that any run remembers
	length     time.Duration
	first      int64 // the step of tallies[0]
	tallies    [Points]Tally
	sites      map[string]*contact
	events     []wire.Event
}

func (s *sum) add(c *runCopy, resolution int, exchange string) {
	shift := int64(c.behind.Round(s.length) / s.length)
	for step, tally := range c.tallies[resolution] {
		s.since = min(s.since, moment(step+shift)*s.length)
		if i := step + shift - s.first; i >= 0 && i < Points {
			s.tallies[i].add(&tally)
		}
	}
	for key, contact := range c.contacts {
		if key.Exchange == exchange {
			s.addContact(contact, c.behind)
		}
	}
	for _, e := range c.events {
		s.since = min(s.since, e.At+c.behind)
		s.addEvent(c.node, e.Kind, e.At+c.behind)
	}
	// A run cannot record its own death.
	if s.asked-c.lastHeard() > silentAfter {
		s.addEvent(c.node, wire.EventSilent, c.lastHeard())
	}
}

func (s *sum) addContact(c contact, behind time.Duration) {
	total := s.sites[c.Site.Name]
	if total == nil {
		total = &contact{Refusals: map[wire.Reason]uint64{}}
		s.sites[c.Site.Name] = total
	}
	total.HeardAt = max(total.HeardAt, c.HeardAt+behind)
	for reason, n := range c.Refusals {
		total.Refusals[reason] += n
	}
	if c.Refusal != "" && c.RefusedAt+behind > total.RefusedAt {
		total.Refusal, total.RefusedAt = c.Refusal, c.RefusedAt+behind
	}
	if c.ToldAt != 0 && c.ToldAt+behind > total.ToldAt {
		total.Told, total.ToldAt = c.Told, c.ToldAt+behind
	}
	if c.ReportedAt != 0 && c.ReportedAt+behind > total.ReportedAt {
		total.Report, total.ReportedAt = c.Report, c.ReportedAt+behind
	}
	if c.ReceiptAt != 0 {
		total.ReceiptAt = max(total.ReceiptAt, c.ReceiptAt+behind)
	}
}

func (s *sum) contacts() map[string]wire.Contact {
	secondsSince := func(then moment) float64 { return math.Round(max(0, s.now-then).Seconds()) }
	contacts := make(map[string]wire.Contact, len(s.sites))
	for name, c := range s.sites {
		shown := wire.Contact{AgoS: secondsSince(c.HeardAt), Refusals: c.Refusals}
		if c.Refusal != "" {
			shown.LastRefusal = &wire.LastRefusal{Reason: c.Refusal, AgoS: secondsSince(c.RefusedAt)}
			if c.ReceiptAt != 0 {
				shown.LastRefusal.AfterLastReceipt = new(c.RefusedAt > c.ReceiptAt)
			}
		}
		contacts[name] = shown
	}
	return contacts
}

func (s *sum) addEvent(node string, kind wire.EventKind, at moment) {
	if at >= moment(s.first)*s.length {
		s.events = append(s.events, wire.Event{Time: timeOf(at), Node: node, Kind: kind})
	}
}

func timeOf(m moment) time.Time { return time.Unix(0, int64(m)).UTC().Truncate(time.Millisecond) }

func (s *sum) result() wire.Activity {
	slices.SortFunc(s.events, func(a, b wire.Event) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Node, b.Node)) })
	stepS := s.length.Seconds()
	a := wire.Activity{
		StepS:  stepS,
		End:    timeOf(moment(s.first+Points) * s.length),
		Points: make([]wire.Point, Points),
		Events: s.events,
		Sites:  s.contacts(),
	}
	a.UnknownPoints = int(min(max(int64(s.since/s.length)-s.first, 0), Points))
	for i := range s.tallies {
		t := &s.tallies[i]
		a.Points[i] = wire.Point{ReceiptsPerS: float64(t.Receipts) / stepS, RefusalsPerS: float64(t.Refusals) / stepS, ReadsPerS: float64(t.Reads) / stepS}
		if t.Receipts > 0 {
			a.Points[i].P50Ms = t.waitMs(0.5)
			a.Points[i].P99Ms = t.waitMs(0.99)
		}
	}
	return a
}
