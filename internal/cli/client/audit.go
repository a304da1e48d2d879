package client

import (
	"context"
	"fmt"
	"net/http"

	"github.com/lanternway/logitx/internal/wire"
)

// DrawCheckRows asks for validation items to mix into a table of audit items, which will be loaded in so many files.
func (c *Client) DrawCheckRows(ctx context.Context, exchange string, parts int) (wire.CheckRows, error) {
	return call[wire.CheckRows](ctx, c, http.MethodGet, fmt.Sprintf("%s/audit/check-rows?parts=%d", ExchangePath(exchange), parts), nil)
}

// ChangeAudit adds labels to an exchange's audit, or removes them. It gives the columns that their check rows have kept out.
func (c *Client) ChangeAudit(ctx context.Context, exchange string, request wire.AuditRequest) ([]wire.LeftOutColumn, error) {
	path := ExchangePath(exchange) + "/audit"
	if request.CheckRows == nil {
		return nil, c.Call(ctx, http.MethodPatch, path, request, nil)
	}
	answer, err := call[wire.AuditAnswer](ctx, c, http.MethodPatch, path, request)
	return answer.LeftOut, err
}
