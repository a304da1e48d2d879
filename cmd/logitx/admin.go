package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

func adminCommand() *cobra.Command {
	rotate := &cobra.Command{
		Use: "rotate", Short: "Replace the administrator's token, in the cluster and in its credentials file", Args: console.Arguments(0),
		Long: `Replace the administrator's token, in the cluster and in its credentials file. Every other copy ends at once.
If the command is interrupted, repeat it: the new token waits in FILE.pending. A user's token expires when the old one would have.

A node that has not heard of this still shows the old token its status, its metrics and the plan of an override.
One with an empty disk goes by its file, so for admin.json the nodes' files beside it are changed too: copy them out.`,
	}
	return parent("admin", "Manage the administrator's own credentials", withClient(rotate, func(ctx context.Context, c *client.Client, _ []string) error {
		path := credentialsFile(rotate)
		var next wire.Credentials
		err := rewriteCredentials(rotate, func(present wire.Credentials) (err error) {
			if present.Token != c.Credentials().Token {
				return fmt.Errorf("another command has replaced the token in %s meanwhile, so this one has done nothing", path)
			}
			next, err = rotateAdmin(ctx, c, path, present)
			return err
		})
		if err != nil {
			return err
		}
		rotate.Printf("the administrator has a new token, in %s\n", path)
		if isUser(next) {
			return nil
		}
		renewed, err := client.New(next, client.Options{Revoked: c.Revoked()})
		if err != nil {
			return err
		}
		defer renewed.Close()
		s, err := lookUntilAnswered(ctx, renewed)
		if err != nil {
			return fmt.Errorf("the nodes' files still have the old token, since the cluster did not say which it is: %w", err)
		}
		noteInNodeFiles(rotate, s.Cluster, "shows its status to the new token alone", func(n *config.Node) { n.AdminTokenHash = wire.HashToken(next.Token) })
		return nil
	}), adminRecoverCommand())
}

// rotateAdmin replaces the token in the cluster, and then in the file at path, which the caller has locked.
func rotateAdmin(ctx context.Context, c *client.Client, path string, next wire.Credentials) (wire.Credentials, error) {
	pending := path + ".pending"
	next.Token = wire.NewToken()
	if err := config.CreateJSON(pending, next); err != nil && !errors.Is(err, fs.ErrExist) {
		return next, err
	}
	next, err := renewPending(pending, next, c.Credentials().Token)
	if err != nil {
		return next, err
	}
	// Once the operation has taken effect, a repeat of it is refused. Only the new token can tell.
	refused := c.RotateAdmin(ctx, wire.HashToken(next.Token))
	if err := tryToken(ctx, pending, c.Revoked()); err != nil {
		if wire.IsFinal(refused) { // the token has been ended since an earlier attempt, and a repeat needs another
			discardIfRefused(err, pending)
		}
		return next, cmp.Or(refused, err)
	}
	c.NoteOwnRotation(next.Token, refused != nil)
	return next, os.Rename(pending, path)
}

// renewPending keeps only the token of a file that an earlier attempt may have left, since the nodes may have moved since.
// It keeps not even that if it is the very token which is to be ended.
func renewPending(pending string, fresh wire.Credentials, toEnd string) (wire.Credentials, error) {
	earlier, err := config.LoadCredentials(pending)
	if err != nil {
		return fresh, err
	}
	if earlier.Token != toEnd {
		fresh.Token = earlier.Token
	}
	return fresh, config.WriteJSON(pending, fresh)
}
