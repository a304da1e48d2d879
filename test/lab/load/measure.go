package load

import (
	"math"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// Counts says what became of some sites' uploads.
type Counts struct {
	// Offered counts valid uploads, and Counted their first receipts: all, and those within the run's duration.
	Offered, Counted, CountedInTime int
	// Resent counts second sendings that were answered.
	Resent int
	// Refused counts last answers, to invalid uploads too, and Retried the sendings that had to be made again.
	Refused, Retried map[wire.Reason]int
}

// Measures is what a run's clients felt.
type Measures struct {
	Groups []GroupMeasures
	// Hot holds the waits from due to readable on the shard that was expected to be busiest.
	Hot      []Wait
	HotShard uint32
	// Reads holds the waits of the readers.
	Reads []Wait
	// ReadsInTime counts the fetches, by readers and sites, that were answered within the run's duration.
	ReadsInTime int
	// Silences holds the longer times in which an online site waited for a receipt.
	Silences []Silence
	// Lags holds how long work that was ready waited inside this process, from moment to moment.
	Lags []Wait
	// Elapsed is the time from the start of the clock to the end of the drain.
	Elapsed time.Duration
}

// GroupMeasures is what one group of sites felt.
type GroupMeasures struct {
	Counts
	Missed int
	// Readable holds the waits from due to readable: a weighted sample of the counted uploads, and every miss.
	// Receipted holds the same sample's waits for the receipt alone.
	Readable, Receipted []Wait
	Followed            int
	// Slowest is the longest wait for a receipt, sampled or not.
	Slowest time.Duration
	Reads   []Wait
	// Drain is how long the slowest site was online, in seconds, until all its backlog was answered; +Inf if it never was.
	Drain float64
	// Sites is how many of the group's sites this machine played.
	Sites     int
	SentBytes int64
}

// Measure sums up a finished run. Unjustified holds uploads whose refusal the checker does not accept; they are misses.
func (l *Load) Measure(unjustified []history.Upload) Measures {
	m := Measures{HotShard: l.hot, Elapsed: l.ended, Lags: l.lag.samples}
	wronged := map[history.Upload]bool{}
	for _, u := range unjustified {
		wronged[u] = true
	}
	for _, r := range l.readers {
		m.Reads, m.ReadsInTime = append(m.Reads, r.waits...), m.ReadsInTime+r.inTime
	}
	for _, g := range l.groups {
		gm := GroupMeasures{Sites: len(g.sites), Counts: Counts{Refused: map[wire.Reason]int{}, Retried: map[wire.Reason]int{}}}
		for _, s := range g.sites {
			s.measure(&m, &gm, wronged)
		}
		for _, s := range l.auditor.samples {
			if s.site.group != g {
				continue
			}
			w := waited(s.due, s.readable, s.weight)
			gm.Readable, gm.Receipted = append(gm.Readable, w), append(gm.Receipted, waited(s.due, s.receipted, s.weight))
			if gm.Followed++; s.Shard == l.hot {
				m.Hot = append(m.Hot, w)
			}
		}
		if gm.Missed > 0 {
			gm.Readable = append(gm.Readable, Wait{math.Inf(1), gm.Missed})
		}
		m.Groups = append(m.Groups, gm)
	}
	return m
}

func (s *site) measure(m *Measures, gm *GroupMeasures, wronged map[history.Upload]bool) {
	t := &s.tally
	gm.Offered += t.Offered
	gm.Counted += t.Counted
	gm.CountedInTime += t.CountedInTime
	gm.Resent += t.Resent
	for reason, n := range t.Refused {
		add(&gm.Refused, reason, n)
	}
	for reason, n := range t.Retried {
		add(&gm.Retried, reason, n)
	}
	sent, _ := s.link.Bytes()
	gm.SentBytes, gm.Slowest = gm.SentBytes+sent, max(gm.Slowest, t.slowest)
	if s.reader != nil {
		gm.Reads, m.ReadsInTime = append(gm.Reads, s.reader.waits...), m.ReadsInTime+s.reader.inTime
	}

	missed, missedHot := t.open, t.openHot
	for _, u := range t.refusedValid {
		if wronged[u] {
			if missed++; u.Shard == s.l.hot {
				missedHot++
			}
		}
	}
	if gm.Missed += missed; missedHot > 0 {
		m.Hot = append(m.Hot, Wait{math.Inf(1), missedHot})
	}

	drain := 0.0
	for _, piece := range (Span{0, t.backlogDone}).Without(s.absences) {
		drain += piece.Length().Seconds()
	}
	if t.openBacklog > 0 {
		drain = math.Inf(1)
	}
	gm.Drain = max(gm.Drain, drain)

	waits := append([]Silence{t.longestShort}, t.waits...)
	if t.open > 0 {
		linkTime := s.group.linkTime(s.l.frameBytes(), true, t.open)
		waits = append(waits, Silence{Span: Span{t.waitingSince, s.l.ended}, LinkTime: linkTime})
	}
	losses := s.losses.spans(s.l.start)
	for _, w := range waits {
		w.Site = s.client.Credentials().Name
		w.Losses = losses
		m.Silences = append(m.Silences, w.Without(s.absences)...)
	}
}
