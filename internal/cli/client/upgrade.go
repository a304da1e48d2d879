package client

import (
	"context"
	"errors"
	"net/http"

	"github.com/lanternway/logitx/internal/wire"
)

// Upgrade says how far an upgrade has come. It needs a node that has been upgraded.
func (c *Client) Upgrade(ctx context.Context) (wire.Upgrade, error) {
	return AtAnyNode(ctx, c, func(ctx context.Context, node int) (u wire.Upgrade, err error) {
		err = c.CallAt(ctx, node, http.MethodGet, "/v1/upgrade", nil, &u)
		return u, passOverOldNode(err)
	})
}

// Finalize raises the cluster to a level.
func (c *Client) Finalize(ctx context.Context, level wire.Level) error {
	_, err := AtAnyNode(ctx, c, func(ctx context.Context, node int) (struct{}, error) {
		return struct{}{}, passOverOldNode(c.CallAt(ctx, node, http.MethodPut, "/v1/upgrade", wire.Finalization{Level: level}, nil))
	})
	return err
}

// passOverOldNode has a request go on to the next node if this one lacks the route, even if most do.
func passOverOldNode(err error) error {
	if LacksRoute(err) {
		return errors.New("it runs a release from before levels")
	}
	return err
}
