package health

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/ledger/timing"
)

// On probeService the caller asks, and reads the whole answer before it asks again. Integers are little-endian.
//
//	question: size u16 | padding of that size
//	answer:   row | padding of that size
//
// Small and large probes have a connection each. A path that loses only large packets stops every connection
// that has sent one, and the small probes must go on, to show that the peer is there.
const (
	probeService = "health/probe/4"
	// largeBytes is more than a jumbo frame, and less than TCP sends in its first round trip.
	largeBytes = 10 << 10
	largeEvery = time.Second
	// probeTimeout bounds a dial, and the wait for an answer. It is long, since the slowest links matter most.
	probeTimeout = 3 * time.Second
	// redialledWithin of a heal, a dial from before it has timed out and the next has had time to connect.
	redialledWithin = probeTimeout + time.Second
	// distanceSpan is for about how long the shortest round trip is remembered, and so how soon a longer route is accepted.
	distanceSpan = 2 * time.Minute
)

// row is what a node says of itself.
type row struct {
	Averages
	// Store is the Wait of its own writes of payloads, or what is left of a longer one in the last few rounds.
	Store time.Duration
	// Receipts is the Wait of its batches of uploads.
	Receipts time.Duration
	// Backlog is the Wait of its pushes to the node that asks.
	Backlog                       time.Duration
	OutOfSync, Slow, ReceiptsLate bool
	// Crowded says that its admission holds uploads back. Release 0.3 never says so.
	Crowded bool
	// UnderQuota says that a quota holds it to a fraction of a core. Release 0.3 never says so.
	UnderQuota bool
	_          byte
}

// series is the probes of one size to one peer, of which at most one is open. It is guarded by Peer.mu.
type series struct {
	// answers is true from an answer until the connection fails.
	answers bool
	// openSince is zero after an answer. It outlasts a failed connection.
	openSince        time.Time
	last, beforeLast time.Duration
	// shortest has the shortest round trips of the span that began at spanBegan, and of the one before it.
	shortest  [2]time.Duration
	spanBegan time.Time
}

func (s *series) openFor(now time.Time) time.Duration {
	if s.openSince.IsZero() {
		return 0
	}
	return now.Sub(s.openSince)
}

func (s *series) least() time.Duration { return min(s.shortest[0], s.shortest[1]) }

func (s *series) answered(now time.Time, trip time.Duration) {
	s.answers = true
	s.openSince = time.Time{}
	s.beforeLast = s.last
	s.last = trip
	switch {
	case s.spanBegan.IsZero():
		s.shortest = [2]time.Duration{trip, trip}
		s.spanBegan = now
	case now.Sub(s.spanBegan) > distanceSpan:
		s.shortest = [2]time.Duration{trip, s.shortest[0]}
		s.spanBegan = now
	default:
		s.shortest[0] = min(s.shortest[0], trip)
	}
}

// prober keeps one series going.
type prober struct {
	table   *Table
	to      roster.Address
	peer    *Peer
	series  *series
	padding int
	every   time.Duration
}

func (t *Table) startProbes(ctx context.Context, to roster.Address, running *sync.WaitGroup) (stop context.CancelFunc) {
	ctx, stop = context.WithCancel(ctx)
	p := t.Peer(to.Name)
	running.Go(func() { prober{t, to, p, &p.small, 0, RoundEvery}.run(ctx) })
	running.Go(func() { prober{t, to, p, &p.large, largeBytes, largeEvery}.run(ctx) })
	return stop
}

func (pr prober) run(ctx context.Context) {
	for ctx.Err() == nil {
		pr.useConnection(ctx)
		pr.peer.mu.Lock()
		pr.series.answers = false
		pr.peer.mu.Unlock()
		// As soon as the ledger dials again. A node that led before its probes had connected could not judge its links.
		pace.Sleep(ctx, timing.Heartbeat)
	}
}

// useConnection dials, and probes until anything fails. The ledger reports unreachable peers.
func (pr prober) useConnection(ctx context.Context) {
	pr.open()
	dialling, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := pr.table.cfg.Network.Dial(dialling, pr.to.Name, pr.to.Peer, probeService)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()

	question := make([]byte, 2+pr.padding)
	binary.LittleEndian.PutUint16(question, uint16(pr.padding))
	answer := make([]byte, binary.Size(row{})+pr.padding)
	for pr.ask(conn, question, answer) == nil && pace.Sleep(ctx, pr.every) {
	}
}

func (pr prober) open() {
	pr.peer.mu.Lock()
	defer pr.peer.mu.Unlock()
	if pr.series.openSince.IsZero() {
		pr.series.openSince = time.Now()
	}
}

func (pr prober) ask(conn net.Conn, question, answer []byte) error {
	pr.open()
	began := time.Now()
	_ = conn.SetDeadline(began.Add(probeTimeout)) // if it is closed, the write says so
	if _, err := conn.Write(question); err != nil {
		return err
	}
	if _, err := io.ReadFull(conn, answer); err != nil {
		return err
	}
	var theirs row
	if _, err := binary.Decode(answer, binary.LittleEndian, &theirs); err != nil {
		return err
	}
	now := time.Now()
	pr.peer.mu.Lock()
	defer pr.peer.mu.Unlock()
	pr.series.answered(now, now.Sub(began))
	if pr.padding == 0 {
		pr.peer.theirs = theirs
		pr.peer.theirsAt = now
	}
	return nil
}

func (t *Table) serveProbes(from string, conn net.Conn) {
	asker := t.Peer(from)
	size := make([]byte, 2)
	var answer []byte
	for conn.SetDeadline(time.Now().Add(largeEvery+2*probeTimeout)) == nil {
		if _, err := io.ReadFull(conn, size); err != nil {
			return
		}
		if binary.LittleEndian.Uint16(size) == 0 {
			asker.noteQuestion(time.Now())
		}
		own := t.verdict.Load().ownNow()
		own.Backlog = asker.Pushes.Wait()
		answer, _ = binary.Append(answer[:0], binary.LittleEndian, own) // a row has a fixed size
		rowBytes := len(answer)
		answer = append(answer, make([]byte, binary.LittleEndian.Uint16(size))...)
		if _, err := io.ReadFull(conn, answer[rowBytes:]); err != nil {
			return
		}
		if _, err := conn.Write(answer); err != nil {
			return
		}
	}
}
