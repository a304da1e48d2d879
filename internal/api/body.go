package api

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/lanternway/logitx/internal/guard"
	"github.com/lanternway/logitx/internal/pace"
)

const (
	// Window is how much of a body a sender may have on its way before the node can refuse it.
	// A cut-off node refuses thousands.
	Window = 64 << 10
	// timeToHangUp is how long a refused sender has to read its refusal and go, before its body is read after all.
	timeToHangUp = 250 * time.Millisecond
)

// patientBody reads a request's body. It gives up on a sender that is silent, however slow it may be otherwise.
type patientBody struct {
	w        http.ResponseWriter
	r        *http.Request
	rc       *http.ResponseController
	patience time.Duration
	renewed  time.Time
	over     bool // no more can come
}

func patiently(w http.ResponseWriter, r *http.Request) *patientBody {
	return &patientBody{w: w, r: r, rc: http.NewResponseController(w), patience: silence}
}

func (b *patientBody) Read(p []byte) (int, error) {
	// Moving a deadline costs more than reading the clock.
	if time.Since(b.renewed) > b.patience/16 {
		b.renewed = time.Now()
		_ = b.rc.SetReadDeadline(b.renewed.Add(b.patience + b.patience/16))
	}
	n, err := b.r.Body.Read(p)
	b.over = err == io.EOF || errors.Is(err, io.ErrUnexpectedEOF)
	if err == io.EOF {
		// net/http now watches the connection, and would take a passed deadline for a client that has gone.
		_ = b.rc.SetReadDeadline(time.Time{})
	}
	return n, err
}

// drain reads a little more of a body that will not be used. Closing on unread bytes would reset the
// connection, and a client that reads only after it has sent would never see its answers.
func (b *patientBody) drain() {
	_ = b.rc.Flush()
	if b.r.Header.Get("Expect") != "" {
		_ = b.rc.SetReadDeadline(time.Now().Add(time.Second)) // net/http reads on, and no body may come
		return
	}
	b.patience, b.renewed = time.Second, time.Time{}
	_, _ = io.CopyN(io.Discard, b, 8<<20)
}

// dismiss follows the refusal of a whole request. It keeps the body off the link, where it would hold up other
// refusals and the retries at other nodes. Left unread, it waits on the sender's side.
func (b *patientBody) dismiss() {
	if size := b.r.ContentLength; 0 < size && size <= Window {
		b.drain()
		return
	}
	_ = b.rc.Flush()
	pace.Sleep(b.r.Context(), timeToHangUp)
	if b.r.ProtoMajor != 1 {
		return // which resets the stream. Had we done so at once, curl would have dropped the refusal's text.
	}
	// A sender that has hung up answers our last word with a reset, and drops the rest.
	// One that has not is still sending, and reads only afterwards.
	guard.CloseWrite(b.r.Context())
	b.drain()
}

// abandon lets a response that has begun end at once, though more of the body may be on its way.
func (b *patientBody) abandon() {
	if b.over || b.r.ProtoMajor != 1 {
		return
	}
	_ = b.rc.SetReadDeadline(time.Now())
	// The rest must not pass for the next request. It is too late for a header, but passing a limit also closes the connection.
	_, _ = io.ReadAll(http.MaxBytesReader(b.w, io.NopCloser(strings.NewReader(".")), 0))
}
