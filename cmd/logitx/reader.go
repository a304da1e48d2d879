package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/wire"
)

func readerCommand() *cobra.Command {
	return parent("reader", "Enrol and manage readers, which only fetch the consensus",
		readerRole.addCommand(&wire.Enrolment{}),
		readerListCommand(),
		readerRole.revokeCommand(),
		readerRole.rotateCommand(),
	)
}

func readerListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list --exchange X", Short: "List an exchange's readers", Args: console.Arguments(0)}
	exchange, asJSON := exchangeFlag(cmd), jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		readers, err := c.Readers(ctx, *exchange)
		if err != nil {
			return err
		}
		if *asJSON {
			return console.PrintJSON(cmd.OutOrStdout(), wire.Readers{Readers: readers})
		}
		return console.PrintTable(cmd.OutOrStdout(), "READER,STATE", readers, func(r wire.Reader) []any {
			return []any{r.Name, siteStatus(r.Revoked, false)}
		})
	})
}
