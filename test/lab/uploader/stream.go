package uploader

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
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
	// answers counts those on this stream up to answersAt, each for less the older it is.
	answers   float64
	answersAt time.Time
	// queueing is a moving mean of how much longer its answers take than the quickest ever did.
	queueing time.Duration
	// boardedAt is when uploads were last put in flight, with none left behind.
	boardedAt time.Time
	// leaving ends the stream once what is in flight has been answered.
	leaving bool
	// slow is the node's last word on its speed. advised is true once the site has found so too, and is leaving for that reason.
	slow, advised bool
	// allSlowAt is when the site last found that every other node had said so too.
	allSlowAt time.Time
	// stalled is true from a silence until an answer comes in time. A node that runs for a moment now and then
	// would otherwise get a whole new wait for each answer that it lets out.
	stalled bool
	// pulsedAt is when the node last said that it is only busy.
	pulsedAt time.Time
	// answered counts all the answers on this stream.
	answered int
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
	// Asking idles the link for a round trip. If answers were flowing up to a cut, less than that has arrived unanswered.
	u.ask = !s.flowing || wire.AsRefusal(cause) != nil || done.Sub(s.heard) > u.Path.RTT/2+u.Path.Time(u.FrameBytes)
	switch refusal := wire.AsRefusal(cause); {
	case refusal != nil && refusal.Final && next == nil:
		return nil, refusal
	case !client.NodeAtFault(cause):
		u.holdOff(cause)
	case refusal != nil:
		u.notBefore[n.node] = done.Add(jittered(client.WaitAfter(cause)))
		// A lookup shows that the next node has a majority, but not that it can store anything.
		if refusal.Reason != wire.NoQuorum && refusal.Reason != wire.CatchingUp {
			u.window = firstWindow
		}
	case !errors.Is(cause, errLeft):
		u.notBefore[n.node] = done.Add(jittered(client.WaitAfter(cause)))
	}
	return next, nil
}

// batchBytes is about how much is written at once when uploads are waiting.
const batchBytes = 64 << 10

var batches = sync.Pool{New: func() any { return new([]byte) }}

// send writes frames as the window allows. It leaves failures to receive, which may know a better reason.
func (s *stream) send(ctx context.Context) {
	head := fmt.Sprintf("POST %s/uploads HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\n%s: 1\r\nTransfer-Encoding: chunked\r\n\r\n",
		client.ExchangePath(s.Exchange), s.conn.host, s.c.Credentials().Token, wire.MediaUploads, wire.PulseHeader)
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
	pause := s.gathering(now, limit)
	s.gathersUntil = now.Add(max(pause, 0))
	if pause > 0 {
		return ups, pause
	}
	for len(ups) < limit && len(s.flight) < s.window && !s.leaving && !s.awaitsSlowAnswer(now) {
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

const (
	// maxGathering is the most that an upload waits at its site for others to go with.
	maxGathering = 100 * time.Millisecond
	// quietQueueing is what the pauses of a quiet cluster can add to an answer.
	quietQueueing = 25 * time.Millisecond
)

// gathering is how much longer the uploads that are waiting should wait for more. A write costs a node more than the frame
// in it, so a site spaces its writes by twice the time that its uploads have lately queued in the cluster, beyond what they would
// in a quiet one, however far away. Uploads that fill a write or the window, or that are going
// again, never wait. Nor do those on a slow link, which must not idle. The caller holds s.mu.
func (s *stream) gathering(now time.Time, limit int) time.Duration {
	waiting := len(s.queue)
	if waiting == 0 || waiting >= limit || waiting+len(s.flight) >= s.window || len(s.again) > 0 || s.Path.BytesPerS > 0 {
		return 0
	}
	return min(2*max(s.queueing-quietQueueing, 0), maxGathering) - now.Sub(s.boardedAt)
}

// awaitsSlowAnswer keeps new uploads at the site while the oldest in flight is overdue. The window learns of a queue only
// from answers, and by then it would be full of uploads that must all go again if the node or the link fails.
//
// On a short path it also keeps those that this node has not shown that it can answer in time. The window may have been
// earned at another node or before a fault, and a crowded node gives a site one receipt in each round of all its sites.
// The caller holds s.mu.
func (s *stream) awaitsSlowAnswer(now time.Time) bool {
	if s.Path.BytesPerS > 0 || len(s.again) > 0 || len(s.flight) < firstWindow {
		return false
	}
	proved := firstWindow + s.recentAnswers(now)
	if s.scoredBy == s.conn.node && now.Sub(s.scoredAt) < slowAnswer { // the model's uploads have waited for that already
		proved = max(proved, openingWindow)
	}
	unproved := !s.Path.isLong() && float64(len(s.flight)) >= proved
	return unproved || now.Sub(s.flight[0].sent) > s.slowAfter()
}

// recentAnswers is about how many have come in the time that one may take. The caller holds s.mu.
func (s *stream) recentAnswers(now time.Time) float64 {
	return s.answers * math.Exp(-now.Sub(s.answersAt).Seconds()/s.slowAfter().Seconds())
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
	s.getsPulses = resp.Header.Get(wire.PulseHeader) != ""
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
	s.answers, s.answersAt = s.recentAnswers(now)+1, now
	s.movedBlindly = false
	s.impatience = max(s.impatience-1, 0)
	s.answered++
	if len(s.flight) == 0 {
		s.planLook(now)
	}
	s.stalled = s.stalled && now.Sub(f.sent) > client.SilenceTimeout
	if answer.Receipt != nil {
		s.hearAdvice(answer.Slow)
	}
	if s.slow && now.Sub(f.sent) > s.lateAfter(len(s.flight)+1) {
		s.takeAdvice()
	}
	last := f.up.Verbatim || isLast(answer)
	leave := answer.Refusal != nil && client.NodeAtFault(answer.Refusal)
	if last {
		s.pace(now.Sub(f.sent), len(s.flight)+1)
		const meanOf = 8
		s.queueing += (min(now.Sub(f.sent)-s.quickest, maxGathering) - s.queueing) / meanOf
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
	if len(s.queue)+len(s.again) > 0 {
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
