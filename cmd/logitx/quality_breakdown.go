package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/sheet"
	"github.com/lanternway/logitx/internal/wire"
)

// chooseGroupings picks those that --by names.
func chooseGroupings(exchange string, all []wire.GroupingQuality, names []string) (chosen []wire.GroupingQuality, err error) {
	for _, name := range names {
		i := slices.IndexFunc(all, func(g wire.GroupingQuality) bool { return sheet.Key(g.By) == sheet.Key(name) })
		if i >= 0 {
			chosen = append(chosen, all[i])
			continue
		}
		has := "has no groups"
		if len(all) > 0 {
			has = fmt.Sprintf("is grouped by %s, and not by %q", groupingNames(all), name)
		}
		return nil, fmt.Errorf("the validation set of %s %s\nNext: give the same set again with \"logitx exchange replace-validation\", and name all its columns of groups with --groups", exchange, has)
	}
	return chosen, nil
}

func groupingNames(groupings []wire.GroupingQuality) string {
	var names []string
	for _, g := range groupings {
		names = append(names, g.By)
	}
	return strings.Join(names, ", ")
}

// printGroupings names the groupings, or with inFull lists their figures.
func printGroupings(w io.Writer, groupings []wire.GroupingQuality, inFull bool) error {
	if !inFull {
		if len(groupings) > 0 {
			fmt.Fprintf(w, "\nThe validation items are grouped by %s. --by lists the figures of each group.\n", groupingNames(groupings))
		}
		return nil
	}
	type row struct {
		group string
		wire.GroupClassQuality
	}
	for _, g := range groupings {
		fmt.Fprintf(w, "\nThe consensus by %s:\n", g.By)
		var rows []row
		for class := range g.Groups[0].Classes {
			for _, group := range g.Groups {
				rows = append(rows, row{group.Name, group.Classes[class]})
			}
		}
		err := console.PrintTable(w, "CLASS,GROUP,POSITIVE,NEGATIVE,AUROC,95% INTERVAL,OTHER GROUPS,NOTE", rows, func(r row) []any {
			interval, note := "-", ""
			if r.Interval != nil {
				interval = fmt.Sprintf("%.3f to %.3f", r.Interval[0], r.Interval[1])
			}
			if r.Behind {
				note = "clearly behind"
			} else if r.OthersAUROC == nil {
				note = "not compared"
			}
			return []any{r.Class, r.group, r.Positives, r.Negatives, formatFigure("%.3f", r.ValidationAUROC), interval, formatFigure("%.3f", r.OthersAUROC), note}
		})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(rows, func(r row) bool { return r.OthersAUROC == nil }) {
			fmt.Fprintln(w, "A comparison needs a consensus, and two groups that each have five positive and five negative cases.")
		}
		if g.UngroupedItems > 0 {
			fmt.Fprintf(w, "Validation items that are in no group: %d.\n", g.UngroupedItems)
		}
	}
	return nil
}

// fetchContributions lets the rest of the report stand if the node is of a release that cannot give them.
func fetchContributions(ctx context.Context, cmd *cobra.Command, c *client.Client, exchange string) ([]wire.LeftOut, error) {
	contributions, err := c.Contributions(ctx, exchange)
	if refusal, ok := errors.AsType[*wire.Refusal](err); ok && refusal.Reason == wire.NotFound {
		cmd.PrintErrln("logitx: upgrade the nodes to see what each hospital and region contributes")
		return nil, nil
	}
	return contributions, err
}

func printContributions(w io.Writer, classes []string, contributions []wire.LeftOut) error {
	if len(contributions) == 0 {
		return nil
	}
	fmt.Fprintln(w, "\nWhat the consensus would lose without each hospital or region:")
	return console.PrintTable(w, "WITHOUT,KIND,SITES,AUROC LOST,MOST IN,CLASSES LOST", contributions, func(c wire.LeftOut) []any {
		mostIn, most := "-", 0.0
		for class, loss := range c.ClassAUROCLosses {
			if loss != nil && *loss > most {
				most = *loss
				mostIn = fmt.Sprintf("%s (%.4f)", classes[class], most)
			}
		}
		return []any{cmp.Or(c.Name, "(clinics of no region)"), c.Kind, c.Sites, formatFigure("%.4f", c.AUROCLoss), mostIn, strings.Join(c.LostClasses, ", ")}
	})
}
