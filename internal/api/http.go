package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	// silence is how long a client may neither send nor take a byte. Satellite links stall for many seconds.
	silence = 60 * time.Second

	maxSiteBody  = 1 << 20
	maxAdminBody = 16 << 20
)

func (a *API) refuse(w http.ResponseWriter, r *http.Request, err error) {
	refusal := wire.AsRefusal(err)
	if refusal == nil {
		a.log.Error("request failed", "route", r.Pattern, "error", err)
		refusal = wire.Refuse(wire.Unavailable, "the node could not answer")
	}
	a.Metrics.Refused(refusal.Reason)
	h := w.Header()
	if !refusal.Final {
		refusal = refusal.Jittered()
		h.Set("Retry-After", strconv.FormatInt((refusal.RetryAfterMs+999)/1000, 10))
	}
	if refusal.Reason == wire.BadToken {
		h.Set("WWW-Authenticate", "Bearer")
	}
	if r.ContentLength != 0 && r.ProtoMajor == 1 {
		// Else net/http would first read on in the body, and a stream's sender is waiting for us.
		h.Set("Connection", "close")
	}
	body, _ := json.Marshal(refusal) // plain data
	send(w, refusal.Status, wire.MediaProblem, append(body, '\n'))
	if r.ContentLength != 0 {
		patiently(w, r).dismiss()
	}
}

// allowTimeToSend gives a slow link time for all the bytes, at a tenth of the slowest speed that sites have.
func allowTimeToSend(w http.ResponseWriter, bytes int) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(silence + time.Duration(bytes/3200)*time.Second))
}

func send(w http.ResponseWriter, status int, media string, body []byte) {
	allowTimeToSend(w, len(body))
	w.Header()["Content-Type"] = []string{media}
	w.Header()["Content-Length"] = []string{strconv.Itoa(len(body))}
	w.WriteHeader(status)
	_, _ = w.Write(body) // a client that has gone will ask again
}

// reply sends v as JSON, unless there is an error to return.
func reply(w http.ResponseWriter, v any, err error) error {
	if err != nil {
		return err
	}
	body, err := json.Marshal(v)
	if err == nil {
		send(w, http.StatusOK, "application/json", append(body, '\n'))
	}
	return err
}

func noContent(w http.ResponseWriter, err error) error {
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

func readJSON(w http.ResponseWriter, r *http.Request, limit int64, v any) error {
	body, err := io.ReadAll(io.LimitReader(patiently(w, r), limit+1))
	if err != nil {
		return wire.Refuse(wire.CutStream, "the body ended early: %v", err)
	}
	if int64(len(body)) > limit {
		return wire.Refuse(wire.TooLarge, "the body is over %d bytes", limit).With("limit", uint64(limit))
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
