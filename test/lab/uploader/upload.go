package uploader

import (
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// Upload is one upload for an Uploader to see through. Its content is asked for only when it is
// about to be sent, so a long backlog takes little memory.
type Upload struct {
	Shard      uint32
	Revision   uint64
	Generation uint32
	// Verbatim is for testing a cluster with bad input: the frame is never looked up, and any answer to it is the last.
	Verbatim bool
	Body     Body

	turn uint64 // its place in the order of submission
}

// Body is the caller's side of an Upload. Its methods may be called from several goroutines at once.
type Body interface {
	// AppendFrame appends the upload as wire.AppendFrame does. The encoding is for values that are worth packing.
	AppendFrame(dst []byte, encoding wire.Encoding) []byte
	Digest() wire.Digest
	// Tried reports each sending and each lookup once it is over.
	Tried(Attempt)
}

// Attempt is one sending or lookup of an upload at one node.
type Attempt struct {
	Node       int
	Sent, Done time.Time
	Lookup     bool
	// Answer is nil if none came; then Err says why, and the upload may or may not have counted.
	Answer *wire.Answer
	Err    error
	// Last is set on exactly one attempt, after which the Uploader has done with the upload. Its answer is a receipt,
	// a final refusal, or one that sets the upload aside. The caller may submit such an upload again once things have changed.
	Last bool
}

func isLast(a *wire.Answer) bool { return a.Receipt != nil || wire.IsDecided(a.Refusal) }

// checkAnswer makes sure that a is an answer to up, at this index of its request.
func checkAnswer(a *wire.Answer, index int, up *Upload) error {
	if (a.Receipt == nil) == (a.Refusal == nil) {
		return client.Garbledf("answer %d is not exactly one of a receipt and a refusal", index)
	}
	// A node that could not read a frame's header cannot say whose it was.
	anonymous := a.Refusal != nil && a.Revision == 0
	if a.Index != index || !anonymous && (a.Shard != up.Shard || a.Revision != up.Revision) {
		return client.Garbledf("answer %d, to shard %d of revision %d, names index %d, shard %d and revision %d",
			index, up.Shard, up.Revision, a.Index, a.Shard, a.Revision)
	}
	return nil
}

// Path is what a site knows of its link. The zero value is a fast one nearby.
type Path struct {
	// BytesPerS is 0 for no limit.
	BytesPerS float64
	// RTT includes the link's jitter.
	RTT time.Duration
}

// Time is how long so many bytes take to enter the link.
func (p Path) Time(bytes int) time.Duration {
	if p.BytesPerS == 0 {
		return 0
	}
	return time.Duration(float64(bytes) / p.BytesPerS * float64(time.Second))
}

// isLong is true of a path whose round trips take a large part of the 3 s that a failover has.
func (p Path) isLong() bool { return p.RTT >= 100*time.Millisecond }

// isQuickerToResend says whether the link takes no longer over so many bytes than over a question about them.
func (p Path) isQuickerToResend(bytes int) bool { return p.Time(bytes) <= p.RTT }

// slowAnswer is longer than a cluster takes to answer while it keeps up.
const slowAnswer = 500 * time.Millisecond

// answerBytes is about the size of a refusal, which for a small upload takes the link longer than its frame.
const answerBytes = 400

// Window is the most frames of this size that may be unanswered, whatever a node allows. On a slow link it is enough to stay busy through
// TCP's own queue, a lost packet and a slow answer, and no more, because a failed node wastes what is in flight.
func (p Path) Window(frameBytes int) int {
	const (
		maxBytes  = 4 << 20
		maxFrames = 1024
	)
	bytes := float64(maxBytes)
	if p.BytesPerS > 0 {
		bytes = min(bytes, p.BytesPerS*(8*p.RTT+slowAnswer).Seconds())
	}
	return min(int(bytes)/max(frameBytes, answerBytes)+2, maxFrames)
}
