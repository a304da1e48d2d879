package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/wire"
)

func userCommand() *cobra.Command {
	return parent("user", "Give people and jobs their own access", userAddCommand(), userListCommand(), userRotateCommand(), userRevokeCommand())
}

func newUserCredentials(c *client.Client, role wire.Role, name string) wire.Credentials {
	credentials := c.NewCredentials(role, name, wire.Exchange{})
	credentials.Exchange = nil
	return credentials
}

func userAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "add NAME --role ROLE --out FILE", Short: "Add a user and write its credentials", Args: console.Arguments(1),
		Long: `Add a user and write its credentials. The audit log names the user in all that it does. The roles are:

  viewer    sees the status, the dashboard, the metrics, the sites and the quality, but no labels or predictions
  auditor   also reads the audit log, the users, the consensus and every upload, and so can run "logitx verify"
  backup    takes backups, which hold everything, and sees the status
  admin     may do all of that, and change anything, users too

FILE has the only copy of the token. If the command is interrupted, repeat it: it carries on with that token.`,
		Example: "  logitx user add clinical-lead --role viewer --expires 90d --out clinical-lead.json",
	}
	role := requiredFlag(cmd, "role", "the user's `ROLE`: admin, auditor, viewer or backup")
	out := requiredFlag(cmd, "out", "the credentials `FILE` to write")
	// With this, a forgotten token ends by itself. It is off because a job would then stop. Turn it on for people. See journal/users.md.
	var expires optionalLifetime
	cmd.Flags().Var(&expires, "expires", "how long the token lasts, such as 90d or 36h (default for ever)")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		user := wire.NewUser{Name: args[0], Role: wire.Role(*role), Lifetime: wire.Duration(expires.lifetime)}
		hash, isNew, err := keep(*out, newUserCredentials(c, user.Role, user.Name))
		if err != nil {
			return err
		}
		user.TokenHash = hash
		if err := c.AddUser(ctx, user); err != nil {
			if isNew {
				discardIfRefused(err, *out)
			}
			return err
		}
		if err := tryToken(ctx, *out, c.Revoked()); wire.IsRefusal(err, wire.BadToken) {
			return fmt.Errorf("user %s was added, but its token has expired or been revoked\nNext: \"logitx user rotate\" gives it a new one", user.Name)
		}
		cmd.Printf("user %s has the role %s; its credentials are in %s\n", user.Name, user.Role, *out)
		return nil
	})
}

func userListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the users, with their roles and when their tokens expire", Args: console.Arguments(0)}
	asJSON := jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		users, err := c.Users(ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			return console.PrintJSON(cmd.OutOrStdout(), wire.Users{Users: users})
		}
		return console.PrintTable(cmd.OutOrStdout(), "USER,ROLE,STATE,EXPIRES", users, func(u wire.User) []any {
			expires := "never"
			if !u.Expires.IsZero() {
				expires = u.Expires.Format(time.RFC3339)
			}
			return []any{u.Name, u.Role, u.State, expires}
		})
	})
}

func userRotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "rotate NAME --out FILE", Short: "Give a user a new token, even after an expiry or a revocation; the old one ends at once", Args: console.Arguments(1),
	}
	out := requiredFlag(cmd, "out", "the credentials `FILE` to write or replace")
	var expires optionalLifetime
	cmd.Flags().Var(&expires, "expires", "how long the token lasts, or 0 for ever (default as long as the last one was given)")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		role, err := roleOfUser(ctx, c, args[0])
		if err != nil {
			return err
		}
		err = rotateFile(ctx, c, *out, newUserCredentials(c, role, args[0]), func(ctx context.Context, hash wire.Digest) error {
			change := wire.UserChange{TokenHash: hash}
			if cmd.Flags().Changed("expires") {
				change.Lifetime = new(wire.Duration(expires.lifetime))
			}
			return c.ChangeUser(ctx, args[0], change)
		})
		if err == nil {
			cmd.Printf("user %s has a new token, with the role %s; its credentials are in %s\n", args[0], role, *out)
		}
		return err
	})
}

func roleOfUser(ctx context.Context, c *client.Client, name string) (wire.Role, error) {
	users, err := c.Users(ctx)
	if err != nil {
		return "", err
	}
	for _, u := range users {
		if u.Name == name {
			return u.Role, nil
		}
	}
	return "", fmt.Errorf("there is no user %q\nNext: \"logitx user list\" has the names", name)
}

func userRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NAME", Short: "End a user's token, and its open requests, on every node at once", Args: console.Arguments(1)}
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if err := c.ChangeUser(ctx, args[0], wire.UserChange{Revoke: true}); err != nil {
			return err
		}
		cmd.Printf("user %s is revoked; \"rotate\" would give it a new token\n", args[0])
		return nil
	})
}
