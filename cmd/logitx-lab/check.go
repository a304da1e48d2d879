package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/test/lab/check"
	"github.com/lanternway/logitx/test/lab/history"
)

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "check FILE...", Short: "Check a recorded run against the four promises",
		Long: `Check the record that "logitx bench --history FILE" kept against the four promises. It needs no cluster.
If several machines made the load, give all their records. test/lab/check/README.md has the rules.

The exit status is 1 on any violation.`,
		Example: "  logitx bench workloads/failover.toml --history run.zst\n  logitx check run.zst",
		Args:    cobra.MinimumNArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print one JSON object")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		go boundGarbage(cmd.Context())
		// There is nothing to clean up, so an interrupt need not wait for a long file to be read.
		signal.Reset(os.Interrupt, syscall.SIGTERM)
		record, err := history.Load(paths...)
		if err != nil {
			return err
		}
		result := check.Check(record)
		if *asJSON {
			err = console.PrintJSON(cmd.OutOrStdout(), struct {
				check.Result
				Missed int `json:"missed"`
			}{result, len(result.Missed)})
		} else {
			printVerdict(cmd.OutOrStdout(), result)
		}
		if err == nil && len(result.Violations) > 0 {
			err = fmt.Errorf("the record breaks these rules: %v", slices.Sorted(maps.Keys(result.Broken)))
		}
		return err
	}
	return cmd
}

func printVerdict(w io.Writer, r check.Result) {
	for _, v := range r.Violations {
		fmt.Fprintln(w, v)
	}
	violations := 0
	for _, n := range r.Broken {
		violations += n
	}
	fmt.Fprintf(w, "%d receipts, %d misses, %d versions recomputed, %d violations\n", r.Receipts, len(r.Missed), r.VersionsChecked, violations)
	if r.VersionsUnchecked > 0 {
		fmt.Fprintf(w, "%d versions could not be recomputed: the record does not show what they list\n", r.VersionsUnchecked)
	}
}
