package activity

import "github.com/lanternway/logitx/internal/wire"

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
