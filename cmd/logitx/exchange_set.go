package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/base/words"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/wire"
)

func exchangeSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "set NAME", Short: "Change an exchange's settings, or append shards and classes", Args: console.Arguments(1),
		Long: `Change an exchange's settings. Sites keep their credentials, and published versions keep their labels.
Repeating the same command is harmless.

A lower staleness bound applies at once. A higher one leaves stale what is stale, and raises the half-life
to an eighth of the bound if it is less. Models that were made before a class was appended abstain from it.

A generation ends once its period has passed and enough of the sites that take part have uploaded in it. Those are
the sites that have had a receipt within the staleness bound. With a participation of 0 only the period counts,
so an outage then ages everybody.

With a sensitivity, each triage model gets thresholds from the validation set when it is next scored, and
"logitx-site predict" flags patients by them. A class needs 29 validation cases for 0.9, and 59 for 0.95.

` + quotaHelp + `

A fixed model, such as a vendor's, does not learn from the consensus. Its site dates it when it predicts, so it never
becomes stale. "logitx site list" shows which sites have declared one. If they are forbidden, their new uploads are
refused, and those that were accepted count until they are stale.`,
		Example: `  logitx exchange set xray --staleness-bound 56
  logitx exchange set xray --add-class fracture --shards 60
  logitx exchange set xray --participation 2
  logitx exchange set xray --sensitivity 0.9
  logitx exchange set xray --site-quota 5GB
  logitx exchange set xray --archives https://files.example.org/xray
  logitx exchange set xray --forbid-fixed-models`,
	}
	var change wire.ExchangeChange
	f := cmd.Flags()
	f.SortFlags = false
	bound := optionalNumber(cmd, "staleness-bound", "how many generations behind a model may be")
	halfLife := optionalNumber(cmd, "half-life", "the generations in which an upload's weight halves, from the next generation on; 0 for no decay")
	f.DurationVar((*time.Duration)(&change.GenerationPeriod), "generation", 0, "the least length of a generation")
	participation := participationFlag(cmd, "")
	// With a sensitivity, clinics get flags beside their probabilities. It is unset because that is a clinical decision, and because each
	// threshold tells a site a little about the validation labels. Set it before clinics score patients. See journal/scoring-a-patient.md.
	f.Func("sensitivity", "the `SHARE` of a finding's cases that the clinics' flags must find, as 0.9 or 90%; 0 for no flags", func(text string) (err error) {
		change.SensitivityPercent, err = parseSensitivity(text)
		return err
	})
	f.DurationVar((*time.Duration)(&change.ReceiptRetention), "horizon", 0, "how long ended receipts and earlier versions' lists are kept")
	f.DurationVar((*time.Duration)(&change.PayloadRetention), "window", 0, "how long earlier versions' labels can still be had; at most the horizon")
	f.StringSliceVar(&change.AddClasses, "add-class", nil, "append the classes with these `NAMES`, for good")
	f.Uint32Var(&change.Shards, "shards", 0, "append shards up to this many in all, for good; if the exchange is pinned, see \"logitx manifest append\"")
	f.Var((*sizeFlag)(&change.SiteQuotaBytes), "site-quota", "the quota of every site that has none of its own")
	archives := f.String("archives", "", "the `URL` at which a web server has the folder that \"logitx manifest pack\" wrote; '' for none")
	// Forbidding fixed models keeps out predictions that never become stale. That gain was not measured. It is off because a site
	// that has only a vendor's model could then not contribute. Turn it on if the patients or the labels have changed, and those
	// models have not. See journal/site-agent.md.
	forbid := f.Bool("forbid-fixed-models", false, "refuse the uploads of fixed models; --forbid-fixed-models=false allows them again")
	f.BoolVar(&change.ConfirmRepeated, "confirm-repeated", false, "after a restore: all lost classes, shards and validation sets are back as they were")
	f.BoolVar(&change.SettleGeneration, "settle-generation", false, "after a restore: stop waiting for sites that may have seen a later generation")
	cmd.MarkFlagsOneRequired("staleness-bound", "half-life", "generation", "participation", "sensitivity", "horizon", "window", "add-class", "shards", "site-quota", "archives", "forbid-fixed-models",
		"confirm-repeated", "settle-generation")
	asJSON := jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		zero := firstZero(cmd, map[string]bool{
			"generation": change.GenerationPeriod == 0, "horizon": change.ReceiptRetention == 0, "window": change.PayloadRetention == 0, "shards": change.Shards == 0,
		})
		if zero != "" {
			return fmt.Errorf("--%s cannot be 0", zero)
		}
		change.StalenessBound, change.HalfLife, change.ParticipationPercent = bound(), halfLife(), participation()
		for i, class := range change.AddClasses {
			change.AddClasses[i] = strings.TrimSpace(class)
		}
		if f.Changed("archives") {
			change.Archives = archives
		}
		if f.Changed("forbid-fixed-models") {
			change.ForbidFixedModels = forbid
		}
		changed, err := c.ChangeExchange(ctx, args[0], change)
		if quota := change.SiteQuotaBytes; err == nil && quota != 0 && changed.SiteQuotaBytes != quota {
			// Below level 2, an append raises a default quota even if that very quota comes with it.
			changed, err = c.ChangeExchange(ctx, args[0], wire.ExchangeChange{SiteQuotaBytes: quota})
		}
		if err != nil {
			return err
		}
		if len(change.AddClasses) > 0 && changed.ValidationSet != "" {
			cmd.PrintErrln(`logitx: no model is calibrated in a new class until "logitx exchange replace-validation" brings labels for it, and no class is protected until the audit has some too`)
		}
		if change.Shards != 0 {
			warnOfUnaudited(ctx, cmd, c, &changed)
		}
		warnOfUnconfirmed(cmd, changed)
		return printExchange(cmd.OutOrStdout(), changed, *asJSON)
	})
}

// participationFlag gives nil unless the flag is set.
func participationFlag(cmd *cobra.Command, usageSuffix string) func() *uint32 {
	var percent *uint32
	usage := "the `PERCENT` of the sites taking part that must upload before a generation can end" + usageSuffix
	cmd.Flags().Func("participation", usage, func(text string) error {
		n, err := strconv.ParseUint(strings.TrimSuffix(text, "%"), 10, 32)
		if err != nil || n > 100 {
			return errors.New("give a whole percentage from 0 to 100, such as 5 for one site in twenty")
		}
		percent = new(uint32(n))
		return nil
	})
	return func() *uint32 { return percent }
}

// parseSensitivity takes a share or a percentage. It refuses 1, which could mean either.
func parseSensitivity(text string) (*uint32, error) {
	number, isPercent := strings.CutSuffix(text, "%")
	percent, err := strconv.ParseFloat(number, 64)
	if !isPercent && percent <= 1 {
		percent *= 100
	}
	whole := math.Round(percent)
	if err != nil || !(whole >= 0 && whole <= 99) || math.Abs(percent-whole) > 1e-9 {
		return nil, errors.New("give a whole percentage up to 99, as 0.9 or 90%")
	}
	return new(uint32(whole)), nil
}

func warnOfUnconfirmed(cmd *cobra.Command, x wire.Exchange) {
	if x.UnconfirmedAppends != nil {
		cmd.PrintErrf("logitx: some sites cannot tell what was appended since the restore from what it may have undone, so their uploads for that wait\n"+
			"Next: if nothing has taken the place of other classes or items, run \"logitx exchange set %s --confirm-repeated\"\n", x.Name)
	}
}

func exchangeDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "delete NAME --confirm", Short: "Delete an exchange with all its uploads, receipts and versions", Args: console.Arguments(1),
		Long: `Delete an exchange with all its uploads, receipts, versions and labels. Only a backup brings it back.
Its sites and readers are told when they next call. A new exchange can take the name. That one needs new
credentials, and numbers its versions above those of the deleted one.`,
		Example: "  logitx exchange delete trial --confirm",
	}
	confirmed := cmd.Flags().Bool("confirm", false, "delete it; without this, the command only says what would be lost")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if !*confirmed {
			sites, err := c.Sites(ctx, args[0])
			if err != nil {
				return err
			}
			var receipts uint64
			for _, site := range sites {
				receipts += site.Receipts
			}
			return fmt.Errorf("exchange %s has %s, and has issued %s; nothing was deleted\n"+
				`Next: save what you need with "logitx export", and then add --confirm`, args[0], words.Count(len(sites), "site"), words.Count(receipts, "receipt"))
		}
		if err := c.DeleteExchange(ctx, args[0]); err != nil {
			return err
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "exchange %s is deleted\n", args[0])
		return err
	})
}
