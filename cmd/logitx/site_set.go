package main

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/sitelist"
	"github.com/lanternway/logitx/internal/wire"
)

func siteSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "set NAME --exchange X [--kind K] [--region R]", Args: console.Arguments(1),
		Short: "Change a site's kind or region",
		Long: `Change a site's kind or region. It keeps its credentials, and need do nothing.

The change holds for the site's later uploads. Those that are already accepted count as before until they are replaced
or stale, so no published version changes. A cap of positives that was the old kind's default becomes the new kind's.`,
		Example: "  logitx site set clinic-7 --exchange xray --region south",
	}
	exchange, f := exchangeFlag(cmd), cmd.Flags()
	kind := f.String("kind", "", "clinic or hospital")
	region := f.String("region", "", regionHelp+"; '' for none")
	cmd.MarkFlagsOneRequired("kind", "region")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) (err error) {
		var change wire.Amendment
		if f.Changed("kind") {
			if change.Kind, err = sitelist.Kind(*kind); err != nil {
				return err
			}
		}
		if f.Changed("region") {
			if *region, err = spellRegion(ctx, c, *exchange, *region, args[0]); err != nil {
				return err
			}
			change.Region = region
		}
		if err := c.AmendSite(ctx, *exchange, args[0], change); err != nil {
			return err
		}
		if change.Kind != "" {
			cmd.Printf("site %s is a %s in its later uploads\n", args[0], change.Kind)
		}
		if change.Region != nil {
			cmd.Printf("site %s is in region %q in its later uploads\n", args[0], *region)
		}
		return nil
	})
}

const regionHelp = "the `NAME` of its region, whose clinics share one voice and tend to go offline together"

// spellRegion gives a region as the exchange's other sites spell it.
func spellRegion(ctx context.Context, c *client.Client, exchange, typed, site string) (string, error) {
	if typed == "" {
		return "", nil
	}
	enrolled, err := c.Sites(ctx, exchange)
	others := slices.DeleteFunc(enrolled, func(s wire.Site) bool { return s.Name == site })
	return sitelist.RegionsOf(others).Spell(typed), err
}
