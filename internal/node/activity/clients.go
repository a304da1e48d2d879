package activity

// Client notes whether a caller's program is of a release that is no longer to be served.
func (l *Log) Client(exchange, name string, isOutdated bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.now()
	if c := l.contact(now, siteKey{exchange, name}, nil); isOutdated {
		c.OutdatedAt = now
	} else {
		c.UpToDateAt = now
	}
}

// OutdatedClients says, of each caller that any run has noted, whether its latest program was outdated.
func (l *Log) OutdatedClients(exchange string) map[string]bool {
	own := l.ownCopy()
	isOutdated, notedAt := map[string]bool{}, map[string]moment{}
	add := func(run *runCopy) {
		for key, c := range run.contacts {
			if at := max(c.OutdatedAt, c.UpToDateAt); key.Exchange == exchange && at != 0 && at+run.behind > notedAt[key.Name] {
				isOutdated[key.Name], notedAt[key.Name] = c.OutdatedAt > c.UpToDateAt, at+run.behind
			}
		}
	}
	add(own)
	l.copiesMu.Lock()
	defer l.copiesMu.Unlock()
	for _, run := range l.copies {
		add(run)
	}
	return isOutdated
}
