package readpath

import (
	"slices"

	"github.com/lanternway/logitx/internal/exchange"
)

// A promptArchive fails where the machine's would wait for a disk that hangs.
type promptArchive struct {
	exchange.Archive
	// by lends each search its permit, since a permit is charged only for the work of its own goroutine.
	by *reader
}

// Archive is State.Archive for a request that holds no permit.
func (n *Path) Archive() exchange.Archive { return (&reader{Path: n}).archive() }

func (n *reader) archive() exchange.Archive { return promptArchive{n.state.Archive(), n} }

func (a promptArchive) Search(ex, shard uint32, searches []exchange.Search) error {
	if !slices.ContainsFunc(searches, func(s exchange.Search) bool { return !s.IsProved() }) {
		return a.Archive.Search(ex, shard, searches) // it reads no file
	}
	aside, own := &reader{permit: a.by.permit, admitted: a.by.admitted}, slices.Clone(searches)
	a.by.releasePermit()
	found, err := a.by.host.Aside(func() ([]exchange.Search, error) {
		if err := aside.takePermit(); err != nil {
			return nil, err
		}
		defer aside.releasePermit()
		return own, a.Archive.Search(ex, shard, own)
	})
	if err != nil {
		return err
	}
	copy(searches, found)
	return a.by.takePermit()
}
