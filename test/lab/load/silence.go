package load

import (
	"sync"
	"time"
)

// Silence is a stretch of time in which an online site was owed an answer and got none.
type Silence struct {
	Span
	// Site is the name of the site that waited.
	Site string
	// LinkTime is how much of such a wait the site's link explains when it loses no packet.
	LinkTime time.Duration
	// Losses holds the times, Merged, in which the link was recovering from a lost packet.
	Losses []Span
}

// Without returns the pieces of s that lie outside holes, which must be Merged. Each piece keeps the whole
// LinkTime, because after an outage of its link or of the cluster a site has to connect and send again.
func (s Silence) Without(holes []Span) []Silence {
	var pieces []Silence
	for _, span := range s.Span.Without(holes) {
		pieces = append(pieces, Silence{Span: span, Site: s.Site, LinkTime: s.LinkTime, Losses: s.Losses})
	}
	return pieces
}

// Gap is the part of the silence that the link does not explain, and for which the cluster is to blame.
func (s Silence) Gap() time.Duration {
	var lossless time.Duration
	for _, span := range s.Span.Without(s.Losses) {
		lossless += span.Length()
	}
	return max(0, lossless-s.LinkTime)
}

// linkTime is the most that a link which loses nothing adds to one wait for an answer.
//
// Usually the site may have to connect, and then sends one frame on each of its streams; the frames behind
// those are answered as they arrive, and so do not lengthen the silence. A site that had to send an upload
// again has also asked whether it counted, and had inFlight uploads queued on its link before it could tell.
func (g *group) linkTime(frameBytes int, sentAgain bool, inFlight int) time.Duration {
	roundTrips := 3 // TCP's handshake, TLS's handshake, and the upload with its answer
	frames := g.stripes
	if sentAgain {
		roundTrips++
		frames += min(inFlight, g.path.Window(frameBytes))
	}
	if g.scoreBytes > 0 {
		roundTrips += 3 // a model is scored first, on a connection of its own
	}
	return time.Duration(roundTrips)*g.path.RTT + g.path.Time(frames*frameBytes+g.scoreBytes)
}

// lossLog remembers when one site's link was recovering from lost packets.
type lossLog struct {
	mu     sync.Mutex
	losses [][2]time.Time
}

func (log *lossLog) add(sent, resent time.Time) {
	log.mu.Lock()
	defer log.mu.Unlock()
	log.losses = append(log.losses, [2]time.Time{sent, resent})
}

// spans returns the losses, Merged, on the clock of a run that began at start.
func (log *lossLog) spans(start time.Time) []Span {
	log.mu.Lock()
	defer log.mu.Unlock()
	spans := make([]Span, len(log.losses))
	for i, loss := range log.losses {
		spans[i] = Span{loss[0].Sub(start), loss[1].Sub(start)}
	}
	return Merged(spans)
}
