package activity

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Reported notes what a site's agent has said of itself.
func (l *Log) Reported(exchange, name string, report wire.Report) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.now()
	c := l.contact(now, siteKey{exchange, name}, nil)
	c.Report, c.ReportedAt = report, now
}

// AddReports gives each of an exchange's sites the last report that any run has had from it.
func (l *Log) AddReports(exchange string, sites []wire.Site) {
	contacts := l.sum(0, exchange, 0).sites
	for i := range sites {
		if c := contacts[sites[i].Name]; c != nil {
			sites[i].Release, sites[i].Problem = c.Report.Release, c.Report.Problem
		}
	}
}

// mostReleases bounds how many releases a Fleet names, since sites choose those names.
const mostReleases = 8

// These stand in a Fleet for the sites with no report, and for those of the releases that it does not name.
const (
	UnknownRelease = "unknown"
	OtherRelease   = "other"
)

// Fleet counts sites by what their agents last reported.
type Fleet struct {
	// Releases has the commonest, and always UnknownRelease. Problems has each of wire.AgentProblems.
	Releases, Problems map[string]int
}

// Fleet counts these sites of an exchange.
func (l *Log) Fleet(exchange string, sites []string) Fleet {
	contacts := l.sum(0, exchange, 0).sites
	f := Fleet{Releases: map[string]int{UnknownRelease: 0}, Problems: map[string]int{}}
	for _, problem := range wire.AgentProblems {
		f.Problems[problem] = 0
	}
	byRelease := map[string]int{}
	for _, name := range sites {
		var report wire.Report
		if c := contacts[name]; c != nil {
			report, _ = c.Report.Checked() // a node of a later release may have passed it on
		}
		if report.Release == "" {
			f.Releases[UnknownRelease]++
			continue
		}
		byRelease[report.Release]++
		if report.Problem != "" {
			f.Problems[report.Problem]++
		}
	}
	commonestFirst := func(a, b string) int { return cmp.Or(byRelease[b]-byRelease[a], cmp.Compare(b, a)) }
	for i, release := range slices.SortedFunc(maps.Keys(byRelease), commonestFirst) {
		if i < mostReleases {
			f.Releases[release] = byRelease[release]
		} else {
			f.Releases[OtherRelease] += byRelease[release]
		}
	}
	return f
}
