package main

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/wire"
)

func auditLogCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "audit-log", Short: "List every administrative act, oldest first", Args: console.Arguments(0)}
	asJSON := jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		auditEntries, err := c.AuditLog(ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			return console.PrintJSON(cmd.OutOrStdout(), wire.AuditLog{AuditEntries: auditEntries})
		}
		return console.PrintTable(cmd.OutOrStdout(), "NUMBER,TIME,BY,EXCHANGE,WHAT", auditEntries, func(a wire.AuditEntry) []any {
			when := "-"
			if !a.Time.IsZero() {
				when = a.Time.UTC().Format(time.RFC3339)
			}
			return []any{a.Number, when, a.By, cmp.Or(a.Exchange, "-"), a.What}
		})
	})
}
