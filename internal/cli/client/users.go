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
func (c *Client) RecoverAdmin(ctx context.Context, signer *config.Signer) error {
	_, err := AtAnyNode(ctx, c, func(ctx context.Context, node int) (struct{}, error) {
		var after wire.CommandPoint // with no valid token, only a refusal can tell the present one
		for {
			err := c.recoverAdminAt(ctx, node, signer, after)
			if !wire.IsRefusal(err, wire.Overtaken) {
				return struct{}{}, err
			}
			after = overtakenAt(err)
		}
	})
	return err
}

func (c *Client) recoverAdminAt(ctx context.Context, node int, signer *config.Signer, after wire.CommandPoint) error {
	hash := wire.HashToken(c.credentials.Token)
	signature, err := signer.Sign(wire.SignedRecovery(hash, after.String()))
	if err != nil {
		return err
	}
	r, err := c.NewRequest(ctx, node, http.MethodPut, wire.RecoveryPath+hash.String(), nil)
	if err != nil {
		return err
	}
	r.Header.Set(wire.AfterHeader, after.String())
	r.Header.Set(wire.AuthorityHeader, signature)
	answer, err := c.Send(r)
	if err != nil {
		return err
	}
	return answer.Body.Close()
}
