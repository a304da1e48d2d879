package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	nodesPath    = "/v1/nodes/"
	zonesPath    = "/v1/zones"
	overridePath = "/v1/override"
)

// SignWith has the authority consent to this client's changes of nodes and overrides. It must come before them.
func (c *Client) SignWith(signer *config.Signer) { c.signer = signer }

// sign adds the authority's consent to a request that is otherwise complete, if it needs that.
func (c *Client) sign(r *http.Request, body []byte) error {
	if c.signer == nil {
		return nil
	}
	whole := wire.WholeRequest(r, c.credentials.Token, body)
	if path := whole.Path; path != overridePath && path != zonesPath && !strings.HasPrefix(path, nodesPath) && !strings.HasPrefix(path, wire.RecoveryPath) {
		return nil
	}
	signature, err := c.signer.Sign(whole)
	r.Header.Set(wire.SignatureHeader, signature)
	return err
}

// PlaceNode adds or replaces a node. It returns once that is decided, before the node has caught up.
func (c *Client) PlaceNode(ctx context.Context, name string, p wire.Placement) error {
	_, err := c.ChangeNode(ctx, name, &p)
	return err
}

// RemoveNode takes a node out of the cluster, or finds that it is not in it.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	_, err := c.EndNode(ctx, name, 0, 0)
	return err
}

// EndNode is RemoveNode for a caller that knows the succession of the node's certificate, and has seen an epoch of the membership.
func (c *Client) EndNode(ctx context.Context, name string, succession, epoch uint64) (wire.Retirements, error) {
	path := fmt.Sprintf("%s%s?succession=%d&epoch=%d", nodesPath, url.PathEscape(name), succession, epoch)
	return call[wire.Retirements](ctx, c, http.MethodDelete, path, nil)
}

// ChangeNode is PlaceNode for a caller that goes on to write the nodes' files.
func (c *Client) ChangeNode(ctx context.Context, name string, p *wire.Placement) (wire.Retirements, error) {
	return call[wire.Retirements](ctx, c, http.MethodPut, fmt.Sprintf("%s%s?epoch=%d", nodesPath, url.PathEscape(name), p.Epoch), p)
}

// SetZones makes each node of a cluster without zones the first of the zone that zoneOf has for its name.
func (c *Client) SetZones(ctx context.Context, zoneOf map[string]string) error {
	return c.Call(ctx, http.MethodPut, zonesPath, wire.NewZones{ZoneOf: zoneOf}, nil)
}

// OverrideAt asks one node, once, to go on without a lost majority, or only what that would mean.
func (c *Client) OverrideAt(ctx context.Context, node int, request wire.Override) (plan wire.OverridePlan, err error) {
	answer, err := c.commandAfter(ctx, wire.CommandPoint{}, node, http.MethodPost, overridePath, request)
	if err == nil {
		err = json.Unmarshal(answer, &plan)
	}
	return plan, err
}
