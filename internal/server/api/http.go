package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/lanternway/logitx/internal/network/guard"
	"github.com/lanternway/logitx/internal/server/admission"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// stallTimeout is how long a client may neither send nor take a byte. Satellite links stall for many seconds.
	stallTimeout = 60 * time.Second
	// slowestBytesPerS is the pace that a body or an answer must keep, once it has used up that allowance.
	// It is a twentieth of the slowest link that sites have, since several requests share a link that loses packets.
	slowestBytesPerS = 1600
	// pieceBytes is how much of an answer is written under one deadline. A caller that stops reading is dropped
	// after the time for one piece, however long the whole answer may take.
	pieceBytes = 32 << 10

	// ReadTimeout and WriteTimeout are the deadlines that every request starts with. They bound what net/http does by
	// itself, such as discarding a body that no route reads. A route moves them for as long as its caller makes progress.
	ReadTimeout  = stallTimeout
	WriteTimeout = 2 * stallTimeout

	maxSiteBody  = 1 << 20
	maxAdminBody = 16 << 20
)

// refusalOf counts the refusal for an error, and jitters its wait.
func (a *API) refusalOf(r *http.Request, err error) *wire.Refusal {
	refusal := wire.AsRefusal(err)
	if refusal == nil {
		a.log.Error("request failed", "route", r.Pattern, "error", err)
		refusal = wire.Refuse(wire.Unavailable, "the node could not answer")
	}
	a.Metrics.Refused(refusal.Reason)
	if refusal.Final {
		return refusal
	}
	return refusal.Jittered()
}

func (a *API) refuse(w http.ResponseWriter, r *http.Request, err error) {
	refusal := a.refusalOf(r, err)
	h := w.Header()
	if !refusal.Final {
		h.Set("Retry-After", strconv.FormatInt((refusal.RetryAfterMs+999)/1000, 10))
	}
	if refusal.Reason == wire.BadToken {
		h.Set("WWW-Authenticate", "Bearer")
	}
	// A site that is refused for now calls again, and a node that is short of time has none for a handshake each time.
	unread := r.ContentLength != 0 && (refusal.Final || !guard.IsVouched(r.Context()) || !skipArrivedBody(w, r))
	if unread {
		// Else net/http would first read on in the body, and a stream's sender is waiting for us.
		h.Set("Connection", "close")
	}
	body, _ := json.Marshal(refusal) // plain data
	write(w, refusal.Status, wire.MediaProblem, append(body, '\n'))
	if unread {
		patiently(w, r).dismiss()
	}
}

// timeFor is how long the slowest caller takes for so many bytes.
func timeFor(bytes int) time.Duration {
	return time.Duration(bytes) * (time.Second / slowestBytesPerS)
}

// allowTimeToSend gives the caller time to take so many bytes, starting now.
func allowTimeToSend(w http.ResponseWriter, bytes int) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(stallTimeout + timeFor(bytes)))
}

// writeInPieces writes b to body, which leads to w, and fails once the caller stops making progress.
func writeInPieces(w http.ResponseWriter, body io.Writer, b []byte) (written int, err error) {
	for piece := range slices.Chunk(b, pieceBytes) {
		if err := giveWay(w, len(piece)); err != nil {
			return written, err
		}
		allowTimeToSend(w, len(piece))
		n, err := body.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// piecewise is writeInPieces as an io.Writer.
type piecewise struct{ w http.ResponseWriter }

func (p piecewise) Write(b []byte) (int, error) { return writeInPieces(p.w, p.w, b) }

// write sends a whole answer whose memory is accounted for, or too small to matter.
func write(w http.ResponseWriter, status int, media string, body []byte) {
	writeHeader(w, status, media, len(body))
	_, _ = writeInPieces(w, w, body) // a client that has gone will ask again
}

func writeHeader(w http.ResponseWriter, status int, media string, length int) {
	// The node may have turned slow while the request waited. A site takes an answer without that word for a sign that it is only busy.
	if r, routed := w.(*response); routed && r.advisesAll != nil {
		advise(w, r.advisesAll)
	}
	w.Header()["Content-Type"] = []string{media}
	w.Header()["Content-Length"] = []string{strconv.Itoa(length)}
	w.WriteHeader(status)
}

// send answers with 200. It keeps the body, in memory or on the disk, until the caller has taken it, and refuses if it cannot.
// Nothing else may keep a large body alive meanwhile.
func send(w http.ResponseWriter, media string, body []byte) error {
	if err := reserve(w, cap(body)); err != nil {
		return err
	}
	spill := spillAnswer(w, body)
	if spill == nil {
		write(w, http.StatusOK, media, body)
		return nil
	}
	defer spill.Close()
	writeHeader(w, http.StatusOK, media, spill.Len())
	// An answer that falls short of its length ends the connection, and the client asks again.
	_, _ = io.CopyBuffer(piecewise{w}, spill, make([]byte, admission.UnchargedBytes))
	return nil
}

// reply sends v as JSON, unless there is an error to return.
func reply(w http.ResponseWriter, v any, err error) error {
	if err != nil {
		return err
	}
	body, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return send(w, "application/json", append(body, '\n'))
}

func noContent(w http.ResponseWriter, err error) error {
	if err == nil {
		allowTimeToSend(w, 0)
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// readBody reads a whole body into memory, which it reserves as the bytes arrive. Announcing a length reserves nothing.
func readBody(w http.ResponseWriter, r *http.Request, limit int64) ([]byte, error) {
	const firstBytes = 1 << 10
	from := patiently(w, r)
	body := make([]byte, 0, firstBytes)
	for {
		if len(body) == cap(body) {
			size := min(2*len(body), int(limit)+1)
			spill, err := placeToWait(w, size, int(limit)+1)
			if err != nil {
				return nil, err
			}
			if spill != nil {
				return readBodyThrough(w, spill, io.MultiReader(bytes.NewReader(body), from), limit)
			}
			body = append(make([]byte, 0, size), body...)
		}
		n, err := from.Read(body[len(body):cap(body)])
		body = body[:len(body)+n]
		switch {
		case int64(len(body)) > limit:
			return nil, refuseLongBody(limit)
		case err == io.EOF:
			return body, nil
		case err != nil:
			return nil, refuseBody(err)
		}
	}
}

// readBodyThrough takes memory for a body only once all of it is in the spill.
func readBodyThrough(w http.ResponseWriter, spill *admission.Spill, from io.Reader, limit int64) ([]byte, error) {
	defer spill.Close()
	if err := spill.Fill(io.LimitReader(from, limit+1)); err != nil {
		return nil, refuseBody(err)
	}
	if int64(spill.Len()) > limit {
		return nil, refuseLongBody(limit)
	}
	if err := reserve(w, spill.Len()); err != nil {
		return nil, err
	}
	body := make([]byte, spill.Len())
	if _, err := io.ReadFull(spill, body); err != nil {
		return nil, refuseBody(err)
	}
	return body, nil
}

func refuseLongBody(limit int64) *wire.Refusal {
	return wire.Refuse(wire.TooLarge, "the body is over %d bytes", limit).With("limit", uint64(limit))
}

func readJSON(w http.ResponseWriter, r *http.Request, limit int64, v any) error {
	body, err := readBody(w, r, limit)
	if err != nil {
		return err
	}
	return decodeJSON(w, body, v)
}

func decodeJSON(w http.ResponseWriter, body []byte, v any) (err error) {
	if err := reserve(w, decodedBytes(body)); err != nil {
		return err
	}
	// A misspelt setting must not quietly become a default that can never be changed.
	d := json.NewDecoder(bytes.NewReader(body))
	d.DisallowUnknownFields()
	if err = d.Decode(v); err == nil && d.More() {
		err = errors.New("more follows the object")
	}
	if err != nil {
		return wire.Refuse(wire.Malformed, "the body is not the JSON expected: %.200s", err)
	}
	return nil
}

func pathNumber(r *http.Request, name string, bits int) (uint64, error) {
	n, err := strconv.ParseUint(r.PathValue(name), 10, bits)
	if err != nil {
		return 0, wire.Refuse(wire.Malformed, "%s %.40q is not a whole number of at most %d bits", name, r.PathValue(name), bits)
	}
	return n, nil
}
