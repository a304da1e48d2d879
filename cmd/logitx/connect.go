package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// credentialsFlag gives cmd the flag --credentials, and returns what loads them.
func credentialsFlag(cmd *cobra.Command) func() (wire.Credentials, error) {
	cmd.Flags().String("credentials", "", "the credentials `FILE` (default $LOGITX_CREDENTIALS)")
	return func() (wire.Credentials, error) {
		path := credentialsFile(cmd)
		if path == "" {
			return wire.Credentials{}, errors.New("no credentials: pass --credentials FILE, or export LOGITX_CREDENTIALS=DIR/admin.json")
		}
		return config.LoadCredentials(path)
	}
}

func credentialsFile(cmd *cobra.Command) string {
	return cmp.Or(cmd.Flag("credentials").Value.String(), os.Getenv("LOGITX_CREDENTIALS"))
}

// tryToken is nil if the cluster accepts the credentials in a file, or will once it is open.
func tryToken(ctx context.Context, path string, revoked *client.Revoked) error {
	credentials, err := config.LoadCredentials(path)
	if err != nil {
		return err
	}
	c, err := client.New(credentials, client.Options{Revoked: revoked})
	if err != nil {
		return err
	}
	defer c.Close()
	if credentials.Exchange == nil {
		_, err = c.Exchanges(ctx)
		return err
	}
	return c.TryMembership(ctx, credentials.Exchange.Name)
}

// withClient makes cmd run against a cluster, within a time limit.
func withClient(cmd *cobra.Command, run func(ctx context.Context, c *client.Client, args []string) error) *cobra.Command {
	return withPatientClient(cmd, func(ctx context.Context, c *client.Client, timeout time.Duration, args []string) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return run(ctx, c, args)
	})
}

// withPatientClient is for work that may take hours, and limits only how long it waits for the cluster.
func withPatientClient(cmd *cobra.Command, run func(ctx context.Context, c *client.Client, timeout time.Duration, args []string) error) *cobra.Command {
	load := credentialsFlag(cmd)
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "how long to keep trying")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		credentials, err := load()
		if err != nil {
			return err
		}
		unsaved := unsavedActs(cmd)
		c, err := client.New(credentials, client.Options{Revoked: client.LearnRevoked(cmd.Context(), credentialsFile(cmd), credentials), Unsaved: unsaved})
		if err != nil {
			return err
		}
		defer c.Close()
		err = run(cmd.Context(), c, *timeout, args)
		return errors.Join(err, unsaved.Await(cmd.Context(), *timeout, err == nil && changesWhatIsSaved(cmd)))
	}
	return cmd
}
