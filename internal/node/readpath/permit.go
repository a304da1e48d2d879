package readpath

import (
	"context"

	"github.com/lanternway/logitx/internal/exchange"
)

// A Permit waits until a read may use a processor, which it then may until it calls release. An error ends the read.
//
// A read has three stages: it copies the list, obtains the payloads, and blends them. It holds at most one permit, and
// none while it waits for a peer or for another read of its shard. A long blend takes one for each batch of payloads.
// Every call after a read's first has again set. Other readers may be waiting for the shard by then, so that call
// should go ahead of new reads.
type Permit func(again bool) (release func(), err error)

// A reader makes the versions for one request. It belongs to one goroutine.
type reader struct {
	*Path
	// permit is nil for a read that has no limit.
	permit   Permit
	admitted bool
	// release is nil unless a permit is held.
	release func()
	// ended has the receipts of an earlier version that have ended since, whose payloads may be gone for good.
	ended []exchange.Ended
	// fromNothing is set while the reader has one of the tokens in coldness.blends.
	fromNothing bool
	// noDeadline is set for work that would lose too much by being told to ask again, such as an export.
	noDeadline bool
}

// waitContext bounds a wait for other work of this node.
func (n *reader) waitContext() (context.Context, context.CancelFunc) {
	if n.noDeadline {
		return context.WithCancel(n.host.Contact())
	}
	return context.WithTimeout(n.host.Contact(), n.timeout)
}

// takePermit does nothing if one is held.
func (n *reader) takePermit() error {
	if n.permit == nil || n.release != nil {
		return nil
	}
	release, err := n.permit(n.admitted)
	if err != nil {
		return err
	}
	n.release = release
	n.admitted = true
	return nil
}

// releasePermit does nothing unless one is held.
func (n *reader) releasePermit() {
	if n.release != nil {
		n.release()
		n.release = nil
	}
}

// withPermit is for a reader that holds none.
func (n *reader) withPermit(work func()) error {
	if err := n.takePermit(); err != nil {
		return err
	}
	defer n.releasePermit()
	work()
	return nil
}

// searchesPerPermit take about as long as one blend.
const searchesPerPermit = 64

// A Searcher shares the processors with reads, for a request that may search the archive thousands of times.
type Searcher struct {
	reader   reader
	searches int
}

// Search gives work a Searcher, which lasts until work returns.
func Search[T any](permit Permit, work func(*Searcher) (T, error)) (T, error) {
	s := &Searcher{reader: reader{permit: permit}}
	defer s.reader.releasePermit()
	return work(s)
}

// Next waits until the next search may begin.
func (s *Searcher) Next() error {
	s.searches++
	if s.searches%searchesPerPermit == 0 {
		s.reader.releasePermit()
	}
	return s.reader.takePermit()
}
