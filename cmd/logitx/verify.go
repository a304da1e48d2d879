package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/base/words"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/export"
)

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "verify [EXPORT | BACKUP]", Short: "Recompute labels from the uploads that they list", Args: cobra.MaximumNArgs(1),
		Long: `Recompute labels on this machine from the uploads that they list, and compare them bit for bit.

With no argument it checks the newest version of every shard, of one exchange or of all, or one version.
Given the directory of an export it checks that. Both take an administrator's or an auditor's credentials, unless the export has
its uploads. Given the file of a backup, or - for standard input, it checks that every byte is as it was written.

The exit status is 1 if anything differs, or could not be checked.`,
		Example: "  logitx verify\n  logitx verify --exchange xray --shard 12 --version 345\n  logitx verify exports/monday",
	}
	console.AllowStream(cmd, "")
	name := cmd.Flags().String("exchange", "", "only the exchange of this `NAME`")
	shard := cmd.Flags().Uint32("shard", 0, "only this shard")
	version := cmd.Flags().Uint64("version", 0, "with --shard: this version, not the newest")
	identity := identityFlag(cmd)
	asJSON := jsonFlag(cmd)

	// The cluster is needed for all but a backup, and an export that has its uploads.
	var verify func(ctx context.Context, source export.Source) (export.Report, error)
	finish := func(ctx context.Context, source export.Source) error {
		report, err := verify(ctx, source)
		if err != nil {
			return err
		}
		return printReport(cmd, report, *asJSON)
	}
	online := withPatientClient(cmd, func(ctx context.Context, c *client.Client, timeout time.Duration, _ []string) error {
		return finish(ctx, export.Source{Client: c, Exchange: *name, Timeout: timeout})
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		what := export.Selection{Version: *version}
		if cmd.Flags().Changed("shard") {
			what.Shard = shard
		}
		switch {
		case what.Shard != nil && *name == "", what.Shard == nil && *version != 0, len(args) > 0 && *name != "":
			return console.Misuse(cmd, errors.New("--version needs --shard, that needs --exchange, and none goes with an argument"))
		case len(args) == 0:
			verify = func(ctx context.Context, s export.Source) (export.Report, error) { return s.Verify(ctx, what) }
			return online(cmd, args)
		}
		if info, err := os.Stat(args[0]); err != nil || !info.IsDir() {
			s, err := checkBackup(args[0], *identity)
			if err != nil {
				return err
			}
			return printBackup(cmd, args[0], s, *asJSON)
		}
		m, err := export.ReadManifest(args[0])
		if err != nil {
			return err
		}
		verify = func(ctx context.Context, s export.Source) (export.Report, error) {
			return s.VerifySaved(ctx, args[0], m)
		}
		if m.Uploads {
			return finish(cmd.Context(), export.Source{})
		}
		return online(cmd, args)
	}
	return cmd
}

func printReport(cmd *cobra.Command, r export.Report, asJSON bool) (err error) {
	if asJSON {
		err = console.PrintJSON(cmd.OutOrStdout(), r)
	} else {
		for _, problem := range r.Problems {
			cmd.Println(problem)
		}
		cmd.Printf("%s, bit for bit, from the %s that %s\n",
			words.CountAs(r.Versions, "version follows", "versions follow"), words.Count(r.Uploads, "upload"), words.Agreeing(r.Versions, "it lists", "they list"))
	}
	switch {
	case len(r.Problems) > 0:
		return fmt.Errorf("found %s", words.Count(len(r.Problems), "problem"))
	case len(r.TooOld) > 0:
		return fmt.Errorf("%s could not be checked: the cluster no longer has %s uploads\n"+
			"Next: an export made with --uploads can be checked at any time", words.Count(len(r.TooOld), "version"), words.Agreeing(len(r.TooOld), "its", "their"))
	}
	return err
}
