package activity

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// keptFor is how long a run is remembered after it was last heard of: the span of the longest series.
	keptFor = Points * 8 * time.Minute
	// maxRuns bounds the copies beside a node that restarts all day. Those that ended first are dropped.
	maxRuns = 256
	// clockTolerance is how far a clock must have moved before we follow it. To follow less would shift a run's past back
	// and forth by a step.
	clockTolerance = 2 * time.Second
)

// runID is random, so a node that restarts never continues its old run.
type runID string

// Question asks a node for news.
type Question struct {
	// Known has the moment up to which the asker knows each run.
	Known map[runID]moment
	// Relay asks for news of every run that the node knows of, and not only of its own.
	Relay bool
}

// News is what one run has done since some moment. Its counts are totals and not increments, so hearing the same news
// twice, or from two nodes, counts nothing twice.
type News struct {
	Run  runID
	Node string
	// Clock is what the run's clock showed when this was sent, or would have shown if the run has ended.
	// Until is the moment up to which the sender knows the run.
	Clock, Until moment
	// Tallies has, for each resolution, the steps in which something happened, by number.
	Tallies  [len(Steps)]map[int64]Tally
	Contacts []contact
	// Events has all of the run's events, since they are few.
	Events []event
}

// runCopy is all that is known of another run, up to a moment.
type runCopy struct {
	node string
	// behind is what must be added to the run's moments to put them on our clock.
	behind   time.Duration
	until    moment
	tallies  [len(Steps)]map[int64]Tally
	contacts map[siteKey]contact
	events   []event
}

// lastHeard is on our clock.
func (c *runCopy) lastHeard() moment { return c.until + c.behind }

// Ask makes the question that brings this log up to date.
func (l *Log) Ask(relay bool) Question {
	l.copiesMu.Lock()
	defer l.copiesMu.Unlock()
	q := Question{Known: map[runID]moment{l.id: l.now()}, Relay: relay}
	for id, c := range l.copies {
		q.Known[id] = c.until
	}
	return q
}

// Answer gives what this log knows and the asker does not.
func (l *Log) Answer(q Question) []News {
	all := []News{l.ownNews(q.Known[l.id])}
	if !q.Relay {
		return all
	}
	l.copiesMu.Lock()
	defer l.copiesMu.Unlock()
	for id, c := range l.copies {
		if since := q.Known[id]; c.until > since {
			all = append(all, c.news(id, since, l.now()))
		}
	}
	return all
}

func (l *Log) ownNews(since moment) News {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.now()
	news := News{Run: l.id, Node: l.node, Clock: now, Until: now, Events: slices.Clone(l.events)}
	for i, length := range Steps {
		s := &l.series[i]
		news.Tallies[i] = map[int64]Tally{}
		for step := max(int64(since/length), s.newest-Points); step <= s.newest; step++ {
			if tally := s.tallies[step%(Points+1)]; tally != (Tally{}) {
				news.Tallies[i][step] = tally
			}
		}
	}
	for _, c := range l.sites {
		if c.HeardAt >= since {
			copied := *c
			copied.Refusals = maps.Clone(c.Refusals)
			news.Contacts = append(news.Contacts, copied)
		}
	}
	return news
}

// news shares the copy's events and refusals, which are replaced and never modified.
func (c *runCopy) news(id runID, since, ourClock moment) News {
	news := News{Run: id, Node: c.node, Clock: ourClock - c.behind, Until: c.until, Events: c.events}
	for i, length := range Steps {
		news.Tallies[i] = map[int64]Tally{}
		for step, tally := range c.tallies[i] {
			if step >= int64(since/length) {
				news.Tallies[i][step] = tally
			}
		}
	}
	for _, contact := range c.contacts {
		if contact.HeardAt >= since {
			news.Contacts = append(news.Contacts, contact)
		}
	}
	return news
}

// Learn takes in an answer to one of this log's questions. Answers may come in any order.
func (l *Log) Learn(q Question, answer []News) {
	l.copiesMu.Lock()
	defer l.copiesMu.Unlock()
	now := l.now()
	for _, news := range answer {
		if news.Run == l.id {
			continue
		}
		if l.copies[news.Run] == nil {
			l.copies[news.Run] = newRunCopy(news.Node)
		}
		l.copies[news.Run].learn(news, q.Known[l.id], now)
	}
	l.forget(now)
}

func newRunCopy(node string) *runCopy {
	c := &runCopy{node: node, contacts: map[siteKey]contact{}}
	for i := range c.tallies {
		c.tallies[i] = map[int64]Tally{}
	}
	return c
}

// ownCopy gives this run in the form of the others.
func (l *Log) ownCopy() *runCopy {
	own, news := newRunCopy(l.node), l.ownNews(0)
	own.learn(news, news.Clock, news.Clock)
	return own
}

// learn takes in news that was sent between two of our moments. A slow answer says less about the run's clock, and nothing wrong.
func (c *runCopy) learn(news News, asked, heard moment) {
	if news.Until <= c.until {
		return
	}
	least, most := asked-news.Clock, heard-news.Clock
	if c.behind < least-clockTolerance || c.behind > most+clockTolerance {
		c.behind = least + (most-least)/2
	}
	c.until = news.Until
	c.events = news.Events
	for i, length := range Steps {
		maps.Copy(c.tallies[i], news.Tallies[i])
		oldest := int64(c.until/length) - Points
		maps.DeleteFunc(c.tallies[i], func(step int64, _ Tally) bool { return step < oldest })
	}
	for _, contact := range news.Contacts {
		c.contacts[contact.Site] = contact
	}
}

func (l *Log) forget(now moment) {
	maps.DeleteFunc(l.copies, func(_ runID, c *runCopy) bool { return now-c.lastHeard() > keptFor })
	if len(l.copies) <= maxRuns {
		return
	}
	newestFirst := slices.SortedFunc(maps.Keys(l.copies), func(a, b runID) int {
		return cmp.Compare(l.copies[b].lastHeard(), l.copies[a].lastHeard())
	})
	for _, id := range newestFirst[maxRuns:] {
		delete(l.copies, id)
	}
}
