package host

import (
	"fmt"
	"os"
	"time"
)

// A steal has the machine's totals up to a moment, in ticks: the time that it wanted to run, and what it was not given of that.
type steal struct {
	at             time.Time
	wanted, stolen uint64
}

func (w *Watch) followSteal() {
	for {
		stat, _ := os.ReadFile("/proc/stat") // a machine that does not tell has no figure
		if s, ok := parseSteal(string(stat), time.Now()); ok {
			w.mu.Lock()
			w.steals = append(w.steals, s)
			w.mu.Unlock()
		}
		select {
		case <-w.stop:
			return
		case <-time.After(time.Second):
		}
	}
}

func parseSteal(stat string, at time.Time) (s steal, ok bool) {
	var user, nice, system, idle, waiting, interrupts, deferred uint64
	_, err := fmt.Sscanf(stat, "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &waiting, &interrupts, &deferred, &s.stolen)
	s.at = at
	s.wanted = user + nice + system + interrupts + deferred + s.stolen
	return s, err == nil
}

func stolenBetween(steals []steal, from, to time.Time) (mean, most float64) {
	var wanted, stolen uint64
	for i := 1; i < len(steals); i++ {
		before, after := steals[i-1], steals[i]
		if after.at.Before(from) || before.at.After(to) || after.wanted <= before.wanted {
			continue
		}
		wanted += after.wanted - before.wanted
		stolen += after.stolen - before.stolen
		most = max(most, float64(after.stolen-before.stolen)/float64(after.wanted-before.wanted))
	}
	return float64(stolen) / float64(max(wanted, 1)), most
}
