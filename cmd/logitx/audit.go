package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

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

The audit works only while no site knows which items these are, so keep the file from the sites and their staff.
The command changes nothing in the cluster, and draws other items each time.`,
		Example: "  logitx exchange audit draw xray --manifest reference --out audit.csv",
	}
	out := requiredFlag(cmd, "out", "the new CSV `FILE`")
	folder := cmd.Flags().String("manifest", "", manifestHelp)
	perShard := cmd.Flags().Int("per-shard", 0, "items of each shard (default 4, or enough for 400 in all)")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		reference, err := referenceOf(ctx, c, args[0], *folder)
		if err != nil {
			return err
		}
		if reference.ValidationItems == 0 {
			return fmt.Errorf("exchange %s has no validation set, which an audit needs\nNext: give it one with \"logitx exchange replace-validation\"", args[0])
		}
		if err := manifest.CheckOutside(*out); err != nil {
			return err
		}
		if !cmd.Flags().Changed("per-shard") {
			*perShard = reference.UsualPerShard()
		}
		items, err := reference.Draw(*perShard)
		if err != nil {
			return err
		}
		file, err := os.OpenFile(*out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600) // one that exists may hold days of labelling
		if err != nil {
			return err
		}
		if err := errors.Join(reference.WriteTable(file, items), file.Close()); err != nil {
			return errors.Join(err, os.Remove(*out))
		}
		cmd.Printf("%s has %d items to label, %d of each shard. Keep it from the sites.\n", *out, len(items), *perShard)
		return nil
	})
}

func auditLoadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "load NAME FILE", Short: "Add the labels in a CSV file to the audit", Args: console.Arguments(2),
		Long: `Add the labels in a CSV file to the audit. Rows are joined by the column "item" or "file", and classes by their headings,
in any order. A blank cell means that the label is not known, and leaves any earlier one as it is, so the labels can come in parts.

The cluster then checks every live upload against them. A site that shows too little skill in a class is muted there
for a generation, and for four times as long each further time. docs/guides/quality.md says what that costs honest sites.`,
		Example: "  logitx exchange audit load xray audit.csv --manifest reference",
	}
	folder := cmd.Flags().String("manifest", "", manifestHelp)
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		reference, err := referenceOf(ctx, c, args[0], *folder)
		if err != nil {
			return err
		}
		if err := manifest.CheckOutside(args[1]); err != nil {
			return err
		}
		labels, ignored, err := reference.ReadTable(args[1])
		if err != nil {
			return err
		}
		warnOfIgnoredColumns(cmd, ignored, args[0])
		if err := c.ChangeAudit(ctx, args[0], labels); err != nil {
			return err
		}
		cmd.Printf("The audit of %s has taken labels for %d items.\n", args[0], len(labels.Items))
		q, err := c.Quality(ctx, args[0])
		if err == nil {
			printProtection(cmd.OutOrStdout(), args[0], &q)
		}
		return err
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
		if err := c.ChangeAudit(ctx, args[0], wire.AuditChange{Clear: true}); err != nil {
			return err
		}
		cmd.Println("exchange", args[0], "has no audit labels")
		return nil
	})
}

var auditDoubts = map[wire.AuditDoubt]string{
	wire.DoubtUnchecked:        `the uploads have not borne its labels out yet, and "logitx exchange quality" will say when they have`,
	wire.DoubtFitsNobody:       "its labels fit no site's uploads, so check the order of the table's rows and columns",
	wire.DoubtValidationLabels: "no model is better than a guess on the validation set, so check the order of that set's labels",
}

// printProtection says which classes the audit protects, and how to protect the rest.
func printProtection(w io.Writer, exchange string, q *wire.Quality) {
	const untested = "They will be relied on once uploads have come, and have borne them out."
	var protected, others []string
	labelled := false
	doubted := map[wire.AuditDoubt][]string{}
	for _, c := range q.Classes {
		labelled = labelled || c.AuditItems > 0
		switch {
		case c.Protected:
			protected = append(protected, c.Class)
		case c.AuditDoubt != "":
			doubted[c.AuditDoubt] = append(doubted[c.AuditDoubt], c.Class)
		case c.AuditItems >= q.AuditItemsNeeded:
			others = append(others, c.Class+" (its share of cases is far from the validation set's, so it is not audited)")
		default:
			others = append(others, fmt.Sprintf("%s (%d)", c.Class, c.AuditItems))
		}
	}
	steps := fmt.Sprintf(`run "logitx exchange audit draw %s --out audit.csv", have those items labelled, and give them to "logitx exchange audit load"`, exchange)
	if q.ValidationItems == 0 {
		steps = "give the exchange a validation set, " + steps
	}
	for _, doubt := range slices.Sorted(maps.Keys(doubted)) {
		fmt.Fprintf(w, "The audit does not protect %s: %s.\n", strings.Join(doubted[doubt], ", "), auditDoubts[doubt])
	}
	switch {
	case len(others) == 0 && len(doubted) > 0:
	case len(others) == 0 && q.AuditAwaitsUploads:
		fmt.Fprintf(w, "The audit has enough labels for every class. %s\n", untested)
	case len(others) == 0:
		fmt.Fprintln(w, "The audit protects every class.")
	case !labelled:
		fmt.Fprintf(w, "No class is protected by an audit, so only the vote stands against a site that lies. To protect them, %s.\n", steps)
	default:
		if len(protected) > 0 && q.AuditAwaitsUploads {
			fmt.Fprintf(w, "The audit has enough labels for %s. %s ", strings.Join(protected, ", "), untested)
		} else if len(protected) > 0 {
			fmt.Fprintf(w, "The audit protects %s. ", strings.Join(protected, ", "))
		}
		fmt.Fprintf(w, "A class needs %d labelled items to be protected, and these are not: %s. Load more of the drawn items, or %s.\n",
			q.AuditItemsNeeded, strings.Join(others, ", "), steps)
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
