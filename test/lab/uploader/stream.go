package uploader

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// stream is one long POST of uploads. One goroutine sends, one receives, and Run's watches them.
type stream struct {
	*Uploader
	conn *conn
	// warned is signalled when the node begins to say that it is slow, which shortens its time.
	warned chan struct{}
	// lastResort is true if the site has just tried to leave this node, and found no other. It then ignores its advice.
	lastResort bool
	// takesRows is true once this stream's own response has asked for wire.Rows.
	takesRows atomic.Bool

	// These are guarded by the Uploader's mu.
	flight []flying  // sent and unanswered, oldest first
	heard  time.Time // the last answer, or the end of the last idle spell
	// flowing is true if heard is an answer.
	flowing bool
	// boardedAt is when uploads were last put in flight, with none left behind.
	boardedAt time.Time
	// leaving ends the stream once what is in flight has been answered.
	leaving bool
	// slow is the node's last word on its speed. advised is true once the site has found so too, and is leaving for that reason.
	slow, advised bool
	// allSlowAt is when the site last found that every other node had said so too.
	allSlowAt time.Time
	// pulsedAt is when the node last said that it is only busy.
	pulsedAt time.Time
	// settled counts the last answers on this stream.
	settled int
	// The standby was last seen to at keptUpAt, and will be again at upkeepAt.
	keptUpAt, upkeepAt time.Time
	// look wakes the watch.
	look *time.Timer
	// interrupt, if not nil, is called when an answer comes.
	interrupt func()
}

type flying struct {
	up   *Upload
	sent time.Time
}

var errLeft = errors.New("the client left the stream")

// stream uses a connection until it fails or a better one is found, which it returns.
// Whatever was unanswered is then back in the queue.
func (u *Uploader) stream(ctx context.Context, n *conn) (*conn, error) {
	s := &stream{Uploader: u, conn: n, warned: make(chan struct{}, 1), heard: time.Now()}
	s.keptUpAt = s.heard
	s.upkeepAt = nextUpkeep()
	s.look = time.NewTimer(min(client.SilenceTimeout, u.Linger))
	defer s.look.Stop()
	s.lastResort = n.node == u.advisedToLeave
	u.advisedToLeave = client.NoNode
	u.mu.Lock()
	u.window.carryOver()
	u.mu.Unlock()
	ctx, end := context.WithCancelCause(ctx)
	var halves sync.WaitGroup
	halves.Go(func() { s.send(ctx) })
	halves.Go(func() { end(s.receive()) })
	next := s.watch(ctx)
	end(errLeft)
	n.abort()
	halves.Wait()

	cause, done := context.Cause(ctx), time.Now()
	for _, f := range s.flight {
		err := cause
		if wire.AsRefusal(cause) != nil {
			err = fmt.Errorf("the stream ended: %v", cause) //nolint:errorlint // the refusal was not of this upload
		}
		f.up.Body.Tried(Attempt{Node: n.node, Sent: f.sent, Done: done, Err: err})
		if _, once := errors.AsType[*client.Garbled](cause); once {
			cause = errLeft
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, f := range s.flight {
		u.putBack(f.up)
	}
	if s.advised {
		u.advisedToLeave = n.node
		u.node = u.route(n.node, 0).Nodes[1]
	}
	u.gathersUntil = time.Time{}
	u.carryOn = s.mayCarryOn(cause)
	// Asking idles the link for a round trip. If answers were flowing up to a cut, less than that has arrived unanswered.
	cutAmidAnswers := s.flowing && wire.AsRefusal(cause) == nil && done.Sub(s.heard) <= u.Path.RTT/2+u.Path.Time(u.FrameBytes)
	u.ask = !u.carryOn && !cutAmidAnswers
	switch refusal := wire.AsRefusal(cause); {
	case refusal != nil && refusal.Final && next == nil:
		return nil, refusal
	case !client.NodeAtFault(cause):
		u.holdOff(cause)
	case refusal != nil:
		u.notBefore[n.node] = done.Add(jittered(client.WaitAfter(cause)))
		// A lookup shows that the next node has a majority, but not that it can store anything.
		if !u.carryOn && refusal.Reason != wire.NoQuorum && refusal.Reason != wire.CatchingUp {
			u.window.probing = true
		}
	case !errors.Is(cause, errLeft):
		u.notBefore[n.node] = done.Add(jittered(client.WaitAfter(cause)))
	}
	return next, nil
}

// mayCarryOn says whether the uploads of a node that has failed go to the next at once. A lookup would wait for an election,
// and takes the link a round trip. If they fail there too, that stream has settled none, and so the site then asks first.
func (s *stream) mayCarryOn(cause error) bool {
	failed := !errors.Is(cause, errLeft) && client.NodeAtFault(cause)
	return failed && s.settled > 0 && s.Path.isQuickerToResend(len(s.again)*s.FrameBytes)
}

// batchBytes is about how much is written at once when uploads are waiting.
const batchBytes = 64 << 10

var batches = sync.Pool{New: func() any { return new([]byte) }}

// send writes frames as the window allows. It leaves failures to receive, which may know a better reason.
func (s *stream) send(ctx context.Context) {
	s.mu.Lock()
	again := len(s.again)
	s.mu.Unlock()
	head := fmt.Sprintf("POST %s/uploads HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\n%s: 1\r\n%s: 1\r\n%s: %d\r\nTransfer-Encoding: chunked\r\n\r\n",
		client.ExchangePath(s.Exchange), s.conn.host, s.c.Credentials().Token, wire.MediaUploads, wire.PulseHeader, wire.WindowHeader, wire.AgainHeader, again)
	if _, err := io.WriteString(s.conn.tls, head); err != nil {
		return
	}
	limit := batchBytes
	if s.Path.BytesPerS > 0 {
		// A node can read none of a TLS record until it has all of it.
		limit = min(limit, int(s.Path.BytesPerS/20))
	}
	var ups []*Upload
	for ctx.Err() == nil {
		var pause time.Duration
		if ups, pause = s.board(ups[:0], limit/s.FrameBytes+1); len(ups) == 0 {
			s.sleep(ctx.Done(), pause)
			continue
		}
		const sizeLine = "00000000\r\n"
		buf := batches.Get().(*[]byte)
		chunk := append((*buf)[:0], sizeLine...)
		for _, up := range ups {
			chunk = up.Body.AppendFrame(chunk, s.encoding())
		}
		_ = fmt.Appendf(chunk[:0], "%08x", len(chunk)-len(sizeLine))
		*buf = append(chunk, "\r\n"...)
		_, err := s.conn.tls.Write(*buf)
		if batches.Put(buf); err != nil {
			return
		}
	}
}

// board puts in flight at most limit uploads that may go now, and appends them to ups. If a wait is in force it returns that.
func (s *stream) board(ups []*Upload, limit int) ([]*Upload, time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if pause := s.resume.Sub(now); pause > 0 {
		return ups, pause
	}
	room := min(limit, max(s.window.limit()-len(s.flight), min(len(s.again), s.window.limitAgain()-len(s.flight))))
	// A write costs a node more than the frame in it. But a slow link must not idle.
	if len(s.queue) > 0 && s.Path.BytesPerS == 0 {
		s.gathersUntil = s.boardedAt.Add(s.window.gather)
		s.gathersUpTo = room
		if s.isGathering(now) {
			return ups, s.gathersUntil.Sub(now)
		}
	}
	s.gathersUntil = time.Time{}
	for len(ups) < room && !s.leaving {
		up := s.take()
		if up == nil {
			break
		}
		if len(s.flight) == 0 {
			s.heard, s.flowing = now, false
			s.doubtIfShunned()
			s.look.Reset(s.answerTimeout(1))
		}
		ups, s.flight = append(ups, up), append(s.flight, flying{up, now})
	}
	if len(ups) > 0 && len(s.queue) == 0 {
		s.boardedAt = now
	}
	return ups, 0
}

// doubtIfShunned spares a site a second wait for the same node. A model's uploads follow its score, so if the score had
// to wait out a silent node, the two waits would add up.
func (s *stream) doubtIfShunned() {
	if s.c.IsShunned(s.conn.node) {
		s.doubt()
	}
}

// receive takes answers until the stream can go no further, and says why.
func (s *stream) receive() error {
	resp, err := http.ReadResponse(s.conn.in, nil) //nolint:bodyclose // closing would read to the end; the socket is closed instead
	if err != nil {
		return err
	}
	if resp.StatusCode != http.StatusOK {
		return client.RefusalIn(resp, s.conn.host)
	}
	s.mu.Lock()
	s.hearAdvice(s.c.NoteAdvice(s.conn.node, resp.Header))
	s.mu.Unlock()
	s.takesRows.Store(resp.Header.Get(wire.RowsHeader) != "")
	lines := bufio.NewReaderSize(resp.Body, 4<<10) // far more than the longest answer
	for index := 0; ; index++ {
		line, err := s.nextAnswer(lines)
		if err != nil {
			return err
		}
		answer, err := parseAnswer(line)
		if err != nil {
			return client.Garbledf("answer %d is %.200q", index, line)
		}
		if err := s.land(answer, index); err != nil {
			return err
		}
	}
}

// hearAdvice takes the node's word on its speed. The caller holds s.mu.
func (s *stream) hearAdvice(slow bool) {
	began := slow && !s.slow
	s.slow = slow && !s.lastResort
	if began {
		s.c.NoteSlow(s.conn.node)
		select {
		case s.warned <- struct{}{}:
		default:
		}
	}
}

// takeAdvice leaves a node that says that it is slow and has just proved it, unless all the others have said so too.
// A site that is served in time stays, so a slow node keeps as many sites as it can serve. The caller holds s.mu.
func (s *stream) takeAdvice() {
	s.c.NoteSlow(s.conn.node)
	if s.anotherIsWell() {
		s.leaving = true
		s.advised = true
	}
}

// anotherIsWell says whether any other node has not said that it is slow. Once all have, it takes that to hold for
// longestAway, since only a move could renew their word. The caller holds s.mu.
func (s *stream) anotherIsWell() bool {
	if time.Since(s.allSlowAt) < longestAway {
		return false
	}
	for node := range s.c.Nodes() {
		if node != s.conn.node && !s.c.SaidSlow(node) {
			return true
		}
	}
	s.allSlowAt = time.Now()
	return false
}

// land gives an answer to the oldest upload in flight. An error ends the stream.
func (s *stream) land(answer *wire.Answer, index int) error {
	s.mu.Lock()
	if len(s.flight) == 0 {
		s.mu.Unlock()
		return client.Garbledf("answer %d came before its frame was sent: %+v", index, answer)
	}
	f, now := s.flight[0], time.Now()
	if err := checkAnswer(answer, index, f.up); err != nil {
		s.mu.Unlock()
		return err
	}
	s.flight[0], s.flight, s.heard, s.flowing = flying{}, s.flight[1:], now, true
	s.answeredBy, s.answeredAt = s.conn.node, now
	s.window.hear(answer, now)
	s.movedBlindly = false
	if len(s.flight) == 0 {
		s.planLook(now)
	}
	if answer.Receipt != nil {
		s.hearAdvice(answer.Slow)
	}
	if s.slow && now.Sub(f.sent) > s.lateAfter(len(s.flight)+1) {
		s.takeAdvice()
	}
	last := f.up.Verbatim || isLast(answer)
	leave := answer.Refusal != nil && client.NodeAtFault(answer.Refusal)
	if last {
		s.settled++
		s.window.probing = s.window.probing && now.Before(s.resume)
		s.warnIfSetAside(answer.Refusal)
	} else if s.putBack(f.up); !leave {
		s.holdOff(answer.Refusal)
		s.warnOfQuota(answer.Refusal)
	}
	if leave {
		s.leaving = true // nothing may overtake the refused upload
	} else if s.interrupt != nil {
		s.interrupt()
	}
	if len(s.queue)+len(s.again) > 0 && !s.isGathering(now) {
		s.nudge()
	}
	// On a fast link it is quicker to send again than to wait for a slow node. On a slow one nothing is sent twice.
	left := s.leaving && len(s.flight) == 0 || s.advised && s.Path.BytesPerS == 0
	s.mu.Unlock()
	f.up.Body.Tried(Attempt{Node: s.conn.node, Sent: f.sent, Done: now, Answer: answer, Last: last})
	if leave {
		return answer.Refusal
	} else if left {
		return errLeft
	}
	return nil
}
