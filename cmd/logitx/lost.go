package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/wire"
)

func exchangeLostCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "lost NAME", Short: "List the uploads that are lost, and that their sites have not sent again", Args: console.Arguments(1),
		Long: `List the uploads whose content was on no node, and that their sites have not sent again. Their shards have
gone on without them. A site's Python client sends such an upload again by itself, if its spool still has it and
the model is not stale. "logitx audit-log" names every receipt that was ever lost.`,
	}
	asJSON := jsonFlag(cmd)
	return withPatientClient(cmd, func(ctx context.Context, c *client.Client, timeout time.Duration, args []string) error {
		each := func(give func([]wire.ReceiptStatus) error) error { return c.EachLost(ctx, args[0], timeout, give) }
		if *asJSON {
			return printLostAsJSON(cmd.OutOrStdout(), each)
		}
		table := console.NewTable(cmd.OutOrStdout(), "SITE,SHARD,RECEIPT,REVISION,GENERATION,LEFT IN VERSION")
		err := each(func(lost []wire.ReceiptStatus) (err error) {
			for _, r := range lost {
				err = cmp.Or(err, table.Add(r.Site, r.Shard, r.ID, r.Revision, r.Generation, r.EndVersion))
			}
			return err
		})
		if err != nil {
			return err
		}
		return table.Flush()
	})
}

// printLostAsJSON prints what console.PrintJSON would for a wire.Lost, without having all of it in memory.
func printLostAsJSON(w io.Writer, each func(func([]wire.ReceiptStatus) error) error) error {
	const end = "\n  ]"
	before := "{\n  \"receipts\": ["
	err := each(func(lost []wire.ReceiptStatus) error {
		list, _ := json.MarshalIndent(lost, "  ", "  ") // plain data
		_, err := fmt.Fprintf(w, "%s%s", before, list[1:len(list)-len(end)])
		before = ","
		return err
	})
	if err != nil {
		return err
	}
	if before != "," {
		return console.PrintJSON(w, wire.Lost{Receipts: []wire.ReceiptStatus{}})
	}
	_, err = fmt.Fprintln(w, end+"\n}")
	return err
}
