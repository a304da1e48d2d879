package api

import (
	"cmp"
	"fmt"
	"math"
	"net/http"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/metrics"
	"github.com/lanternway/logitx/internal/wire"
)

func (a *API) readLog(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	index, indexErr := numberIn(r, "after")
	hash, hashErr := numberIn(r, "hash")
	acts, actsErr := numberIn(r, "acts")
	if err := cmp.Or(indexErr, hashErr, actsErr); err != nil {
		return err
	}
	if !r.URL.Query().Has("after") {
		index = math.MaxUint64 // no log has that, so the answer says where this one ends
	}
	batch, err := a.node.ReadLog(r.Context(), c, wire.LogPosition{Index: index, Hash: hash}, acts)
	if err != nil {
		return err
	}
	return send(w, wire.MediaLog, batch.Encode())
}

func (a *API) announceLogBackup(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	return noContent(w, a.node.AnnounceLogBackup(c))
}

func (a *API) noteLogSaved(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var saved wire.SavedLog
	if err := readJSON(w, r, maxSiteBody, &saved); err != nil {
		return err
	}
	if saved.AuditEntries == 0 {
		return wire.Refuse(wire.Malformed, "the body needs the history, acts and clock_ms of the last batch that has been saved")
	}
	return noContent(w, a.node.NoteLogSaved(c, saved))
}

func (a *API) awaitLogSaved(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	incarnation, incarnationErr := numberIn(r, "history")
	acts, actsErr := numberIn(r, "acts")
	if err := cmp.Or(incarnationErr, actsErr); err != nil {
		return err
	}
	if incarnation > math.MaxUint32 {
		return wire.Refuse(wire.Malformed, "history must be below 2^32")
	}
	return noContent(w, a.node.AwaitSaved(c, wire.AuditPoint{Incarnation: uint32(incarnation), AuditEntries: acts}))
}

func (a *API) stopLogBackup(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	return noContent(w, a.node.Administer(c, exchange.AdminOp{StopLogBackup: &struct{}{}}))
}

// withLaterConfirmation heeds wire.ConfirmHeader.
func withLaterConfirmation(c node.Caller, w http.ResponseWriter, r *http.Request) node.Caller {
	if r.Header.Get(wire.ConfirmHeader) == wire.ConfirmLater {
		c.ConfirmsLater = func(p wire.AuditPoint) {
			w.Header().Set(wire.UnsavedHeader, fmt.Sprintf("history=%d&acts=%d", p.Incarnation, p.AuditEntries))
		}
	}
	return c
}

func (a *API) reportLogBackup(r metrics.Report) {
	var b wire.LogBackup
	var intact bool
	a.node.Machine.View(func(s *exchange.State) {
		b = *cmp.Or(s.DescribeLogBackup(), &b)
		intact = s.CheckIntact() == nil
	})
	if !intact {
		return
	}
	r.Flag("log_backup_in_use", "1 while an administrator's acts are confirmed only once the log backup has them.", b.InUse)
	r.Flag("log_backup_interrupted", "1 from a restore or an override until the log backup is begun again, or turned off.", b.Interrupted)
	r.Gauge("log_backup_lag_seconds", "How far the log backup is behind, on the ledger's clock. It is 0 if none is in use.", b.LagS)
}
