package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/lanternway/logitx/internal/network/guard"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// smallBodyBytes is the most that is likely to be on its way already when a request is refused.
	smallBodyBytes = 64 << 10
	// timeToHangUp is how long a refused sender has to read its refusal and go, before its body is read after all.
	timeToHangUp = 250 * time.Millisecond
	// drainTimeout and maxDrainedBytes bound the reading of a body that will not be used.
	drainTimeout    = time.Second
	maxDrainedBytes = 8 << 20
)

// patientBody reads a request's body. It gives up on a sender that is silent for longer than idleTimeout,
// or that has fallen that far behind slowestBytesPerS.
type patientBody struct {
	w           http.ResponseWriter
	r           *http.Request
	rc          *http.ResponseController
	idleTimeout time.Duration
	// The sender's pace is that of the bytes received since began.
	began    time.Time
	received int
	// renewed is when the deadlines were last moved, and behind is how far behind the sender was then.
	renewed time.Time
	behind  time.Duration
	over    bool // no more can come
}

func patiently(w http.ResponseWriter, r *http.Request) *patientBody {
	if routed, ok := w.(*response); ok {
		w = routed.ResponseWriter // abandon needs net/http's own
	}
	return &patientBody{w: w, r: r, rc: http.NewResponseController(w), idleTimeout: stallTimeout}
}

// restart judges the sender's pace afresh from the next read. A stream of uploads may last for days, so each of its frames is timed by itself.
func (b *patientBody) restart() {
	b.began = time.Time{}
	b.received = 0
	if b.behind > b.slack() {
		b.renewed = time.Time{} // the deadline in force was shortened for the frame before
	}
}

// slack is how long the deadlines are left where they are.
func (b *patientBody) slack() time.Duration { return b.idleTimeout / 16 }

// renewDeadlines gives the sender time for more. It does so only now and then, as moving a deadline costs more than reading the clock.
func (b *patientBody) renewDeadlines() {
	now := time.Now()
	if b.began.IsZero() {
		b.began = now
	}
	if now.Sub(b.renewed) <= b.slack() {
		return
	}
	b.renewed = now
	b.behind = max(now.Sub(b.began)-timeFor(b.received), 0)
	_ = b.rc.SetReadDeadline(now.Add(b.idleTimeout + b.slack() - b.behind))
	// A body may take longer than WriteTimeout, and what is written after it must not find the deadline passed.
	_ = b.rc.SetWriteDeadline(now.Add(WriteTimeout))
}

func (b *patientBody) Read(p []byte) (int, error) {
	b.renewDeadlines()
	n, err := b.r.Body.Read(p)
	b.received += n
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
	b.idleTimeout = drainTimeout
	b.renewed = time.Time{}
	b.restart()
	_, _ = io.CopyN(io.Discard, b, maxDrainedBytes)
}

// skipArrivedBody discards a small body, and says whether all of it had arrived. The connection can then take another request.
func skipArrivedBody(w http.ResponseWriter, r *http.Request) bool {
	// The deadline is for a sender that has not finished, whose refusal must not wait.
	const wait = 10 * time.Millisecond
	if r.ContentLength < 0 || r.ContentLength > smallBodyBytes || r.Header.Get("Expect") != "" {
		return false
	}
	if _, err := r.Body.Read(nil); err != nil {
		return err == io.EOF // the route has read it, and a deadline would now end net/http's watch on the connection
	}
	rc := patiently(w, r).rc
	_ = rc.SetReadDeadline(time.Now().Add(wait))
	_, err := io.Copy(io.Discard, r.Body)
	_ = rc.SetReadDeadline(time.Time{}) // as in Read
	return err == nil
}

// dismiss follows the refusal of a whole request. It keeps the body off the link, where it would hold up other
// refusals and the retries at other nodes. Left unread, it waits on the sender's side.
func (b *patientBody) dismiss() {
	if size := b.r.ContentLength; 0 < size && size <= smallBodyBytes {
		b.drain()
		return
	}
	_ = b.rc.Flush()
	// A site that is refused calls again at once. If its last connection kept the memory of a request
	// meanwhile, the two together would be more than the port has for each site.
	if socket, farewell := guard.TakeOver(b.w, b.r, nil); socket != nil {
		go seeOff(socket, farewell)
	} else {
		b.drain()
	}
}

// seeOff gives a refused sender time to go, and otherwise discards its body as drain does.
func seeOff(socket net.Conn, farewell []byte) {
	defer socket.Close()
	time.Sleep(timeToHangUp)
	// A sender that has hung up answers our last word with a reset, and drops the rest.
	// One that has not is still sending, and reads only afterwards.
	began := time.Now()
	_ = socket.SetWriteDeadline(began.Add(drainTimeout))
	_, err := socket.Write(farewell)
	discarded := make([]byte, 4<<10)
	for received := 0; err == nil && received < maxDrainedBytes; {
		behind := max(time.Since(began)-timeFor(received), 0)
		_ = socket.SetReadDeadline(time.Now().Add(drainTimeout - behind))
		var n int
		n, err = socket.Read(discarded)
		received += n
	}
}

// skipToNearEnd discards the rest of a body if that has arrived, or nearly. Its sender has then finished, and may send its
// next request on the connection, which must therefore not be closed. A longer rest must stay off the link.
func (b *patientBody) skipToNearEnd() {
	const (
		wait     = 100 * time.Millisecond
		maxBytes = 1 << 20
	)
	if b.over {
		return
	}
	_ = b.rc.SetReadDeadline(time.Now().Add(wait))
	_, err := io.CopyN(io.Discard, b.r.Body, maxBytes)
	b.over = err == io.EOF
	if b.over {
		_ = b.rc.SetReadDeadline(time.Time{}) // as in Read
	}
}

// refuseNextRequest ends a response of which some lines have been flushed, although its request has not ended.
//
// The connection must then be closed, and the response's header has said that it may be kept. A client that has finished
// sending may so use it again. Its request would wait behind the rest of the body, so the refusal is sent without waiting for it.
// A client that has no further request takes it as the end of the connection.
func (b *patientBody) refuseNextRequest(refusal *wire.Refusal) (done bool) {
	const lastChunk = "0\r\n\r\n"
	const timeToRead = 500 * time.Millisecond // closing on unread bytes resets the connection
	if b.over || b.r.Close || !b.r.ProtoAtLeast(1, 1) {
		return false
	}
	body, _ := json.Marshal(refusal) // plain data
	words := fmt.Appendf([]byte(lastChunk), "HTTP/1.1 %d %s\r\nConnection: close\r\nCache-Control: %s\r\nRetry-After: 1\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s",
		refusal.Status, refusal.Title, noCache[0], wire.MediaProblem, len(body), body)
	socket, farewell := guard.TakeOver(b.w, b.r, words)
	if socket == nil {
		return false
	}
	go func() {
		defer socket.Close()
		_ = socket.SetWriteDeadline(time.Now().Add(timeToRead))
		_, _ = socket.Write(farewell)
		time.Sleep(timeToRead)
	}()
	return true
}

// abandon lets a response that has begun end at once, though more of the body may be on its way.
func (b *patientBody) abandon() {
	if b.over {
		return
	}
	_ = b.rc.SetReadDeadline(time.Now())
	// The rest must not pass for the next request. It is too late for a header, but passing a limit also closes the connection.
	_, _ = io.ReadAll(http.MaxBytesReader(b.w, io.NopCloser(strings.NewReader(".")), 0))
}
