package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
)

func openCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "open", Short: "Let sites and readers in, after a restore or an override", Args: console.Arguments(0),
		Long: `Let sites and readers in, after a restore or an override. Until then they keep their work and wait, and no generation ends.

First repeat what was undone, with the usual commands. "logitx status" says from when that may be, and "logitx audit-log"
shows what the cluster has. Above all, repeat revocations, withdrawals and erasures.
Classes and shards that you append while the cluster is closed are taken to be the very ones that were undone. Append new ones afterwards.

It is harmless to open a cluster that is open.`,
	}
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		if err := c.Open(ctx); err != nil {
			return err
		}
		cmd.Println(`The cluster is open to sites and readers. "logitx status" says if any of them still wait.`)
		return nil
	})
}
