package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/base/words"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/manifest"
	"github.com/lanternway/logitx/internal/wire"
)

func manifestCommand() *cobra.Command {
	return parent("manifest", "Name a reference set's items by their hashes, and pin an exchange to them",
		manifestBuildCommand(),
		manifestAppendCommand(),
		manifestValidationCommand(),
		manifestPinCommand(),
		manifestPackCommand(),
	)
}

// itemFlags say which files of a folder are its items.
type itemFlags struct {
	match, table, column string
	with                 []string
}

func newItemFlags(cmd *cobra.Command) *itemFlags {
	var items itemFlags
	f := cmd.Flags()
	f.StringVar(&items.match, "match", "*", "take only files whose names match this `PATTERN`")
	f.StringVar(&items.table, "csv", "", "a `FILE` that lists the items' paths from FOLDER, in order")
	f.StringVar(&items.column, "column", "path", "the `HEADING` of the paths in --csv")
	f.StringSliceVar(&items.with, "with", nil, "each item also has the files of its name with these `EXTENSIONS`; a WFDB header's signal files need no mention")
	cmd.MarkFlagsMutuallyExclusive("match", "csv")
	return &items
}

func (items *itemFlags) list(cmd *cobra.Command, root string) ([]string, error) {
	if items.table != "" {
		return manifest.ListCSV(items.table, items.column)
	}
	found, err := manifest.ListFolder(root, items.match)
	warnOfFiles(cmd, found.Litter, "left out as trash, snapshots, thumbnails or the like", "if any of that is meant for the sites, rename it")
	warnOfFiles(cmd, found.Links, "left out as links to folders", "to take their items, list all the items with --csv")
	return found.Items, err
}

func warnOfFiles(cmd *cobra.Command, names []string, what, remedy string) {
	const mostShown = 20
	if len(names) == 0 {
		return
	}
	listed := fmt.Sprintf("%q", names[:min(len(names), mostShown)])
	if len(names) > mostShown {
		listed += fmt.Sprintf(" and %d more", len(names)-mostShown)
	}
	cmd.PrintErrf("logitx: warning: %s: %s; %s\n", what, listed, remedy)
}

func manifestBuildCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "build FOLDER --items-per-shard N", Args: console.Arguments(1),
		Short: "Hash the items in a folder, and write its manifest",
		Long: `Hash the items in FOLDER, and write FOLDER/` + manifest.Folder + `, which is handed out with them.
The items are in the order of their paths, or of the rows of --csv. No cluster is needed.`,
		Example: `  logitx manifest build reference --items-per-shard 500 --match '*.png' --validation validation
  logitx manifest build records --items-per-shard 500 --match '*.hea'
  logitx manifest build reference/images --items-per-shard 500 --csv entries.csv --column 'Image Index'`,
	}
	f := cmd.Flags()
	f.SortFlags = false
	itemsPerShard := f.Uint32("items-per-shard", 0, "how many items each shard has")
	shards := f.Uint32("shards", 0, "take only the items that fill this many shards")
	chosen := newItemFlags(cmd)
	subfolder := f.String("validation", "", "the items in this `SUBFOLDER` of FOLDER are the validation set, and in no shard")
	asJSON := jsonFlag(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("items-per-shard"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		items, err := chosen.list(cmd, args[0])
		if err != nil {
			return err
		}
		var validationItems []string
		if *subfolder != "" {
			validationItems, items = manifest.Under(items, *subfolder)
			if len(validationItems) == 0 {
				return noItemsIn(args[0], *subfolder)
			}
		}
		if items, err = firstShards(items, *shards, *itemsPerShard); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "hashing %d items\n", len(items)+len(validationItems))
		var built manifestReport
		built.Summary, err = manifest.Build(cmd.Context(), args[0], items, int(*itemsPerShard), chosen.with...)
		if err != nil {
			return err
		}
		if len(validationItems) > 0 {
			built.Validation, err = manifest.BuildValidation(args[0], wire.InitialValidationSet, validationItems, chosen.with...)
			if err != nil {
				return errors.Join(err, manifest.Abandon(args[0]))
			}
		}
		return built.print(cmd.OutOrStdout(), *asJSON)
	}
	return cmd
}

func noItemsIn(root, subfolder string) error {
	return fmt.Errorf("no item is in %s; name a subfolder of %s, by its path from there", filepath.Join(root, subfolder), root)
}

func manifestValidationCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "add-validation FOLDER SUBFOLDER --set SET", Args: console.Arguments(2),
		Short: "List the items of a later validation set in a manifest",
		Long: `List the items in SUBFOLDER of FOLDER as those of a validation set. Their order, by path or by the rows of --csv,
must be that of the set's labels. Then run "logitx manifest pack", "logitx exchange replace-validation" and
"logitx manifest pin", in that order, and the sites' agents fetch and predict the new items by themselves.`,
		Example: "  logitx manifest add-validation reference spring --set 2027-spring --match '*.png'",
	}
	set := requiredFlag(cmd, "set", "the set's `NAME`; the one that an exchange is created with is "+wire.InitialValidationSet)
	chosen, asJSON := newItemFlags(cmd), jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		summary, err := manifest.Describe(args[0])
		if err != nil {
			return err
		}
		items, err := chosen.list(cmd, args[0])
		if err != nil {
			return err
		}
		items, _ = manifest.Under(items, args[1])
		if len(items) == 0 {
			return noItemsIn(args[0], args[1])
		}
		validation, err := manifest.BuildValidation(args[0], *set, items, chosen.with...)
		if err != nil {
			return err
		}
		return manifestReport{summary, validation}.print(cmd.OutOrStdout(), *asJSON)
	}
	return cmd
}

func manifestPackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "pack FOLDER --out ARCHIVES", Args: console.Arguments(1),
		Short: "Pack the items into one archive for each shard, for sites to fetch",
		Long: `Pack the items in FOLDER into one zip file for each shard, and one for each validation set. Put ARCHIVES on any
static web server and record its URL with "logitx exchange set X --archives URL", or copy it to a USB drive.
Sites check every file against the manifest, so the server need not be trusted. It is sent no token: anyone who can
reach it can have the items. A command that was cut short goes on where it stopped.

With --small, it also writes a smaller copy of the images into FOLDER/logitx-manifest/small, and packs that into
ARCHIVES/small. "logitx manifest pin" then pins the copy too, and a site takes it with "logitx-site init --small".

With --features, it also has the site agent, logitx-site, run a backbone on the items. It keeps the results in
FOLDER/logitx-manifest/features, and packs them into ARCHIVES/features. Once "logitx manifest pin" has pinned them,
a site that has that backbone and the same preprocessing fetches them in place of the items.`,
		Example: `  logitx manifest pack reference --out /srv/www/xray
  logitx manifest pack reference --out /srv/www/xray --features backbone.onnx`,
	}
	out := requiredFlag(cmd, "out", "the `FOLDER` to write")
	asJSON := jsonFlag(cmd)
	// In one trial the small copy was a tenth of the size. It is off because only the operator knows what size the models need.
	// Turn it on if clinics download their items over slow links. See journal/agent-costs.md.
	side := cmd.Flags().Uint16("small", 0, "also make a copy for slow links, whose images have so many `PIXELS` on their shorter side")
	features := newFeatureFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := features.check(); err != nil {
			return err
		}
		litter, _ := manifest.ListedLitter(args[0]) // Pack reports a manifest that cannot be read
		warnOfFiles(cmd, litter, "the manifest lists trash, snapshots, thumbnails or the like", "if the sites may not have those, hand out no archive, and build a new manifest")
		packed, err := manifest.Pack(cmd.Context(), args[0], *out)
		if err == nil && *side > 0 {
			packed.SmallBytes, err = manifest.PackSmall(cmd.Context(), args[0], *out, int(*side))
		}
		if err == nil && features.backbone != "" {
			if err = features.compute(cmd, args[0]); err == nil {
				packed.FeaturesBytes, err = manifest.PackFeatures(cmd.Context(), args[0], *out)
			}
		}
		if err != nil {
			return err
		}
		if *asJSON {
			return console.PrintJSON(cmd.OutOrStdout(), packed)
		}
		text := fmt.Sprintf("%s has %s, of %s in all", *out, words.Count(packed.Archives, "archive"), console.FormatBytes(packed.Bytes))
		if *side > 0 {
			text += fmt.Sprintf(", and a small copy of %s", console.FormatBytes(packed.SmallBytes))
		}
		if features.backbone != "" {
			text += fmt.Sprintf(", and features of %s", console.FormatBytes(packed.FeaturesBytes))
		}
		if *side > 0 || features.backbone != "" {
			text += `; pin that with "logitx manifest pin"`
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), text)
		return err
	}
	return cmd
}

func manifestPinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "pin FOLDER --exchange X", Args: console.Arguments(1),
		Short: "Pin an exchange to the manifest in a folder",
		Long: `Pin an exchange to the manifest in FOLDER, for good. Repeating the same command is harmless.
If the manifest lists the items of the exchange's present validation set, that list is pinned too.
So are a small copy and features that "logitx manifest pack" has made.
Shards that "logitx manifest append" has added to the pinned manifest are appended to the exchange.
The cluster keeps only the manifest's digest, so back up the folder.`,
	}
	name, asJSON := exchangeFlag(cmd), jsonFlag(cmd)
	array := cmd.Flags().String("validation-labels", "", "the .npy `FILE` of labels that the exchange was given, to check that the items do not give them away")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		m, err := manifest.Describe(args[0])
		if err != nil {
			return err
		}
		x, err := c.Exchange(ctx, *name)
		if err != nil {
			return err
		}
		if !isExtendedBy(x, m) && (m.Shards != int(x.Shards) || m.ItemsPerShard != int(x.ItemsPerShard)) {
			return fmt.Errorf("the manifest has %d shards of %d items, and exchange %s has %d of %d",
				m.Shards, m.ItemsPerShard, x.Name, x.Shards, x.ItemsPerShard)
		}
		validation, err := describeValidationItems(cmd, args[0], x)
		if err != nil {
			return err
		}
		if err := checkItemsOfArray(cmd, args[0], *array, validation, x); err != nil {
			return err
		}
		small, err := manifest.DescribeSmall(args[0], validation)
		if err != nil {
			return err
		}
		features, err := manifest.DescribeFeatures(args[0], validation)
		if err != nil {
			return err
		}
		if err := pinOrExtend(ctx, c, x, args[0], m, small, features); err != nil {
			return err
		}
		// They come before the validation items, or sites would fetch those.
		if features != nil {
			if _, err := c.ChangeExchange(ctx, x.Name, wire.ExchangeChange{Features: features}); err != nil {
				return err
			}
		} else if x.Features != (wire.Digest{}) {
			cmd.PrintErrf("logitx: warning: exchange %s has features and %s has none, so sites fetch any new items themselves; see \"logitx manifest pack --features\"\n", x.Name, args[0])
		}
		pinned, err := c.Exchange(ctx, x.Name)
		if err != nil {
			return err
		}
		if pinned.Shards > x.Shards {
			warnOfUnaudited(ctx, cmd, c, &pinned)
		}
		warnOfUnconfirmed(cmd, pinned)
		if validation.Items > 0 {
			pin := wire.ValidationManifest{Set: validation.Set, Digest: validation.Digest}
			if _, err := c.ChangeExchange(ctx, x.Name, wire.ExchangeChange{ValidationManifest: &pin}); err != nil {
				return err
			}
		}
		if small != nil {
			if _, err := c.ChangeExchange(ctx, x.Name, wire.ExchangeChange{SmallCopy: small}); err != nil {
				return err
			}
		}
		return manifestReport{m, validation}.print(cmd.OutOrStdout(), *asJSON)
	})
}

// describeValidationItems is empty if the manifest does not list the items of the exchange's validation set.
func describeValidationItems(cmd *cobra.Command, root string, x wire.Exchange) (manifest.Validation, error) {
	if x.ValidationSet == "" {
		return manifest.Validation{}, nil
	}
	v, err := manifest.DescribeValidation(root, x.ValidationSet)
	if errors.Is(err, fs.ErrNotExist) {
		cmd.PrintErrf("logitx: warning: the manifest does not list the items of the validation set %s, so no site agent's model can be scored; see \"logitx manifest add-validation\"\n", x.ValidationSet)
		return manifest.Validation{}, nil
	}
	if err == nil && v.Items != int(x.ValidationItems) {
		err = fmt.Errorf("the manifest lists %d items of the validation set %s, and exchange %s has labels for %d", v.Items, v.Set, x.Name, x.ValidationItems)
	}
	if err == nil && x.ValidationManifest != (wire.Digest{}) && x.ValidationManifest != v.Digest {
		err = fmt.Errorf("the manifest's list of the validation set %s is not the one that the labels of exchange %s are for\n"+
			"Next: put that list back, or list these items under a new --set and give their labels to \"logitx exchange replace-validation\"", v.Set, x.Name)
	}
	return v, err
}

// manifestReport is what the commands print.
type manifestReport struct {
	manifest.Summary
	Validation manifest.Validation `json:"validation,omitzero"`
}

func (m manifestReport) print(w io.Writer, asJSON bool) error {
	if asJSON {
		return console.PrintJSON(w, m)
	}
	text := fmt.Sprintf("manifest %s: %s of %s", m.Digest, words.Count(m.Shards, "shard"), words.Count(m.ItemsPerShard, "item"))
	if m.Validation.Items > 0 {
		text += fmt.Sprintf(", and %d items of the validation set %s", m.Validation.Items, m.Validation.Set)
	}
	_, err := fmt.Fprintln(w, text)
	return err
}
