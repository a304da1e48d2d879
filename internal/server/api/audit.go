package api

import (
	"cmp"
	"net/http"
	"strconv"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// changeAudit has no counterpart that reads: no route gives the audit's items or labels.
func (a *API) changeAudit(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var request wire.AuditRequest
	if err := readJSON(w, r, maxAdminBody, &request); err != nil {
		return err
	}
	leftOut, err := a.node.ChangeAudit(r.Context(), c, &request)
	if request.CheckRows == nil {
		return noContent(w, err)
	}
	return reply(w, wire.AuditAnswer{LeftOut: append([]wire.LeftOutColumn{}, leftOut...)}, err)
}

func (a *API) drawCheckRows(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	parts, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("parts"), "1"), 10, 64)
	if err != nil {
		return wire.Refuse(wire.Malformed, "parts is a whole number")
	}
	rows, err := a.node.DrawCheckRows(c, parts)
	return reply(w, rows, err)
}
