package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/base/words"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/salvage"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/fsm"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
)

func salvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "salvage [--config FILE]", Short: "List the receipts and acts that only this node's disk has", Args: console.Arguments(0),
		Long: `List the receipts and the administrators' acts that a node's disk holds and the running cluster does not.
Run it on the host of a node that has diverged, or that an override has left behind, with the administrator's
credentials. Unless the node has stopped itself for good, stop it first.

It changes nothing. It works on a copy of the node's ledger and state in the scratch directory, which needs
room for both unless it is on the same file system. docs/troubleshooting.md says what to do with the list.`,
		Example: "  logitx node salvage --config /etc/logitx/node.json --credentials admin.json",
	}
	path := configFlag(cmd)
	dataDir := cmd.Flags().String("data-dir", "", "the data `DIR`, if it has been moved from where the node's file says")
	scratch := cmd.Flags().String("scratch", os.TempDir(), "the `DIR` in which to make the copy")
	asJSON := jsonFlag(cmd)
	return withPatientClient(cmd, func(ctx context.Context, c *client.Client, timeout time.Duration, _ []string) error {
		cfg, err := config.Load(*path)
		if err != nil {
			return err
		}
		cfg.DataDir = cmp.Or(*dataDir, cfg.DataDir)
		// The comparison may take long, and waits for a cluster that is away. So first make sure that there is one.
		probe, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if _, err := c.AuditLog(probe); err != nil {
			return err
		}
		var findings salvage.Findings
		err = server.Inspect(cfg, server.Env{Log: slog.New(slog.DiscardHandler)}, *scratch, func(m *fsm.Machine) (err error) {
			findings, err = salvage.Compare(ctx, m, c)
			return err
		})
		if err != nil {
			return err
		}
		if *asJSON {
			return console.PrintJSON(cmd.OutOrStdout(), findings)
		}
		return printFindings(cmd.OutOrStdout(), cfg.Name, findings)
	})
}

func printFindings(w io.Writer, node string, f salvage.Findings) error {
	fmt.Fprintf(w, "The disk of %s has %s and %s that the cluster lacks.\n", node, words.Count(len(f.Receipts), "receipt"), words.Count(len(f.AuditEntries), "act"))
	if len(f.Receipts) > 0 {
		fmt.Fprintln(w)
		err := console.PrintTable(w, "RECEIPT,SITE,SHARD,REVISION,NEXT", f.Receipts, func(r salvage.Receipt) []any {
			next := "have the site send this shard again"
			if r.ClusterRevision >= r.Revision {
				next = fmt.Sprintf("nothing: the cluster has its revision %d", r.ClusterRevision)
			}
			return []any{r.ID, r.Site, r.Shard, r.Revision, next}
		})
		if err != nil {
			return err
		}
	}
	if len(f.AuditEntries) == 0 {
		return nil
	}
	fmt.Fprintln(w)
	return console.PrintTable(w, "TIME,EXCHANGE,ACT TO REPEAT", f.AuditEntries, func(a wire.AuditEntry) []any {
		return []any{a.Time.Format(time.RFC3339), cmp.Or(a.Exchange, "-"), a.What}
	})
}
