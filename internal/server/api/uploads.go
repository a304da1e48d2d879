package api

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/network/guard"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/admission"
	"github.com/lanternway/logitx/internal/wire"
)

// maxUnanswered is how far a request may run ahead of the answers that its client has taken.
const maxUnanswered = 512

// longWaitForRoom is long enough to be worth a system call, which asks whether the client is still there.
const longWaitForRoom = 20 * time.Millisecond

// recogniseEvery is how soon a request ends whose token has been revoked. The ledger refuses its uploads at once.
const recogniseEvery = 250 * time.Millisecond

// pending is one frame between its arrival and its answer. It is the upload's node.Sink.
type pending struct {
	upload   node.Upload
	stream   *uploadStream
	content  *[]byte
	buffers  *sync.Pool // that content came from
	shard    uint32
	revision uint64
	arrived  time.Time
	place    admission.Place

	version  uint64
	refusal  *wire.Refusal
	answered atomic.Bool
}

func (p *pending) Answered(version uint64, refusal *wire.Refusal) {
	if refusal == nil && !p.upload.LookedNew() {
		p.stream.admitted.WasRepeat(p.place)
	}
	p.stream.admitted.Free(p.place, p.upload.HoldBack())
	if refusal != nil && refusal.Reason == wire.UnknownShard {
		refusal = untilAppended(refusal)
	}
	p.settle(version, refusal)
}

// A client that does not read its answers keeps hundreds of these alive, and must not keep their contents too.
func (p *pending) dropContent() {
	if p.content != nil {
		p.buffers.Put(p.content)
		p.content = nil
		p.upload.DropContent()
	}
}

func (p *pending) settle(version uint64, refusal *wire.Refusal) {
	p.dropContent()
	p.version, p.refusal = version, refusal
	p.answered.Store(true)
	p.stream.wakeWriter()
}

// uploadStream is one request: a goroutine reads its frames, while another writes their answers in order.
type uploadStream struct {
	api        *API
	admitted   *admission.Stream
	caller     node.Caller
	shape      wire.Shape
	buffers    *sync.Pool
	order      chan *pending // nil is the end
	framesRead int
	// activityKey stays that of the stream's own exchange, even once that is deleted.
	activityKey string
	// wake tells the writer of an answer or of the end. An arrival does not wake it, as it would have nothing to write.
	wake   chan struct{}
	pulsed pulsed
	// told is nil unless the site has asked for its window. It belongs to the writer.
	told *pacing
}

// owe gives a frame its place among the answers.
func (s *uploadStream) owe(p *pending) {
	s.framesRead++
	s.pulsed.owed.Add(1)
	s.order <- p
}

func (s *uploadStream) wakeWriter() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (a *API) uploads(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	if err := a.node.Ready(); err != nil {
		return err
	}
	config, err := a.node.ExchangeConfig(c)
	if err != nil {
		return err
	}
	activityKey := a.node.ActivityKey(c.Of)
	admitted, refusal := a.gate.Open(c.Account())
	if refusal != nil {
		a.node.Recent.Contact(activityKey, c.Name, refusal)
		return refusal
	}
	defer admitted.Close()
	if again, err := strconv.Atoi(r.Header.Get(wire.AgainHeader)); err == nil { // it is only advice
		admitted.BeginsAgain(again)
	}
	_ = http.NewResponseController(w).EnableFullDuplex() // answers leave while frames still arrive
	w.Header().Set("Content-Type", wire.MediaAnswers)
	w.Header().Set("X-Accel-Buffering", "no")
	if a.node.TakesRows() {
		w.Header().Set(wire.RowsHeader, "1")
	}

	wantsPulses := r.Header.Get(wire.PulseHeader) != ""
	if wantsPulses {
		w.Header().Set(wire.PulseHeader, "1")
	}
	// The first answer may be long in coming. But a client that gets the headers in place of "100 Continue" sends nothing.
	if w.Header().Get(wire.SlowHeader) != "" && r.Header.Get("Expect") == "" {
		_ = http.NewResponseController(w).Flush()
	}

	s := &uploadStream{
		api: a, admitted: admitted, caller: c, activityKey: activityKey,
		order: make(chan *pending, maxUnanswered), wake: make(chan struct{}, 1),
	}
	if r.Header.Get(wire.WindowHeader) != "" {
		s.told = new(pacing)
	}
	if wantsPulses {
		s.pulsed.wake = s.wakeWriter
		a.pulse.add(&s.pulsed)
		defer a.pulse.remove(&s.pulsed)
	}
	var writing sync.WaitGroup
	writing.Go(func() { s.writeAnswers(w) })
	body := patiently(w, r)
	last := s.readFrames(config, body)
	s.order <- nil
	s.wakeWriter()
	writing.Wait()
	if last != nil && last.Status != http.StatusServiceUnavailable {
		body.drain()
	} else if last != nil {
		body.skipToNearEnd()
		if body.refuseNextRequest(last.Jittered()) {
			return nil
		}
	}
	body.abandon()
	return nil
}

func (a *API) buffers(size int) *sync.Pool {
	pool, ok := a.contents.Load(size)
	if !ok {
		pool, _ = a.contents.LoadOrStore(size, &sync.Pool{New: func() any { return new(make([]byte, size)) }})
	}
	return pool.(*sync.Pool)
}

// readFrames returns the last frame's refusal, if it had one on arrival: there may be more behind it, unread.
func (s *uploadStream) readFrames(config *exchange.Config, body *patientBody) (refusal *wire.Refusal) {
	frames := wire.NewFrameReader(body, config.Shape())
	s.follow(config, frames)
	frames.Pace = s.admitted.Pace
	// arriving covers a frame until the gate has room for it. One of the usual size is too small to be charged.
	arriving := s.api.memory.Reserve(s.caller.Account())
	defer arriving.Release()
	recognisedAt := time.Now()
	for goOn := true; goOn && frames.Next(); {
		body.restart()
		var err error
		if frames.Classes() > s.shape.Classes || time.Since(recognisedAt) > recogniseEvery {
			if config, err = s.api.node.ExchangeConfig(s.caller); err == nil {
				s.follow(config, frames)
			}
			recognisedAt = time.Now()
		}
		announced, bytes := frames.Announced()
		p := &pending{stream: s, buffers: s.buffers, shard: announced.Shard, revision: announced.Revision}
		var spill *admission.Spill
		if err == nil {
			spill, err = s.api.placeToWait(&arriving, s.caller, bytes, bytes)
		}
		switch {
		case err != nil:
			refusal = wire.AsRefusal(err)
			s.owe(p)
			p.settle(0, refusal)
			return refusal
		case spill == nil:
			refusal, goOn = s.takeFrame(body.r.Context(), frames, p)
		default:
			refusal, goOn = s.takeSpilledFrame(body.r.Context(), frames, p, spill)
		}
		arriving.Release()
		body.restart()
	}
	return refusal
}

// takeFrame reads a frame into memory, waits for room, and submits it.
func (s *uploadStream) takeFrame(ctx context.Context, frames *wire.FrameReader, p *pending) (_ *wire.Refusal, goOn bool) {
	p.content = s.buffers.Get().(*[]byte)
	f, refusal := frames.Read(*p.content)
	p.shard, p.revision, p.arrived = f.Shard, f.Revision, time.Now()
	s.owe(p)
	if refusal != nil {
		s.refuseFrame(frames, p, refusal)
		return refusal, true
	}
	if refusal := s.awaitRoom(ctx, p); refusal != nil {
		p.settle(0, refusal)
		return refusal, false
	}
	s.submit(frames, p, f)
	return nil, true
}

// takeSpilledFrame is takeFrame for one that takes no memory until the gate has room for it.
func (s *uploadStream) takeSpilledFrame(ctx context.Context, frames *wire.FrameReader, p *pending, spill *admission.Spill) (_ *wire.Refusal, goOn bool) {
	defer spill.Close()
	f, refusal := frames.Divert(spillFrame(spill))
	p.shard, p.revision, p.arrived = f.Shard, f.Revision, time.Now()
	s.owe(p)
	if refusal != nil {
		s.refuseFrame(frames, p, refusal)
		return refusal, false
	}
	defer s.admitted.TakeTurn()()
	if refusal := s.awaitRoom(ctx, p); refusal != nil {
		p.settle(0, refusal)
		return refusal, false
	}
	p.content = s.buffers.Get().(*[]byte)
	if f, refusal = frames.Read(*p.content); refusal != nil {
		s.admitted.Free(p.place, 0)
		s.refuseFrame(frames, p, refusal)
		return refusal, true
	}
	s.submit(frames, p, f)
	return nil, true
}

// refuseFrame is for one that could not be read.
func (s *uploadStream) refuseFrame(frames *wire.FrameReader, p *pending, refusal *wire.Refusal) {
	if refusal.Final && refusal.Reason != wire.UnknownFormat && frames.Classes() > s.shape.Classes {
		s.refuseWider(p, refusal)
	} else {
		p.settle(0, refusal)
	}
}

// awaitRoom holds no room if it refuses. The request must then end: to refuse the rest one by one would take as long as
// the link needs to bring them.
func (s *uploadStream) awaitRoom(ctx context.Context, p *pending) (refusal *wire.Refusal) {
	if err := s.api.node.Ready(); err != nil {
		return wire.AsRefusal(err)
	}
	// Room always comes: every upload that holds some is answered within the node's request timeout.
	p.place = s.admitted.Take(s.shape.ContentBytes())
	waited := p.place.At.Sub(p.arrived) > longWaitForRoom
	// What arrived whole counts even if the client has gone, unless others are waiting too. A client that has
	// left a crowded node is sending the same uploads to another, and all nodes fill the same links and disks.
	if waited && guard.HasLeft(ctx) {
		refusal = wire.Refuse(wire.Unavailable, "the request was closed while it waited for room")
	} else if waited { // the node may have been asked to stop meanwhile
		refusal = wire.AsRefusal(s.api.node.Ready())
	}
	if refusal != nil {
		s.admitted.Free(p.place, 0)
	}
	return refusal
}

func (s *uploadStream) submit(frames *wire.FrameReader, p *pending, f wire.Frame) {
	p.upload.Init(s.caller.Principal, frames.Classes(), f, p)
	p.upload.SetOrigin(&s.caller, s.framesRead-1)
	s.api.node.Submit(&p.upload)
}

func (s *uploadStream) writeAnswers(w http.ResponseWriter) {
	rc := http.NewResponseController(w)
	var lines []byte
	var renewed time.Time
	flush := func() {
		if len(lines) == 0 {
			return
		}
		if time.Since(renewed) > stallTimeout/16 {
			renewed = time.Now()
			_ = rc.SetWriteDeadline(renewed.Add(WriteTimeout)) // it must outlast a silent request, to end it cleanly
		}
		if _, err := w.Write(lines); err != nil || rc.Flush() != nil {
			_ = rc.SetReadDeadline(time.Now()) // nobody is listening, so stop reading too
		}
		lines = lines[:0]
	}
	for index := 0; ; index++ {
		if len(lines) > 8<<10 {
			flush()
		}
		for len(s.order) == 0 {
			flush()
			<-s.wake
		}
		p := <-s.order
		if p == nil {
			flush()
			return
		}
		for !p.answered.Load() {
			lines = s.appendPulse(lines)
			flush()
			<-s.wake
		}
		s.pulsed.noteAnswer()
		if p.refusal == nil {
			s.api.pulse.receipts.Add(1)
		}
		s.api.Metrics.Upload(p.arrived, p.refusal)
		if p.refusal == nil && p.upload.Retried() {
			s.api.node.Recent.Repeat(s.activityKey, s.caller.Name)
		} else {
			s.api.node.Recent.Upload(s.activityKey, s.caller.Name, p.arrived, p.refusal)
		}
		lines = s.appendAnswer(lines, index, p)
	}
}

// appendPulse writes a pulse, if one is due.
func (s *uploadStream) appendPulse(b []byte) []byte {
	switch {
	case !s.pulsed.due.CompareAndSwap(true, false):
		return b
	case s.api.sendsSitesAway():
		return append(b, wire.SlowPulse...)
	}
	return append(b, wire.Pulse...)
}

// appendAnswer writes a wire.Answer. Receipts are written by hand, being one for every upload;
// names need no escaping.
func (s *uploadStream) appendAnswer(b []byte, index int, p *pending) []byte {
	news := s.newPacing()
	if p.refusal != nil {
		refusal := p.refusal.Jittered()
		if refusal.Reason == wire.BadToken { // it is final for the token, and the upload may yet come with another
			refusal.Final, refusal.RetryAfterMs = false, 1
		}
		line, _ := json.Marshal(wire.Answer{
			Index: index, Shard: p.shard, Revision: p.revision, Refusal: refusal, Window: news.window, GatherMs: news.gatherMs,
		})
		return append(append(b, line...), '\n')
	}
	number := func(before string, n uint64) { b = strconv.AppendUint(append(b, before...), n, 10) }
	number(`{"index":`, uint64(index))
	number(`,"shard":`, uint64(p.shard))
	number(`,"revision":`, p.revision)
	b = wire.ReceiptID{Exchange: s.caller.Of, Shard: p.shard, Version: p.version, Site: s.caller.Name}.Append(append(b, `,"receipt":{"id":"`...))
	number(`","version":`, p.version)
	digest := p.upload.Digest()
	b = hex.AppendEncode(append(b, `,"digest":"`...), digest[:])
	b = append(b, `"}`...)
	if s.api.sendsSitesAway() {
		b = append(b, `,"slow":true`...)
	}
	if news.window > 0 {
		number(`,"window":`, uint64(news.window))
		number(`,"gather_ms":`, uint64(news.gatherMs))
	}
	return append(b, "}\n"...)
}
