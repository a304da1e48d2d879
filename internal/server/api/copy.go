package api

import (
	"cmp"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func (a *API) export(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	params := r.URL.Query()
	uploads, uploadsErr := strconv.ParseBool(cmp.Or(params.Get("uploads"), "false"))
	shard, shardErr := strconv.ParseUint(cmp.Or(params.Get("shard"), "0"), 10, 32)
	number, numberErr := strconv.ParseUint(cmp.Or(params.Get("version"), "0"), 10, 64)
	if cmp.Or(uploadsErr, shardErr, numberErr) != nil || number != 0 && !params.Has("shard") {
		return wire.Refuse(wire.Malformed, "uploads is true or false, shard and version are whole numbers, and a version needs a shard")
	}
	q := node.ExportQuery{Number: number, Uploads: uploads}
	if params.Has("shard") {
		q.Shard = new(uint32(shard))
	}
	admitted, refusal := a.exports.Open(c.Account(), w, func() { _ = http.NewResponseController(w).SetWriteDeadline(time.Now()) })
	if refusal != nil {
		return refusal
	}
	defer admitted.Close()
	return a.node.Export(c, q, newLongAnswer(w, r, admitted, wire.MediaExport))
}

func (a *API) backup(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	allowMissing, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get("allow_missing"), "false"))
	if err != nil {
		return wire.Refuse(wire.Malformed, "allow_missing is true or false")
	}
	return a.node.Backup(c, newLongAnswer(w, r, w, wire.MediaBackup), allowMissing)
}

func (a *API) revocations(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	list, err := a.node.Revocations(c)
	return reply(w, list, err)
}

// longAnswer gives up on a client that takes nothing, however long the whole may take.
type longAnswer struct {
	w     http.ResponseWriter
	body  io.Writer // leads to w
	media string

	request *http.Request
	// toldAt is when the client last heard of progress.
	toldAt time.Time
}

func newLongAnswer(w http.ResponseWriter, r *http.Request, body io.Writer, media string) *longAnswer {
	return &longAnswer{w: w, body: body, media: media, request: r, toldAt: time.Now()}
}

// Prepared implements node.PatientWriter.
func (l *longAnswer) Prepared(percent int) error {
	if time.Since(l.toldAt) >= time.Second && l.request.Header.Get(wire.HeaderProgress) != "" {
		l.toldAt = time.Now()
		allowTimeToSend(l.w, 0)
		l.w.Header().Set(wire.HeaderProgress, strconv.Itoa(percent))
		l.w.WriteHeader(http.StatusProcessing)
		l.w.Header().Del(wire.HeaderProgress)
	}
	return l.request.Context().Err()
}

func (l *longAnswer) Write(b []byte) (int, error) {
	l.w.Header().Set("Content-Type", l.media)
	return writeInPieces(l.w, l.body, b)
}
