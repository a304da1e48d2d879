package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/base/words"
	"github.com/lanternway/logitx/internal/cli/audit"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/manifest"
	"github.com/lanternway/logitx/internal/wire"
)

func exchangeAuditCommand() *cobra.Command {
	return parent("audit", "Protect the classes with a few secret labels, by which failing sites are muted",
		auditDrawCommand(), auditLoadCommand(), auditClearCommand())
}

const manifestHelp = "the `FOLDER` that has the manifest, so that items go by the names of their files and not by their numbers"

func referenceOf(ctx context.Context, c *client.Client, exchange, folder string) (audit.Reference, error) {
	x, err := c.Exchange(ctx, exchange)
	if err != nil {
		return audit.Reference{}, err
	}
	return audit.NewReference(x, folder)
}

func auditDrawCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "draw NAME --out FILE", Short: "Draw a few items of each shard to have labelled", Args: console.Arguments(1),
		Long: `Draw a few items of each shard at random, and write them to a CSV file with an empty column for each class.
Have them labelled from the top down, with 1 or 0, and give the file to "logitx exchange audit load". A part is already of use.
Leave the rows in their order, so that the check rows stay spread among the others.

About 100 rows are validation items, by which "load" tests the table. Have these check rows labelled like the rest, and never
fill them in from the validation labels. Their names show which they are, unless --copies gives every item a neutral name.
Where no manifest lists it, a check row is named by its set and its place there, from 0, as in "validation initial 17".

The audit works only while no site knows which items these are, so keep the file from the sites and their staff.
The command changes nothing in the cluster, and draws other items each time.`,
		Example: "  logitx exchange audit draw xray --manifest reference --copies to-label --out audit.csv",
	}
	out := requiredFlag(cmd, "out", "the new CSV `FILE`")
	folder := cmd.Flags().String("manifest", "", manifestHelp)
	copies := cmd.Flags().String("copies", "", "a new `FOLDER` for copies of the items, under neutral names that the table then uses")
	perShard := cmd.Flags().Int("per-shard", 0, "items of each shard (default 4, or enough for 400 in all)")
	unaudited := cmd.Flags().Bool("unaudited", false, "draw only on the shards that lack labels, such as those that were appended since the last draw")
	parts := cmd.Flags().Int("parts", 1, "draw enough check rows to test the table in so many separate files")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		reference, err := referenceOf(ctx, c, args[0], *folder)
		if err != nil {
			return err
		}
		if reference.ValidationItems == 0 {
			return fmt.Errorf("exchange %s has no validation set, which an audit needs\nNext: give it one with \"logitx exchange replace-validation\"", args[0])
		}
		if !cmd.Flags().Changed("per-shard") {
			*perShard = reference.UsualPerShard()
		}
		if *unaudited {
			q, err := c.Quality(ctx, args[0])
			if err != nil {
				return err
			}
			if len(q.UnauditedShards) == 0 {
				return fmt.Errorf("no class of exchange %s has audit labels on some shards and none on others\nNext: leave out --unaudited", args[0])
			}
			reference.DrawnShards = q.UnauditedShards
		}
		check, err := c.DrawCheckRows(ctx, args[0], *parts)
		if err != nil {
			return explainEarlierNode(err)
		}
		rows, err := reference.Draw(*perShard, check)
		if err != nil {
			return err
		}
		if err := writeDraw(reference, rows, *out, *copies); err != nil {
			return err
		}
		cmd.Printf("%s has %d rows to label: %d items, %d of each shard, and %d check rows from the validation set. Keep it from the sites.\n",
			*out, len(rows), len(rows)-len(check.Items), *perShard, len(check.Items))
		if *copies == "" {
			cmd.Println("Have the check rows labelled like the rest, and never from the validation labels. With --manifest and --copies, no name shows which they are.")
		} else {
			cmd.Printf("The items are in %s, under the names that the table has.\n", *copies)
		}
		return nil
	})
}

// writeDraw leaves nothing behind if it fails. It makes no copies if their folder is empty.
func writeDraw(reference audit.Reference, rows []audit.Row, out, copies string) error {
	if err := manifest.CheckOutside(out); err != nil {
		return err
	}
	if err := manifest.CheckOutside(cmp.Or(copies, out)); err != nil {
		return err
	}
	file, err := os.OpenFile(out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600) // one that exists may hold days of labelling
	if err != nil {
		return err
	}
	names := reference.Names(rows)
	if copies != "" {
		if names, err = reference.CopyItems(rows, copies); err != nil {
			return errors.Join(err, file.Close(), os.Remove(out))
		}
	}
	if err := errors.Join(reference.WriteTable(file, names), file.Close()); err != nil {
		return errors.Join(err, os.Remove(out), os.RemoveAll(copies))
	}
	return nil
}

// explainEarlierNode adds the next step to the refusal of a node that knows no check rows.
func explainEarlierNode(err error) error {
	var refusal *wire.Refusal
	if errors.As(err, &refusal) && (strings.HasPrefix(refusal.Detail, "there is no route") || strings.Contains(refusal.Detail, "json: unknown field")) {
		return errors.New("the node that answered runs a release before 0.4, which cannot test audit labels\nNext: upgrade every node, and repeat the command; the upgrade need not be finalized")
	}
	return err
}

func auditLoadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "load NAME FILE", Short: "Test the labels in a CSV file, and add them to the audit", Args: console.Arguments(2),
		Long: `Add the labels in a CSV file to the audit. Rows are joined by the column "item" or "file", and classes by their headings,
in any order. A blank cell means that the label is not known, and leaves any earlier one as it is, so the labels can come in parts.

Each column is first tested on the table's check rows, whose answers the validation set has. One that does not pass is left out.
The command then takes the others, names the rows that disagree, and fails. The check rows themselves are not kept.

The cluster then checks every live upload against the labels. A site that shows too little skill in a class is muted there
for a generation, and for four times as long each further time. docs/guides/quality.md says what that costs honest sites.`,
		Example: "  logitx exchange audit load xray audit.csv --manifest reference\n  logitx exchange audit load xray audit.csv --manifest reference --confirm-class hernia",
	}
	folder := cmd.Flags().String("manifest", "", manifestHelp)
	confirmed := cmd.Flags().StringSlice("confirm-class", nil, "the `NAMES` of columns that you have made sure of, which are taken whatever their check rows say")
	unchecked := cmd.Flags().Bool("unchecked", false, "take a table that has no check rows, since you have made sure of it")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		reference, err := referenceOf(ctx, c, args[0], *folder)
		if err != nil {
			return err
		}
		if err := manifest.CheckOutside(args[1]); err != nil {
			return err
		}
		table, err := reference.ReadTable(args[1])
		if err != nil {
			return err
		}
		warnOfIgnoredColumns(cmd, table.Ignored, args[0])
		table.Request.Confirmed, table.Request.Unchecked = *confirmed, *unchecked
		if err := table.CheckTestable(args[1]); err != nil && reference.ValidationItems > 0 { // the node says what else is lacking
			return err
		}
		if table.UntestedRows > 0 {
			cmd.PrintErrf("logitx: warning: the table seems to be sorted, and has %d rows on end with no check row, so a slip among them would pass\n"+
				"Next: if it was sorted before it was filled in, compare the last few of those rows with their items\n", table.UntestedRows)
		}
		if table.HasReplacedRows {
			cmd.PrintErrln("logitx: warning: the check rows of a replaced validation set were not read")
		}
		leftOut, err := c.ChangeAudit(ctx, args[0], table.Request)
		if err != nil {
			return explainEarlierNode(err)
		}
		if taken := table.Taken(leftOut); len(taken) > 0 {
			cmd.Printf("The audit of %s has taken labels for %s, in %s.\n", args[0], words.Count(len(table.Request.Items), "item"), strings.Join(taken, ", "))
		}
		q, err := c.Quality(ctx, args[0])
		if err == nil {
			printProtection(cmd.OutOrStdout(), &reference.Exchange, &q)
		}
		return cmp.Or(table.Explain(leftOut), err)
	})
}

func auditClearCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "clear NAME --confirm", Short: "Remove the audit's labels, and end the mutes that it has set", Args: console.Arguments(1),
		Long: `Remove the audit's labels, and end the mutes that it has set. Do it if the labels were wrong, or the sites have learnt
which items they are. Muted uploads do not return: those sites count again from their next uploads on.`,
	}
	confirmed := cmd.Flags().Bool("confirm", false, "say that you have the labels elsewhere or do not need them: the cluster never gives them back")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if !*confirmed {
			return errors.New("this removes the audit's labels for good\nNext: repeat it with --confirm")
		}
		if _, err := c.ChangeAudit(ctx, args[0], wire.AuditRequest{AuditChange: wire.AuditChange{Clear: true}}); err != nil {
			return err
		}
		cmd.Println("exchange", args[0], "has no audit labels")
		return nil
	})
}

var auditDoubts = map[wire.AuditDoubt]string{
	wire.DoubtUnchecked:        "its labels have passed no test, so load the table again",
	wire.DoubtFitsNobody:       "its labels are in doubt, so check the order of the table's rows and columns, and load it again",
	wire.DoubtValidationLabels: "no model is better than a guess on the validation set, so check the order of that set's labels",
}

// auditSteps has the commands that lead to an audit, with every flag that the exchange needs.
func auditSteps(x *wire.Exchange, drawFlags string) string {
	var folder, copies string
	if x.Manifest != (wire.Digest{}) || x.ValidationManifest != (wire.Digest{}) {
		folder = " --manifest FOLDER"
	}
	if x.ValidationManifest != (wire.Digest{}) {
		copies = " --copies to-label"
	}
	steps := fmt.Sprintf(`run "logitx exchange audit draw %[1]s%[2]s%[3]s%[4]s --out audit.csv", have its rows labelled, and run "logitx exchange audit load %[1]s audit.csv%[2]s"`,
		x.Name, folder, copies, drawFlags)
	if folder != "" {
		steps += ", where FOLDER has the items and their manifest"
	}
	if x.ValidationItems == 0 {
		steps = `give the exchange a validation set with "logitx exchange replace-validation", ` + steps
	}
	return steps
}

// warnOfUnaudited follows an append of shards. That has succeeded, so it says nothing if it cannot get the report.
func warnOfUnaudited(ctx context.Context, cmd *cobra.Command, c *client.Client, x *wire.Exchange) {
	if q, err := c.Quality(ctx, x.Name); err == nil && len(q.UnauditedShards) > 0 {
		cmd.PrintErrf("logitx: warning: the audit protects no class until the new shards have labels too\nNext: %s\n", auditSteps(x, " --unaudited"))
	}
}

// fewAuditCases is the number below which a liar in a rare class has cost about twice its usual bound.
const fewAuditCases = 15

// printProtection says which classes the audit protects, and how to protect the rest.
func printProtection(w io.Writer, x *wire.Exchange, q *wire.Quality) {
	var protected, rare, partial, others []string
	labelled := false
	doubted := map[wire.AuditDoubt][]string{}
	for _, c := range q.Classes {
		labelled = labelled || c.AuditItems > 0
		switch {
		case c.Protected:
			protected = append(protected, c.Class)
			if c.AuditPositives < fewAuditCases {
				rare = append(rare, fmt.Sprintf("%s (%d)", c.Class, c.AuditPositives))
			}
		case c.AuditDoubt != "":
			doubted[c.AuditDoubt] = append(doubted[c.AuditDoubt], c.Class)
		case c.UnauditedShards > 0:
			partial = append(partial, fmt.Sprintf("%s (%s)", c.Class, words.Count(int(c.UnauditedShards), "shard")))
		case c.AuditItems-c.SurplusAuditItems >= q.AuditItemsNeeded:
			others = append(others, c.Class+" (its share of cases is far from the validation set's)")
		default:
			others = append(others, fmt.Sprintf("%s (%d)", c.Class, c.AuditItems-c.SurplusAuditItems))
		}
	}
	steps := auditSteps(x, "")
	for _, doubt := range slices.Sorted(maps.Keys(doubted)) {
		fmt.Fprintf(w, "The audit does not protect %s: %s.\n", strings.Join(doubted[doubt], ", "), auditDoubts[doubt])
	}
	if len(partial) > 0 {
		fmt.Fprintf(w, "The audit does not protect these classes, since a site can lie unseen on the shards that have no label: %s. Load more of the drawn items. If shards have been appended since the draw, %s.\n",
			strings.Join(partial, ", "), auditSteps(x, " --unaudited"))
	}
	switch {
	case len(others) == 0 && len(doubted)+len(partial) > 0:
	case len(others) == 0:
		fmt.Fprintln(w, "The audit protects every class.")
	case !labelled:
		fmt.Fprintf(w, "No class is protected by an audit, so only the vote stands against a site that lies. One such site can ruin a class that only one or two others know. To protect them, %s.\n", steps)
	default:
		if len(protected) > 0 {
			fmt.Fprintf(w, "The audit protects %s. ", strings.Join(protected, ", "))
		}
		fmt.Fprintf(w, "A class needs %d labelled items to be protected, and these are not: %s. Load more of the drawn items, or %s.\n",
			q.AuditItemsNeeded, strings.Join(others, ", "), steps)
	}
	if len(rare) > 0 {
		fmt.Fprintf(w, "The protection is weak in a class with under %d audit cases, where a site that lies can still do much harm: %s. Label more items.\n",
			fewAuditCases, strings.Join(rare, ", "))
	}
}

// printMutes lists those in force.
func printMutes(w io.Writer, sites []wire.SiteQuality) {
	heading := "\nMuted (honest sites fail the audit too, in classes that they hardly know):\n"
	for _, site := range sites {
		var classes []string
		for _, m := range site.Mutes {
			if m.By == wire.MutedByOperator {
				classes = append(classes, m.Class+" (by an operator)")
			} else {
				classes = append(classes, fmt.Sprintf("%s (by the audit, until generation %d)", m.Class, m.UntilGeneration))
			}
		}
		if len(classes) > 0 {
			fmt.Fprintf(w, "%s  %s (%s): %s\n", heading, site.Name, site.Kind, strings.Join(classes, ", "))
			heading = ""
		}
	}
}
