package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

func adminRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "recover --dir DIR", Short: "Replace a lost or stolen admin.json, with the set-up directory alone", Args: console.Arguments(0),
		Long: `Give the built-in administrator a new token, and write DIR/admin.json. The old token ends at once.
It needs no credentials: only authority.json and the nodes' files in DIR, and a cluster that has a majority.
If the nodes show your own certificates, the new file trusts the issuer in DIR/public-ca.pem, or else what the old file did, or else the system's.

Users keep their tokens. After a theft, read "logitx audit-log" and "logitx user list" for what the thief has done.
Administrators whom a thief has added can bring each other back, so --revoke-admins ends all their tokens in the same step.`,
	}
	dir := requiredFlag(cmd, "dir", "the set-up `DIR`, which has authority.json")
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "how long to keep trying")
	revokeAdmins := cmd.Flags().Bool("revoke-admins", false, "also revoke every user who has the role admin")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		signer, err := config.LoadSigner(*dir)
		if err != nil {
			return err
		}
		path := filepath.Join(*dir, "admin.json")
		unsaved := unsavedActs(cmd)
		replace := func() error {
			hash, err := recoverAdmin(ctx, signer, path, *revokeAdmins, unsaved)
			if err != nil {
				return err
			}
			cmd.Printf("the administrator has a new token, in %s\n", path)
			if _, err := config.EditNodes(*dir, signer.Cluster, func(n *config.Node) { n.AdminTokenHash = hash }); err != nil {
				return fmt.Errorf("the nodes' files still have the old token: %w", err)
			}
			cmd.Printf("The nodes' files in %s have changed: copy them out, so that a node with an empty disk also knows the new token.\n", *dir)
			return nil
		}
		// Other commands lock the file, but two recoveries may have none to lock.
		err = withSetUpLock(ctx, *dir, func() error {
			if _, err := os.Stat(path); err != nil {
				return replace()
			}
			return withLock(ctx, path, replace)
		})
		return errors.Join(err, unsaved.Await(cmd.Context(), *timeout, err == nil))
	}
	return cmd
}

// recoverAdmin replaces the file at path only once the new token works. A repeat goes on with the token of an
// attempt that got no answer, since that request may yet arrive.
func recoverAdmin(ctx context.Context, signer *config.Signer, path string, revokeAdmins bool, unsaved *client.Unsaved) (wire.Digest, error) {
	fresh, err := config.NewAdminCredentials(filepath.Dir(path), signer.Cluster)
	if err != nil {
		return wire.Digest{}, err
	}
	pending := path + ".recovered" // not .pending, which may have the only copy of an interrupted rotation's token
	earlier, err := config.LoadCredentials(pending)
	present, _ := config.LoadCredentials(path) // it may be lost or damaged
	if _, absent := os.Stat(config.IssuerFile(filepath.Dir(path))); absent != nil && strings.Contains(present.CA, fresh.CA) {
		fresh.CA = present.CA
	}
	isRepeat := err == nil && earlier.Token != present.Token
	if isRepeat {
		fresh.Token = earlier.Token
	}
	hash := wire.HashToken(fresh.Token)
	if err := config.WriteJSON(pending, fresh); err != nil {
		return hash, err
	}
	c, err := client.New(fresh, client.Options{Revoked: client.LearnRevoked(ctx, path, fresh), Unsaved: unsaved})
	if err != nil {
		return hash, err
	}
	defer c.Close()
	if err = c.RecoverAdmin(ctx, signer, revokeAdmins); err == nil {
		_, err = c.Exchanges(ctx)
	}
	if err == nil { // which has ended the token of an interrupted rotation too
		return hash, errors.Join(os.RemoveAll(path+".pending"), os.Rename(pending, path))
	}
	if wire.IsFinal(err) && os.Remove(pending) == nil && isRepeat { // that token has been replaced since
		return recoverAdmin(ctx, signer, path, revokeAdmins, unsaved)
	}
	return hash, err
}

// isUser is false of the built-in administrator's credentials, whose token is the only one that belongs in the nodes' files.
func isUser(c wire.Credentials) bool { return c.Name != wire.BuiltInAdmin && c.Name != "" }

// noteAdminToken gives the file of a new node the built-in administrator's present token.
func noteAdminToken(dir, cluster, node string, caller wire.Credentials) (err error) {
	hash := wire.HashToken(caller.Token)
	if isUser(caller) {
		if hash, err = config.AdminTokenHashBeside(dir, cluster, node); err != nil {
			return err
		}
	}
	_, err = config.EditNodes(dir, cluster, func(n *config.Node) {
		if n.Name == node || !isUser(caller) {
			n.AdminTokenHash = hash
		}
	})
	return err
}
