package client

import (
	"context"
	"fmt"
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
	_, err := c.EndNode(ctx, name, 0)
	return err
}

// EndNode is RemoveNode for a caller that has the node's file, and so knows the succession of its certificate.
func (c *Client) EndNode(ctx context.Context, name string, succession uint64) (wire.Retirements, error) {
	return call[wire.Retirements](ctx, c, http.MethodDelete, fmt.Sprintf("/v1/nodes/%s?succession=%d", url.PathEscape(name), succession), nil)
}

// ChangeNode is PlaceNode for a caller that goes on to write the nodes' files.
func (c *Client) ChangeNode(ctx context.Context, name string, p *wire.Placement) (wire.Retirements, error) {
	return call[wire.Retirements](ctx, c, http.MethodPut, "/v1/nodes/"+url.PathEscape(name), p)
}

// OverrideAt asks one node, once, to go on without a lost majority, or only what that would mean.
func (c *Client) OverrideAt(ctx context.Context, node int, request wire.Override) (plan wire.OverridePlan, err error) {
	err = c.CallAt(ctx, node, http.MethodPost, "/v1/override", request, &plan)
	return plan, err
}
