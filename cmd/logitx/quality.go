package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/base/words"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/wire"
)

// trendShown is how many points of the trend the text has room for.
const trendShown = 8

func exchangeQualityCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "quality NAME", Short: "Show how good the consensus is, and which sites need attention", Args: console.Arguments(1),
		Long: `Show the consensus's AUROC on the validation set beside the best single site's, how it has moved over the generations,
which classes the audit protects, and each site's mutes and warnings.
A warning appears within about 10 s of the uploads that earn it, and goes once they have been replaced.
The AUROC cannot see a fault that is only in a site's uploads, so read the warnings too. docs/guides/quality.md says what to do about each.`,
		Example: "  logitx exchange quality xray\n  logitx exchange quality xray --by age\n  logitx exchange quality xray --json",
	}
	asJSON := jsonFlag(cmd)
	everySite := cmd.Flags().Bool("sites", false, "also list the figures of every site, and what the consensus would lose without each hospital or region")
	everyTriage := cmd.Flags().Bool("triage", false, "also list how each site's triage model does on the validation set, and what it gains over training alone")
	by := cmd.Flags().StringSlice("by", nil, "also list the AUROC of each group in these `COLUMNS`, which were given with --groups")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		q, err := c.Quality(ctx, args[0])
		if err != nil {
			return err
		}
		if len(*by) > 0 {
			if q.Groupings, err = chooseGroupings(args[0], q.Groupings, *by); err != nil {
				return err
			}
		}
		var contributions []wire.LeftOut
		if *everySite {
			if contributions, err = fetchContributions(ctx, cmd, c, args[0]); err != nil {
				return err
			}
		}
		if *asJSON {
			return console.PrintJSON(cmd.OutOrStdout(), struct {
				wire.Quality
				Contributions []wire.LeftOut `json:"contributions,omitzero"`
			}{q, contributions})
		}
		x, err := c.Exchange(ctx, args[0])
		if err != nil {
			return err
		}
		if err := printQuality(cmd.OutOrStdout(), &x, &q, *everySite); err != nil {
			return err
		}
		if err := printContributions(cmd.OutOrStdout(), x.Classes, contributions); err != nil {
			return err
		}
		if err := printGroupings(cmd.OutOrStdout(), q.Groupings, len(*by) > 0); err != nil {
			return err
		}
		if err := printLearning(cmd.OutOrStdout(), &q); err != nil {
			return err
		}
		return printTriage(cmd.OutOrStdout(), &q, *everyTriage)
	})
}

func printQuality(w io.Writer, x *wire.Exchange, q *wire.Quality, everySite bool) error {
	fmt.Fprintln(w, qualityHeadline(q))
	if q.ValidationAUROC != nil {
		printMeasured(w, q.Measured, x.Shards)
	}
	if len(q.Trend) > 1 {
		fmt.Fprintln(w, trendLine(q.Trend))
	}
	printProtection(w, x, q)
	for _, warning := range q.Warnings {
		fmt.Fprintln(w, "Warning:", warning)
	}
	printSiteWarnings(w, q.Sites)
	printMutes(w, q.Sites)
	if q.ValidationAUROC != nil {
		fmt.Fprintln(w)
		err := console.PrintTable(w, "CLASS,POSITIVE CASES,CONSENSUS,BEST SITE,WHICH,NOTE", q.Classes, func(c wire.ClassQuality) []any {
			return []any{c.Class, c.ValidationPositives, formatFigure("%.3f", c.ValidationAUROC), formatFigure("%.3f", c.BestSiteAUROC), cmp.Or(c.BestSite, "-"), classNote(&c)}
		})
		if err != nil {
			return err
		}
	}
	if !everySite {
		return nil
	}
	fmt.Fprintln(w)
	return console.PrintTable(w, "SITE,KIND,REGION,AUROC,DISAGREEMENT,WARNINGS", q.Sites, func(s wire.SiteQuality) []any {
		return []any{s.Name, s.Kind, cmp.Or(s.Region, "-"), formatFigure("%.3f", s.ValidationAUROC), formatFigure("%.1f", s.Disagreement), len(s.Warnings)}
	})
}

// printMeasured says where the published labels are made from other uploads than the AUROC supposes.
func printMeasured(w io.Writer, m wire.Measured, shards uint32) {
	if m.LeftOutSites > 0 {
		fmt.Fprintf(w, "That leaves out %d of the %d sites that have live uploads, since their models are not scored on this set, or only a sample of their predictions is kept.\n",
			m.LeftOutSites, m.LeftOutSites+m.Sites)
	}
	if all := uint64(m.Sites) * uint64(shards); m.LiveUploads < all {
		fmt.Fprintf(w, "It is the figure of a shard that all the measured sites have uploaded. On average they have uploaded %d%% of the shards, so the labels may be worse.\n",
			100*m.LiveUploads/all)
	}
}

func classNote(c *wire.ClassQuality) string {
	var notes []string
	if slices.Contains(c.WarningKinds, wire.WarnClassBehind) {
		notes = append(notes, "clearly behind")
	}
	if c.YieldingHospitals > 0 {
		notes = append(notes, fmt.Sprintf("%d of %d hospitals yield", c.YieldingHospitals, c.Hospitals))
	}
	if c.MutedSites > 0 {
		notes = append(notes, fmt.Sprintf("%d muted", c.MutedSites))
	}
	return strings.Join(notes, "; ")
}

func qualityHeadline(q *wire.Quality) string {
	switch {
	case q.ValidationItems == 0:
		return "This exchange has no validation set, so the consensus cannot be measured and models are not calibrated. " +
			"Nothing corrects a shifted model, there can be no audit, and an agent cannot tell poor teachers from good ones. Uploads are still compared with each other."
	case q.ValidationAUROC == nil:
		return "No site has both live uploads and recent predictions for the validation set, so the consensus cannot be measured yet."
	}
	headline := fmt.Sprintf("In generation %d the consensus has an AUROC of %.3f on the %d validation items.", q.Generation.Generation, *q.ValidationAUROC, q.ValidationItems)
	if q.BestSiteAUROC != nil {
		headline += fmt.Sprintf(" The best single site, %s, has %.3f.", q.BestSite, *q.BestSiteAUROC)
	}
	return headline
}

// evenlySpaced picks as many points of a trend as there is room for, from its first to its last.
func evenlySpaced[P any](trend []P) []P {
	shown := make([]P, min(len(trend), trendShown))
	for i := range shown {
		shown[i] = trend[i*(len(trend)-1)/max(len(shown)-1, 1)]
	}
	return shown
}

func trendLine(trend []wire.QualityPoint) string {
	var points []string
	for _, point := range evenlySpaced(trend) {
		points = append(points, fmt.Sprintf("%d: %s", point.Generation, formatFigure("%.3f", point.ValidationAUROC)))
	}
	return "By generation: " + strings.Join(points, ", ") + "."
}

// printSiteWarnings puts warnings before advice, and hospitals before clinics.
func printSiteWarnings(w io.Writer, sites []wire.SiteQuality) {
	sites = slices.Clone(sites)
	slices.SortStableFunc(sites, func(a, b wire.SiteQuality) int { return strings.Compare(b.Kind, a.Kind) })
	warned := slices.DeleteFunc(slices.Clone(sites), func(s wire.SiteQuality) bool { return len(s.Warnings) == 0 })
	if len(warned) == 0 {
		fmt.Fprintf(w, "\n%s.\n", words.Agreeing(len(sites), "The only site has no warning", fmt.Sprintf("None of the %d sites has a warning", len(sites))))
	} else {
		fmt.Fprintf(w, "\nSites that need attention (%d of %d):\n", len(warned), len(sites))
	}
	for _, site := range warned {
		for _, warning := range site.Warnings {
			fmt.Fprintf(w, "  %s (%s): %s\n", site.Name, site.Kind, warning)
		}
	}
	heading := "\nAdvice:\n"
	for _, site := range sites {
		for _, advice := range site.Advice {
			fmt.Fprintf(w, "%s  %s (%s): %s\n", heading, site.Name, site.Kind, advice)
			heading = ""
		}
	}
}

func formatFigure(format string, figure *float64) string {
	if figure == nil {
		return "-"
	}
	return fmt.Sprintf(format, *figure)
}
