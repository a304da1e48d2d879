package replicate

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/payload/inquiry"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// answerTimeout is how long a member has for each of a round's two answers. A later answer is silence.
	answerTimeout = 3 * time.Second
	// roundTimeout is how long a member keeps its watch for an asker that has gone quiet.
	roundTimeout = 30 * time.Second
	// MaxCopiesChecked bounds the copies that a member reads for one answer. It claims the others unread,
	// which can only put a declaration off to a later round.
	MaxCopiesChecked = 64
)

// Suspects gives, now and then, missing payloads that no peer has just been able to give. They are what to
// hold a round about, and no more than that: until the ledger says otherwise they are missing, and are fetched.
func (c *Copies) Suspects() <-chan []wire.Digest { return c.suspects }

// EveryMemberIsHeard says whether a round among these members could be complete.
func (c *Copies) EveryMemberIsHeard(m *ledger.Membership) bool {
	for i := range m.Members {
		if !m.Members[i].WrittenOff && !c.hears(&m.Members[i]) {
			return false
		}
	}
	return true
}

// Hearing puts a round's two questions to its members, and tells the round their answers.
type Hearing struct {
	round *inquiry.Round
	// respondents are the members that have answered the first question, by name.
	respondents map[string]respondent
}

// respondent is one member's side of a round, here or over a connection.
type respondent interface {
	first() (lacks, unreadable []bool, err error)
	second(ctx context.Context) (lacks []bool, err error)
	close()
}

// Ask puts the first question to every member, and returns once each has answered or has had its time.
// The caller must call Close.
func (c *Copies) Ask(ctx context.Context, round *inquiry.Round) *Hearing {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	h := &Hearing{round: round, respondents: map[string]respondent{}}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, member := range round.Members().Members {
		asking.Go(func() {
			r, err := c.reach(ctx, &member, round.Payloads())
			if err != nil {
				return
			}
			lacks, unreadable, err := r.first()
			if err != nil {
				r.close()
				return
			}
			mu.Lock()
			defer mu.Unlock()
			h.respondents[member.Name] = r
			round.HearFirst(member.Name, lacks)
			round.HearUnreadable(member.Name, unreadable)
		})
	}
	asking.Wait()
	return h
}

func (c *Copies) reach(ctx context.Context, member *ledger.Member, digests []wire.Digest) (respondent, error) {
	if member.Name == c.self {
		return c.newSearch(digests), nil
	}
	if member.WrittenOff && !c.hears(member) {
		return nil, ErrUnreachable // or each round would wait out its time for a machine that is gone for good
	}
	conn, err := c.network.Dial(ctx, member.Name, member.Peer, inquiryService)
	if err != nil {
		return nil, err
	}
	return &remoteSearch{conn: conn, digests: digests}, nil
}

// AskAgain puts the second question. The ledger must have opened the inquiry before.
func (h *Hearing) AskAgain(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for name, r := range h.respondents {
		asking.Go(func() {
			lacks, err := r.second(ctx)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			h.round.HearSecond(name, lacks)
		})
	}
	asking.Wait()
}

// Close ends the members' watches.
func (h *Hearing) Close() {
	for _, r := range h.respondents {
		r.close()
	}
}

// search is this node's side of a round. It speaks only of its disk, and so needs nothing of the ledger:
// a node that is fenced, or still replaying its log, answers like any other.
type search struct {
	*Copies
	digests []wire.Digest
	watch   *payload.Watch
	lacks   []bool
}

func (c *Copies) newSearch(digests []wire.Digest) *search {
	return &search{Copies: c, digests: digests, watch: c.store.Watch(digests), lacks: make([]bool, len(digests))}
}

func (s *search) first() (lacks, unreadable []bool, err error) {
	unreadable = make([]bool, len(s.digests))
	checked := 0
	for i, d := range s.digests {
		// A copy that has failed before is left to the store's own retries, since a disk can take seconds to give up on it.
		if s.store.Has(d) && checked < MaxCopiesChecked {
			checked++
			_ = s.store.ViewStored(d, func([]byte) {}) // the store notes what it finds
		}
		s.lacks[i] = s.store.Lacks(d)
		unreadable[i] = !s.lacks[i] && !s.store.Has(d)
	}
	return s.lacks, unreadable, nil
}

func (s *search) second(ctx context.Context) ([]bool, error) {
	// A fetch that is under way may be bringing what its source has lost since.
	if err := s.fetching.Acquire(ctx, repairWorkers); err != nil {
		return nil, err
	}
	s.fetching.Release(repairWorkers)
	if err := s.store.AwaitWrites(ctx); err != nil {
		return nil, err
	}
	for i := range s.lacks {
		s.lacks[i] = s.lacks[i] && !s.watch.Arrived(i)
	}
	return s.lacks, nil
}

func (s *search) close() { s.watch.Stop() }

// remoteSearch is a peer's search. It lasts as long as one connection, so both answers come from one process.
type remoteSearch struct {
	conn    net.Conn
	digests []wire.Digest
}

func (r *remoteSearch) first() (lacks, unreadable []bool, err error) {
	request := le.AppendUint32(nil, uint32(len(r.digests)))
	for i := range r.digests {
		request = append(request, r.digests[i][:]...)
	}
	return r.ask(request)
}

func (r *remoteSearch) second(context.Context) ([]bool, error) {
	lacks, _, err := r.ask([]byte{askAgain})
	return lacks, err
}

func (r *remoteSearch) close() { _ = r.conn.Close() }

func (r *remoteSearch) ask(request []byte) (lacks, unreadable []bool, err error) {
	_ = r.conn.SetDeadline(time.Now().Add(answerTimeout)) // if it is closed, the write says so
	if _, err := r.conn.Write(request); err != nil {
		return nil, nil, err
	}
	reply := make([]byte, 1+len(r.digests))
	if _, err := io.ReadFull(r.conn, reply); err != nil {
		return nil, nil, err
	}
	for _, answer := range reply[1:] {
		lacks = append(lacks, answer == lacksIt)
		unreadable = append(unreadable, answer == cannotReadIt)
	}
	return lacks, unreadable, nil
}

func (c *Copies) serveInquiry(_ string, conn net.Conn) {
	ctx, cancel := context.WithTimeout(c.ctx, roundTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	header := make([]byte, 4)
	if _, err := io.ReadFull(conn, header); err != nil || le.Uint32(header) > inquiry.MaxPayloads {
		return
	}
	digests := make([]wire.Digest, le.Uint32(header))
	for i := range digests {
		if _, err := io.ReadFull(conn, digests[i][:]); err != nil {
			return
		}
	}
	s := c.newSearch(digests)
	defer s.close()
	lacks, unreadable, err := s.first()
	if err != nil || writeAnswer(conn, lacks, unreadable) != nil {
		return
	}
	if _, err := io.ReadFull(conn, header[:1]); err != nil || header[0] != askAgain {
		return
	}
	waiting, stop := context.WithTimeout(ctx, answerTimeout)
	defer stop()
	lacks, err = s.second(waiting)
	if err == nil {
		_ = writeAnswer(conn, lacks, unreadable) // to the asker a failure is silence
	}
}

func writeAnswer(w io.Writer, lacks, unreadable []bool) error {
	reply := make([]byte, 1+len(lacks))
	for i, lack := range lacks {
		if lack {
			reply[1+i] = lacksIt
		} else if unreadable[i] {
			reply[1+i] = cannotReadIt
		}
	}
	_, err := w.Write(reply)
	return err
}
