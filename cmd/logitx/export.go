package main

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/base/words"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/export"
)

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "export DIR", Short: "Save every shard's labels, as of one instant, for NumPy", Args: console.Arguments(1),
		Long: `Save the newest version of every shard, all as of one instant, to a new directory. It takes a reader's or an
administrator's or an auditor's credentials.

  probabilities.npy  float32, a row for each item of the reference set and a column for each class; NaN for no label
  versions.jsonl     a line for each version, with its receipts and their weights
  calibrations.json  the scales and offsets of the calibrations that those receipts name
  manifest.json      the exchange, each shard's version number, and the other files' checksums
  uploads.npy        with --uploads: a row of bytes for each receipt, whose SHA-256 is the receipt's digest
  upload_lengths.npy with those, if classes have been appended: how many bytes of each row are the upload

"logitx verify DIR" recomputes it. Without --uploads that works only while the cluster still has them.`,
	}
	name := cmd.Flags().String("exchange", "", "the exchange's `NAME` (default a reader's own)")
	// With the uploads, an export can be recomputed after the cluster's payload retention has passed. It is off because it holds each site's
	// own predictions and takes longer: 3.0 s against 1.1 s for 4,000 shards. Turn it on for an export that must stay checkable. See
	// journal/backups-and-exports.md.
	uploads := cmd.Flags().Bool("uploads", false, "keep the sites' uploads too; for administrators only")
	asJSON := jsonFlag(cmd)
	return withPatientClient(cmd, func(ctx context.Context, c *client.Client, timeout time.Duration, args []string) error {
		show := console.Progress(cmd.ErrOrStderr())
		ctx = client.WithProgress(ctx, client.Progress{Prepared: func(percent int) { show("the node is preparing the export: %d%%", percent) }})
		source := export.Source{Client: c, Exchange: *name, Timeout: timeout, Progress: showShards(show)}
		if own := c.Credentials().Exchange; own != nil {
			source.Exchange = cmp.Or(*name, own.Name)
		} else if *name == "" {
			return console.Misuse(cmd, errors.New("name the exchange with --exchange"))
		}
		m, err := source.Save(ctx, args[0], *uploads)
		if err != nil {
			return err
		}
		if *asJSON {
			return console.PrintJSON(cmd.OutOrStdout(), m)
		}
		cmd.Printf("exported %s of %s at generation %d, with %s, to %s\n",
			words.Count(len(m.Versions), "shard"), m.Exchange.Name, m.Exchange.Generation.Generation, words.Count(m.Receipts, "receipt"), args[0])
		return nil
	})
}

func showShards(show func(string, ...any)) func(done, total uint32) {
	var began time.Time
	return func(done, total uint32) {
		if began.IsZero() {
			began = time.Now()
			return
		}
		left := time.Since(began).Seconds() * float64(total-done) / float64(done)
		show("exporting: %d of %d shards, about %.0f s left", done, total, left)
	}
}
