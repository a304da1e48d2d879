package readpath

import (
	"slices"

	"github.com/lanternway/logitx/internal/exchange"
)

// A promptArchive fails where the machine's would wait for a disk that hangs.
type promptArchive struct {
	exchange.Archive
	host Host
	// lease is that of the request, which each search of a file borrows.
	lease *lease
}

// Archive is State.Archive for a request that holds no permit.
func (p *Path) Archive() exchange.Archive { return p.archive(new(lease)) }

func (p *Path) archive(l *lease) exchange.Archive { return promptArchive{p.state.Archive(), p.host, l} }

func (a promptArchive) Search(ex, shard uint32, searches []exchange.Search) error {
	if !slices.ContainsFunc(searches, func(s exchange.Search) bool { return !s.IsProved() }) {
		return a.Archive.Search(ex, shard, searches) // it reads no file
	}
	aside, own := a.lease.fork(), slices.Clone(searches)
	return a.lease.without(func() error {
		found, err := a.host.Aside(func() ([]exchange.Search, error) {
			return own, aside.runHeld(func() error { return a.Archive.Search(ex, shard, own) })
		})
		if err == nil {
			copy(searches, found)
		}
		return err
	})
}
