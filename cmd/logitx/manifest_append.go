package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/manifest"
	"github.com/lanternway/logitx/internal/wire"
)

func manifestAppendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "append FOLDER", Args: console.Arguments(1),
		Short: "List a folder's new items as further shards of its manifest",
		Long: `Hash the items in FOLDER that its manifest does not list yet, and add them to it as further shards.
Then run "logitx manifest pack", and "logitx manifest pin", which appends the shards to the exchange.`,
		Example: "  logitx manifest append reference --match '*.png'",
	}
	shards := cmd.Flags().Uint32("shards", 0, "take only the items that fill this many more shards")
	chosen := newItemFlags(cmd)
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		before, err := manifest.Describe(args[0])
		if err != nil {
			return err
		}
		items, err := chosen.list(cmd, args[0])
		if err != nil {
			return err
		}
		if items, err = manifest.Unlisted(args[0], items); err != nil {
			return err
		}
		if len(items) == 0 {
			return fmt.Errorf("the manifest already lists every such item in %s", args[0])
		}
		if items, err = firstShards(items, *shards, uint32(before.ItemsPerShard)); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "hashing %d items\n", len(items))
		after, err := manifest.Append(cmd.Context(), args[0], items, before.ItemsPerShard, chosen.with...)
		if err != nil {
			return err
		}
		return manifestReport{Summary: after}.print(cmd.OutOrStdout(), *asJSON)
	}
	return cmd
}

// firstShards gives the items that fill so many shards, or all of them for 0.
func firstShards(items []string, shards, itemsPerShard uint32) ([]string, error) {
	switch wanted := uint64(shards) * uint64(itemsPerShard); {
	case wanted > uint64(len(items)):
		return nil, fmt.Errorf("%d shards need %d items, and there are %d", shards, wanted, len(items))
	case wanted > 0:
		return items[:wanted], nil
	}
	return items, nil
}

// isExtendedBy says whether pinning a manifest would append shards to an exchange.
func isExtendedBy(x wire.Exchange, m manifest.Summary) bool {
	return x.Manifest != wire.Digest{} && m.Shards > int(x.Shards) && m.ItemsPerShard == int(x.ItemsPerShard)
}

// pinOrExtend pins an exchange to the manifest in root, which may go on from the one that it is pinned to.
func pinOrExtend(ctx context.Context, c *client.Client, x wire.Exchange, root string, m manifest.Summary, small *wire.SmallCopy, features *wire.Digest) error {
	if m.Digest == x.ExtendedManifest {
		return nil
	}
	if !isExtendedBy(x, m) {
		return c.Pin(ctx, x.Name, m.Digest)
	}
	begins, err := manifest.DigestOfFirst(root, int(x.Shards))
	if err != nil {
		return err
	}
	if begins != x.WholeManifest() {
		return fmt.Errorf("the first %d shards of the manifest are not those that exchange %s is pinned to\n"+
			`Next: put back the pinned manifest, and list the new items with "logitx manifest append"`, x.Shards, x.Name)
	}
	if small == nil && x.SmallCopy != (wire.SmallCopy{}) {
		return fmt.Errorf("exchange %s has a small copy of its items, and %s has none\n"+`Next: run "logitx manifest pack --small", and then this`, x.Name, root)
	}
	extension := &wire.ManifestExtension{Digest: m.Digest, Extends: begins}
	_, err = c.ChangeExchange(ctx, x.Name, wire.ExchangeChange{Shards: uint32(m.Shards), Manifest: extension, SmallCopy: small, Features: features})
	return err
}
