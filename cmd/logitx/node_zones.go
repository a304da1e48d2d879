package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
)

func setZonesCommand() *cobra.Command {
	zoneOf := map[string]string{}
	cmd := &cobra.Command{
		Use: "set-zones NAME@ZONE...", Short: "Give zones to a cluster that has none, while it serves",
		Long: `Make each node of a cluster of 3 or 5 the first of a zone of its own: a rack, room or building that does not fail
together with the others. Nothing is copied or restarted, and no file changes. Then "logitx node add NAME HOST@ZONE"
gives a zone more nodes, which divide its uploads.

A zone cannot be renamed or dropped afterwards, except by restoring a backup. This needs the set-up directory, with
authority.json, and a finalized upgrade. If the command gets no answer, repeat it.`,
		Example: "  logitx node set-zones node1@north node2@east node3@south --dir setup",
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return console.Misuse(cmd, fmt.Errorf("usage: %s", cmd.UseLine()))
			}
			for _, arg := range args {
				name, zone, _ := strings.Cut(arg, "@")
				if name == "" || zone == "" {
					return console.Misuse(cmd, fmt.Errorf("%q is not a node's name and a zone, such as node1@north", arg))
				}
				if zoneOf[name] != "" {
					return console.Misuse(cmd, fmt.Errorf("%q is named twice", name))
				}
				zoneOf[name] = zone
			}
			return nil
		},
	}
	setUp := setUpFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if _, err := beginChange(ctx, c, setUp()); err != nil {
			return err
		}
		if err := c.SetZones(ctx, zoneOf); err != nil {
			return err
		}
		cmd.Printf("The cluster has zones: %s. Give each zone more nodes with \"logitx node add NAME HOST@ZONE\".\n", strings.Join(args, ", "))
		return nil
	})
}
