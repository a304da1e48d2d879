package api

import (
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	// A stream gets a pulse once quietLooks in a row have found it owed an answer and given nothing. That is well within
	// the second for which a client waits. A node that is kept from running makes fewer looks, and so rightly seems silent.
	lookEvery  = 200 * time.Millisecond
	quietLooks = 3
	// trustedPulses is how many a stream gets in a row while this node gives nobody a receipt. Its site then tries another.
	trustedPulses = 2
	// Each look may begin a confirmation, so pulses are punctual while one takes as long as a client waits.
	// A node that is further behind has gaps between them, and its sites rightly leave.
	mostConfirming = int(time.Second / lookEvery)
)

// A pulse tells the sites that are waiting for answers that this node is only busy. Otherwise each would connect again
// to find that out, and the handshakes of thousands would keep the node busy.
type pulse struct {
	// confirm returns nil once a majority has shown that this node is up to date.
	confirm func() error
	// slow says whether this node advises its clients to leave.
	slow func() bool
	// receipts counts those that the node has given on any stream, and scores the models that it has answered for.
	receipts, scores atomic.Uint64

	mu      sync.Mutex
	streams map[*pulsed]struct{}
	running bool
}

// pulsed is what the pulse knows of one stream.
type pulsed struct {
	// owed counts the frames that have arrived and have no answer yet.
	owed atomic.Int32
	// quiet counts the looks since the last answer or pulse, at which some were owed.
	quiet atomic.Int32
	// pulses counts those since the last answer.
	pulses atomic.Int32
	// advised is true if it has had a pulse since the node last turned slow. It is guarded by pulse.mu.
	advised bool
	// awaitsScore is true of a request for one. Its progress is then the node's count of scores, and not of receipts.
	awaitsScore bool
	// progressSeen is that count at the last pulse.
	progressSeen uint64
	// due is set, before wake is called, when the stream should send a pulse.
	due  atomic.Bool
	wake func()
}

func (s *pulsed) noteAnswer() {
	s.owed.Add(-1)
	s.quiet.Store(0)
	s.pulses.Store(0)
}

func (s *pulsed) send() {
	s.due.Store(true)
	s.wake()
}

// add gives a stream pulses until remove is called.
func (p *pulse) add(s *pulsed) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.running {
		p.running = true
		p.streams = map[*pulsed]struct{}{}
		go p.run()
	}
	p.streams[s] = struct{}{}
}

func (p *pulse) remove(s *pulsed) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.streams, s)
}

// run returns once there are no streams.
func (p *pulse) run() {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	confirmed, confirming := make(chan error, mostConfirming), 0
	for {
		select {
		case <-ticker.C:
			anyQuiet, running := p.look()
			if !running {
				return
			}
			if anyQuiet && confirming < mostConfirming {
				confirming++
				go func() { confirmed <- p.confirm() }()
			}
		case err := <-confirmed:
			confirming--
			if err == nil {
				p.beat()
			}
		}
	}
}

func (p *pulse) look() (anyQuiet, running bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	slow := p.slow()
	for s := range p.streams {
		isQuiet := s.owed.Load() > 0 && s.quiet.Add(1) >= quietLooks
		anyQuiet = anyQuiet || isQuiet
		s.advised = s.advised && slow
		// The advice waits for no majority. A slow node may get none, and its last pulse would hold the site meanwhile.
		if slow && !s.advised && (isQuiet || s.pulses.Load() > 0) {
			s.advised = true
			s.send()
		}
	}
	p.running = len(p.streams) > 0
	return anyQuiet, p.running
}

func (p *pulse) beat() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for s := range p.streams {
		progress := p.receipts.Load()
		if s.awaitsScore {
			progress = p.scores.Load()
		}
		if s.quiet.Load() >= quietLooks && (s.pulses.Load() < trustedPulses || s.progressSeen < progress) {
			s.progressSeen = progress
			s.pulses.Add(1)
			s.quiet.Store(0)
			s.send()
		}
	}
}

// whileScoring runs score, and meanwhile writes pulses for as long as the node answers other sites' scores. All sites send
// one when a generation begins, and a site that heard nothing would have a second node make the same fit.
// It returns whether any pulse was written, and with it the response's headers.
func (p *pulse) whileScoring(w http.ResponseWriter, score func()) (pulsing bool) {
	due := make(chan struct{}, 1)
	s := &pulsed{awaitsScore: true, progressSeen: p.scores.Load(), wake: func() {
		select {
		case due <- struct{}{}:
		default:
		}
	}}
	s.owed.Store(1)
	s.pulses.Store(trustedPulses) // none is given on trust, since the model's uploads have their own wait still to come
	var writing sync.WaitGroup
	writing.Go(func() {
		for range due {
			if p.slow() {
				continue // the site had better leave
			}
			if !pulsing {
				w.Header().Set("Content-Type", wire.MediaAnswers)
				w.Header().Set("X-Accel-Buffering", "no")
				w.Header().Set(wire.PulseHeader, "1")
				pulsing = true
			}
			allowTimeToSend(w, len(wire.Pulse))
			_, _ = io.WriteString(w, wire.Pulse) // a site that has gone will send its predictions again
			_ = http.NewResponseController(w).Flush()
		}
	})
	defer writing.Wait()
	defer close(due)
	p.add(s)
	defer p.remove(s)
	score()
	return
}

// replyToScore gives the outcome of score as any other, unless pulses have come before it. It is then the last line.
func (a *API) replyToScore(w http.ResponseWriter, r *http.Request, score func() (wire.SiteStatus, error)) error {
	var siteStatus wire.SiteStatus
	var err error
	run := func() {
		if siteStatus, err = score(); err == nil {
			a.pulse.scores.Add(1)
		}
	}
	if r.Header.Get(wire.PulseHeader) == "" {
		run()
	} else if a.pulse.whileScoring(w, run) {
		var last any = siteStatus
		if err != nil {
			last = map[string]*wire.Refusal{"refusal": a.refusalOf(r, err)}
		}
		line, _ := json.Marshal(last)                  // plain data
		_, _ = writeInPieces(w, w, append(line, '\n')) // as for a pulse
		return nil
	}
	return reply(w, siteStatus, err)
}
