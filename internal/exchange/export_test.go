package exchange

import (
	"github.com/lanternway/logitx/internal/wire"
)

// FewestInParallel lets a test choose whether steps are shared among workers.
var FewestInParallel = &fewestInParallel

// FewestTallied lets a test choose whether windows keep tallies.
var FewestTallied = &fewestTallied

// These let a test choose when a shard keeps its new seats apart.
var FewestSeatsApart, MostNewSeats = &fewestSeatsApart, &mostNewSeats

// DueSlots counts the slots that still say that an expired receipt is live.
func (s *State) DueSlots() (n int) {
	for _, e := range s.Exchanges {
		for number := range e.shards {
			for i, seat := range e.shards[number].seats {
				if seat.liveGeneration == 0 && e.shards[number].stored(i).Status == Live {
					n++
				}
			}
		}
	}
	return n
}

// Words has the functions of package wording, for the tests inside this package, which cannot import it. See words_test.go.
var Words struct {
	Quality, Figures func(*Exchange) wire.Quality
	FiguresOf        func(*Exchange, *Totals) wire.Quality
	SiteStatus       func(e *Exchange, id uint32) wire.SiteStatus
	SiteStatusOf     func(e *Exchange, id uint32, revision uint64) wire.SiteStatus
}
