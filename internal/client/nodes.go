package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/lanternway/logitx/internal/wire"
)

// PlaceNode adds or replaces a node. It returns once that is decided, before the node has caught up.
func (c *Client) PlaceNode(ctx context.Context, name string, p wire.Placement) error {
	_, err := c.ChangeNode(ctx, name, &p)
	return err
}

// RemoveNode takes a node out of the cluster, or finds that it is not in it.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	_, err := c.ChangeNode(ctx, name, nil)
	return err
}

// ChangeNode is PlaceNode or, with no placement, RemoveNode, for a caller that goes on to write the nodes' files.
func (c *Client) ChangeNode(ctx context.Context, name string, p *wire.Placement) (wire.Retirements, error) {
	path := "/v1/nodes/" + url.PathEscape(name)
	if p == nil {
		return call[wire.Retirements](ctx, c, http.MethodDelete, path, nil)
	}
	return call[wire.Retirements](ctx, c, http.MethodPut, path, p)
}

// OverrideAt asks one node, once, to go on without a lost majority, or only what that would mean.
func (c *Client) OverrideAt(ctx context.Context, node int, request wire.Override) (plan wire.OverridePlan, err error) {
	err = c.CallAt(ctx, node, http.MethodPost, "/v1/override", request, &plan)
	return plan, err
}
