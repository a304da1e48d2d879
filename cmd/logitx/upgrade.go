package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/wire"
)

func upgradeCommand() *cobra.Command {
	cmd := parent("upgrade", "Follow an upgrade of the nodes, and finalize it", upgradeStatusCommand(), finalizeCommand())
	cmd.Long = `Follow an upgrade of the nodes, and finalize it.

A cluster follows one level of the rules, whichever releases its nodes run. Install a new release on one node at a time.
The level stays as it was, and any node can go back, until you finalize.`
	return cmd
}

func upgradeStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show each node's release, and whether a node can still go back", Args: console.Arguments(0)}
	asJSON := jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		u, err := c.Upgrade(ctx)
		if err != nil {
			return err
		}
		return printUpgrade(cmd, u, *asJSON)
	})
}

func finalizeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "finalize", Short: "Switch the cluster to the newest level of the rules, for good", Args: console.Arguments(0),
		Long: `Switch the cluster to the newest level of the rules, for good. Every node must be running a release that knows that level,
whether it votes or not. Sites go on uploading, and published versions keep their labels. Repeating the command is harmless.

From level 3, sites and readers that run logitx 0.1 or 0.2 are refused until they are updated. If the nodes have heard any,
the command names them and does nothing, unless you pass --refuse-old-clients.

Afterwards no node can go back to an earlier level, so take a backup first.
If the command gets no answer it may still take effect: repeat it, or ask "logitx upgrade status", before you take a node back.`,
	}
	asJSON := jsonFlag(cmd)
	refuseOld := cmd.Flags().Bool("refuse-old-clients", false, "go on although some sites or readers still run logitx 0.1 or 0.2")
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		u, err := c.Upgrade(ctx)
		if err != nil {
			return err
		}
		if u.Level < u.NewestLevel && !u.CanFinalize {
			return errors.New(strings.Join(u.Summary, "\n"))
		}
		if len(u.OutdatedClients) > 0 && !*refuseOld {
			return fmt.Errorf("%s\nNothing has been done.\nNext: update those, or repeat this with --refuse-old-clients", strings.Join(u.Summary, "\n"))
		}
		if err := c.Finalize(ctx, u.NewestLevel); err != nil {
			return err
		}
		u, err = awaitLevel(ctx, c, u.NewestLevel)
		if err != nil {
			return err
		}
		return printUpgrade(cmd, u, *asJSON)
	})
}

// awaitLevel finds any node that was taken back just after it had said that it knew the level. Such a node has stopped.
func awaitLevel(ctx context.Context, c *client.Client, level wire.Level) (wire.Upgrade, error) {
	behind := []string{"any node"}
	for {
		if u, err := c.Upgrade(ctx); err == nil {
			behind = nil
			for _, n := range u.Nodes {
				if n.Level < level {
					behind = append(behind, n.Name)
				}
			}
			if len(behind) == 0 {
				return u, nil
			}
		}
		if !pace.Sleep(ctx, 100*time.Millisecond) {
			return wire.Upgrade{}, fmt.Errorf("the cluster has risen to level %d, but that has not been confirmed by %s\n"+
				`Next: see "logitx status". A node that has been given an earlier release stops, and needs this one again`, level, strings.Join(behind, " or "))
		}
	}
}

func printUpgrade(cmd *cobra.Command, u wire.Upgrade, asJSON bool) error {
	if asJSON {
		return console.PrintJSON(cmd.OutOrStdout(), u)
	}
	cmd.Printf("%s\n\n", strings.Join(u.Summary, "\n"))
	return console.PrintTable(cmd.OutOrStdout(), "NODE,STATE,RELEASE,LEVEL,NEWEST LEVEL", u.Nodes, func(n wire.NodeUpgrade) []any {
		if n.State == wire.NodeUnreachable {
			return []any{n.Name, n.State, "-", "-", "-"}
		}
		return []any{n.Name, n.State, releaseOf(n.Build), n.Level, n.NewestLevel}
	})
}

// releaseOf also names the releases from before levels, which do not name themselves.
func releaseOf(b wire.Build) string { return cmp.Or(b.Release, "0.1") }
