package api

import (
	"net/http"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// changeAudit has no counterpart that reads: no route gives the audit's items or labels.
func (a *API) changeAudit(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var change wire.AuditChange
	if err := readJSON(w, r, maxAdminBody, &change); err != nil {
		return err
	}
	return noContent(w, a.node.ChangeAudit(r.Context(), c, &change))
}
