package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/client"
	"github.com/lanternway/logitx/internal/manifest"
)

func manifestCommand() *cobra.Command {
	return parent("manifest", "Name a reference set's items by their hashes, and pin an exchange to them",
		manifestBuildCommand(),
		manifestPinCommand(),
	)
}

func manifestBuildCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "build FOLDER --items-per-shard N", Args: arguments(1),
		Short: "Hash the items in a folder, and write its manifest",
		Long: `Hash the items in FOLDER, and write FOLDER/` + manifest.Folder + `, which is handed out with them.
The items are in the order of their paths, or of the rows of --csv. No cluster is needed.`,
		Example: `  logitx manifest build reference --items-per-shard 500 --match '*.png'
  logitx manifest build reference/images --items-per-shard 500 --csv entries.csv --column 'Image Index'`,
	}
	f := cmd.Flags()
	f.SortFlags = false
	itemsPerShard := f.Uint32("items-per-shard", 0, "how many items each shard has")
	shards := f.Uint32("shards", 0, "take only the items that fill this many shards")
	match := f.String("match", "*", "take only files whose names match this `PATTERN`")
	table := f.String("csv", "", "a `FILE` that lists the items' paths from FOLDER, in order")
	column := f.String("column", "path", "the `HEADING` of the paths in --csv")
	asJSON := jsonFlag(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("items-per-shard"))
	cmd.MarkFlagsMutuallyExclusive("match", "csv")
	list := func(root string) ([]string, error) {
		if *table == "" {
			return manifest.ListFolder(root, *match)
		}
		file, err := os.Open(*table)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return manifest.ListCSV(file, *column)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		items, err := list(args[0])
		if err != nil {
			return err
		}
		if wanted := uint64(*shards) * uint64(*itemsPerShard); wanted > uint64(len(items)) {
			return fmt.Errorf("%d shards need %d items, and there are %d", *shards, wanted, len(items))
		} else if wanted > 0 {
			items = items[:wanted]
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "hashing %d items\n", len(items))
		built, err := manifest.Build(cmd.Context(), args[0], items, int(*itemsPerShard))
		if err != nil {
			return err
		}
		return printManifest(cmd.OutOrStdout(), built, *asJSON)
	}
	return cmd
}

func manifestPinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "pin FOLDER --exchange X", Args: arguments(1),
		Short: "Pin an exchange to the manifest in a folder",
		Long: `Pin an exchange to the manifest in FOLDER, for good. Repeating the same command is harmless.
The cluster keeps only the manifest's digest, so back up the folder.`,
	}
	name, asJSON := exchangeFlag(cmd), jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		m, err := manifest.Describe(args[0])
		if err != nil {
			return err
		}
		x, err := c.Exchange(ctx, *name)
		if err != nil {
			return err
		}
		if m.Shards != int(x.Shards) || m.ItemsPerShard != int(x.ItemsPerShard) {
			return fmt.Errorf("the manifest has %d shards of %d items, and exchange %s has %d of %d",
				m.Shards, m.ItemsPerShard, x.Name, x.Shards, x.ItemsPerShard)
		}
		if err := c.Pin(ctx, x.Name, m.Digest); err != nil {
			return err
		}
		return printManifest(cmd.OutOrStdout(), m, *asJSON)
	})
}

func printManifest(w io.Writer, m manifest.Summary, asJSON bool) error {
	if asJSON {
		return printJSON(w, m)
	}
	_, err := fmt.Fprintf(w, "manifest %s: %d shards of %d items\n", m.Digest, m.Shards, m.ItemsPerShard)
	return err
}
