package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// Users lists the built-in administrator and the users.
func (c *Client) Users(ctx context.Context) ([]wire.User, error) {
	list, err := call[wire.Users](ctx, c, http.MethodGet, "/v1/users", nil)
	return list.Users, err
}

// AddUser adds a user, or finds that it exists with the same token.
func (c *Client) AddUser(ctx context.Context, user wire.NewUser) error {
	return c.Call(ctx, http.MethodPost, "/v1/users", user, nil)
}

// ChangeUser revokes or replaces a user's token.
func (c *Client) ChangeUser(ctx context.Context, name string, change wire.UserChange) error {
	return c.Call(ctx, http.MethodPatch, "/v1/users/"+url.PathEscape(name), change, nil)
}

// RecoverAdmin makes this client's token the built-in administrator's, on the authority's word.
func (c *Client) RecoverAdmin(ctx context.Context, signer *config.Signer, revokeAdmins bool) error {
	c.SignWith(signer)
	path := wire.RecoveryPath + wire.HashToken(c.credentials.Token).String()
	if revokeAdmins {
		path += "?" + wire.RevokeAdminsQuery
	}
	_, err := AtAnyNode(ctx, c, func(ctx context.Context, node int) ([]byte, error) {
		return c.commandAfter(ctx, wire.CommandPoint{}, node, http.MethodPut, path, nil)
	})
	return err
}
