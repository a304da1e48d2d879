package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/wire"
)

func exchangeCommand() *cobra.Command {
	return parent("exchange", "Create, change and inspect exchanges: a task's classes and reference set",
		exchangeCreateCommand(),
		exchangeListCommand(),
		exchangeShowCommand(),
		exchangeQualityCommand(),
		exchangeSetCommand(),
		exchangeDeleteCommand(),
		exchangeReplaceValidationCommand(),
		exchangeAuditCommand(),
		exchangeLostCommand(),
	)
}

func exchangeCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "create NAME --classes a,b,c --shards N --items-per-shard N", Args: console.Arguments(1),
		Short:   "Create an exchange",
		Long:    "Create an exchange. Only the validation set, and the settings of \"logitx exchange set\", can be changed later. Repeating the same command is harmless.",
		Example: "  logitx exchange create xray --classes effusion,nodule,pneumonia --shards 51 --items-per-shard 500",
	}
	var x wire.NewExchange
	f := cmd.Flags()
	f.SortFlags = false
	f.StringSliceVar(&x.Classes, "classes", nil, "the classes' `NAMES`, in the order of a model's outputs")
	f.Uint32Var(&x.Shards, "shards", 0, "how many shards the reference set has")
	f.Uint32Var(&x.ItemsPerShard, "items-per-shard", 0, "how many items each shard has")
	// This makes an item's labels one distribution over the classes. Its gain over blending each class apart was not measured. It is
	// off because an X-ray or ECG can have several findings or none. Turn it on only if each item is of exactly one class. See
	// journal/consensus-rule.md.
	f.BoolVar(&x.SingleLabel, "single-label", false, "each item is of exactly one class")
	// The defaults are the cluster's to fill in, so only what was given is sent.
	duration := func(d *wire.Duration, name, usage string) { f.DurationVar((*time.Duration)(d), name, 0, usage) }
	duration(&x.GenerationPeriod, "generation", "the least length of a generation (default 30m)")
	bound := optionalNumber(cmd, "staleness-bound", "how many generations behind a model may be (default 16)")
	halfLife := optionalNumber(cmd, "half-life", "the generations in which an upload's weight halves; 0 for no decay (default 4, or an eighth of the bound if more)")
	participation := participationFlag(cmd, " (default 5)")
	f.Uint32Var(&x.PositivesCap, "positives-cap", 0, "a limit on the cap of every site, which starts at 64 positive cases for a hospital and 8 for a clinic: a power of two up to 1024 (default 1024)")
	duration(&x.ReceiptRetention, "horizon", "how long ended receipts and earlier versions' lists are kept (default 168h, or the window if longer)")
	duration(&x.PayloadRetention, "window", "how long earlier versions' labels can still be had; at most the horizon (default one generation)")
	f.Var((*sizeFlag)(&x.SiteQuotaBytes), "site-quota", "the most that each node keeps for one site (default 25MB, and about 0.5MB for each shard of 500 x 14)")
	validation := newValidationFlags(cmd)
	asJSON := jsonFlag(cmd)
	for _, name := range []string{"classes", "shards", "items-per-shard"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		x.Name, x.StalenessBound, x.HalfLife, x.ParticipationPercent = args[0], bound(), halfLife(), participation()
		zero := firstZero(cmd, map[string]bool{
			"generation": x.GenerationPeriod == 0, "horizon": x.ReceiptRetention == 0, "window": x.PayloadRetention == 0, "positives-cap": x.PositivesCap == 0,
		})
		if zero != "" { // the cluster would take it for the default
			return fmt.Errorf("--%s cannot be 0\nNext: give a small value, or leave it out for the default", zero)
		}
		for i, class := range x.Classes {
			x.Classes[i] = strings.TrimSpace(class)
		}
		if validation.file != "" {
			var err error
			x.ValidationLabels, err = validation.read(cmd, wire.InitialValidationSet, x.Settings)
			if err != nil {
				return err
			}
			x.ValidationGroups = validation.groups
		} else if len(validation.groupBy) > 0 {
			return errors.New("--groups names columns of the table of validation labels\nNext: give that table with --validation-labels, and its items with --manifest")
		}
		created, err := c.CreateExchange(ctx, x)
		if err != nil {
			return err
		}
		if created, err = validation.pin(ctx, c, created); err != nil {
			return err
		}
		warnOfRareClasses(cmd, x.Classes, x.ValidationLabels)
		return printExchange(cmd.OutOrStdout(), created, *asJSON)
	})
}

// optionalNumber adds a flag whose value is nil unless it is given.
func optionalNumber(cmd *cobra.Command, name, usage string) func() *uint32 {
	value := cmd.Flags().Uint32(name, 0, usage)
	return func() *uint32 {
		if !cmd.Flags().Changed(name) {
			return nil
		}
		return value
	}
}

// firstZero names a flag that was given as 0, which a request cannot tell from one that was left out. It is empty if there is none.
func firstZero(cmd *cobra.Command, isZero map[string]bool) string {
	for _, name := range slices.Sorted(maps.Keys(isZero)) {
		if isZero[name] && cmd.Flags().Changed(name) {
			return name
		}
	}
	return ""
}

func exchangeListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the exchanges", Args: console.Arguments(0)}
	asJSON := jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		exchanges, err := c.Exchanges(ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			return console.PrintJSON(cmd.OutOrStdout(), wire.Exchanges{Exchanges: exchanges})
		}
		return printExchanges(cmd.OutOrStdout(), exchanges)
	})
}

func exchangeShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show NAME", Short: "Show an exchange's settings and generation", Args: console.Arguments(1)}
	asJSON := jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		x, err := c.Exchange(ctx, args[0])
		if err != nil {
			return err
		}
		return printExchange(cmd.OutOrStdout(), x, *asJSON)
	})
}

func printExchanges(w io.Writer, exchanges []wire.Exchange) error {
	return console.PrintTable(w, "EXCHANGE,CLASSES,SHARDS,ITEMS PER SHARD,GENERATION,OLDEST ACCEPTED", exchanges, func(x wire.Exchange) []any {
		return []any{x.Name, len(x.Classes), x.Shards, x.ItemsPerShard, x.Generation.Generation, x.OldestAccepted}
	})
}

func printExchange(w io.Writer, x wire.Exchange, asJSON bool) error {
	if asJSON {
		return console.PrintJSON(w, x)
	}
	rows := [][]any{
		{"classes", strings.Join(x.Classes, ", ")},
		{"single label", x.SingleLabel},
		{"shards", fmt.Sprintf("%d of %d items", x.Shards, x.ItemsPerShard)},
		{"generation", fmt.Sprintf("%d; the oldest accepted is %d", x.Generation.Generation, x.OldestAccepted)},
		{"a generation ends", fmt.Sprintf("after %v, once %d%% of the sites that take part or half of the hospitals have uploaded, unless one or two sites would age out the rest", time.Duration(x.GenerationPeriod), *x.ParticipationPercent)},
		{"staleness bound", *x.StalenessBound},
		{"half-life", *x.HalfLife},
		{"positives cap", x.PositivesCap},
		{"horizon", time.Duration(x.ReceiptRetention)},
		{"window", time.Duration(x.PayloadRetention)},
		{"site quota", console.FormatBytes(int64(x.SiteQuotaBytes))},
		{"validation items", x.ValidationItems},
	}
	if x.SensitivityPercent != 0 {
		rows = append(rows, []any{"sensitivity of flags", fmt.Sprintf("%d%%", x.SensitivityPercent)})
	}
	if x.ValidationSet != "" {
		rows = append(rows, []any{"validation set", x.ValidationSet})
	}
	if x.Manifest != (wire.Digest{}) {
		rows = append(rows, []any{"manifest", x.WholeManifest()})
	}
	if x.ValidationManifest != (wire.Digest{}) {
		rows = append(rows, []any{"validation manifest", x.ValidationManifest})
	}
	if x.Archives != "" {
		rows = append(rows, []any{"archives", x.Archives})
	}
	if x.ForbidFixedModels {
		rows = append(rows, []any{"fixed models", "forbidden"})
	}
	return console.PrintTable(w, "exchange,"+x.Name, rows, func(row []any) []any { return row })
}
