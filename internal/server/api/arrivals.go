package api

import (
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/admission"
	"github.com/lanternway/logitx/internal/wire"
)

// A large frame holds memory for as long as its link takes to bring it, and a link that is lost takes a minute to time out.
// So such frames get only a part of the budget, and a silent sender gives way to one that has nothing.
const (
	// arrivingBytes leaves a token enough to read a shard of the largest shape.
	arrivingBytes = bufferBytes * 2 / 5
	// givesWayAfter is longer than a link that works stays silent, and leaves time for a receipt within 3 s.
	givesWayAfter = 2 * time.Second
	// timeToGiveWay lets the request that has been cut off release its memory.
	timeToGiveWay = 5 * time.Millisecond
)

// An arrival is the memory of the frame that a body is bringing. One of the usual size is too small to be charged.
type arrival struct {
	api    *API
	caller node.Caller
	body   *patientBody
	// share counts against arrivingBytes, and memory against the whole budget.
	share, memory admission.Reservation
}

func (a *API) newArrival(c node.Caller, body *patientBody) arrival {
	return arrival{api: a, caller: c, body: body, share: a.arriving.Reserve(c.Account()), memory: a.memory.Reserve(c.Account())}
}

// begin reserves for a frame, or returns a refusal that can be retried.
func (a *arrival) begin(bytes int) error {
	for {
		err := a.api.resize(&a.share, a.caller, bytes)
		if err == nil {
			err = a.api.resize(&a.memory, a.caller, bytes)
		}
		if err == nil {
			if bytes > admission.UnchargedBytes {
				a.body.senders = &a.api.senders
			}
			return nil
		}
		a.end()
		if wire.AsRefusal(err).Numbers["held"] > 0 || !a.api.senders.cutOffMostSilent() {
			return err
		}
		time.Sleep(timeToGiveWay)
	}
}

func (a *arrival) end() {
	a.body.senders = nil
	a.share.Release()
	a.memory.Release()
}

// awaitedSenders has the bodies that hold memory and are waiting for bytes, and since when. The zero value is ready.
type awaitedSenders struct {
	mu    sync.Mutex
	since map[*patientBody]time.Time
}

// await lists a body until done is called.
func (s *awaitedSenders) await(b *patientBody) (done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since == nil {
		s.since = map[*patientBody]time.Time{}
	}
	s.since[b] = time.Now()
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.since, b)
	}
}

// cutOffMostSilent is false if none has been silent for givesWayAfter. The sender's upload ends as on any cut link.
func (s *awaitedSenders) cutOffMostSilent() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var silent *patientBody
	earliest := time.Now().Add(-givesWayAfter)
	for b, since := range s.since {
		if since.Before(earliest) {
			silent, earliest = b, since
		}
	}
	if silent == nil {
		return false
	}
	delete(s.since, silent)
	_ = silent.rc.SetReadDeadline(time.Now()) // it fails only if the connection has ended
	return true
}
