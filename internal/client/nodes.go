package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/lanternway/logitx/internal/wire"
)

// PlaceNode adds or replaces a node. It returns once that is decided, before the node has caught up.
func (c *Client) PlaceNode(ctx context.Context, name string, p wire.Placement) error {
	return c.Call(ctx, http.MethodPut, "/v1/nodes/"+url.PathEscape(name), p, nil)
}

// RemoveNode takes a node out of the cluster, or finds that it is not in it.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodDelete, "/v1/nodes/"+url.PathEscape(name), nil, nil)
}

// OverrideAt asks one node, once, to go on without a lost majority, or only what that would mean.
func (c *Client) OverrideAt(ctx context.Context, node int, request wire.Override) (plan wire.OverridePlan, err error) {
	err = c.CallAt(ctx, node, http.MethodPost, "/v1/override", request, &plan)
	return plan, err
}
