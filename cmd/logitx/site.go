package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/wire"
)

func siteCommand() *cobra.Command {
	return parent("site", "Enrol and manage sites, which upload predictions",
		siteAddCommand(),
		siteImportCommand(),
		siteListCommand(),
		siteSetCommand(),
		siteRole.revokeCommand(),
		siteRole.rotateCommand(),
		siteInviteCommand(),
		siteCapCommand(),
		siteMuteCommand(),
		siteQuotaCommand(),
		siteWithdrawCommand(),
	)
}

func siteAddCommand() *cobra.Command {
	var e wire.Enrolment
	cmd := siteRole.addCommand(&e)
	cmd.Flags().StringVar(&e.Kind, "kind", wire.Clinic, "clinic or hospital")
	cmd.Flags().StringVar(&e.Region, "region", "", regionHelp)
	return cmd
}

func siteListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list --exchange X", Short: "List an exchange's sites", Args: console.Arguments(0)}
	exchange, asJSON := exchangeFlag(cmd), jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		sites, err := c.Sites(ctx, *exchange)
		if err != nil {
			return err
		}
		if *asJSON {
			return console.PrintJSON(cmd.OutOrStdout(), wire.Sites{Sites: sites})
		}
		return console.PrintTable(cmd.OutOrStdout(), "SITE,KIND,REGION,STATE,REVISION,GENERATION,RECEIPTS,LAST RECEIPT,CAP,USED,QUOTA,RELEASE,PROBLEM", sites, func(s wire.Site) []any {
			last := "never"
			if s.IdleS != nil {
				last = fmt.Sprint(time.Duration(*s.IdleS)*time.Second, " ago")
			}
			state := siteStatus(s.Revoked, s.Withdrawn)
			if time.Now().Before(s.InvitedUntil) {
				state += ", invited"
			} else if s.NotJoined {
				state += ", not joined"
			}
			if len(s.Mutes) == 1 {
				state += ", muted in 1 class"
			} else if len(s.Mutes) > 1 {
				state += fmt.Sprintf(", muted in %d classes", len(s.Mutes))
			}
			if s.KnowsAddresses != nil && !*s.KnowsAddresses {
				state += ", old addresses"
			}
			if s.FixedModel {
				state += ", fixed model"
			}
			return []any{
				s.Name, s.Kind, cmp.Or(s.Region, "-"), state, s.HighestRevision, s.ModelGeneration, s.Receipts, last,
				s.PositivesCap, console.FormatBytes(int64(s.UsedBytes)), console.FormatBytes(int64(s.QuotaBytes)),
				cmp.Or(s.Release, "-"), cmp.Or(s.Problem, "-"),
			}
		})
	})
}

func siteStatus(revoked, withdrawn bool) string {
	switch {
	case revoked && withdrawn:
		return "revoked, withdrawn"
	case revoked:
		return "revoked"
	case withdrawn:
		return "withdrawn"
	}
	return "enrolled"
}

// uploadsStay is for the commands that an operator may reach for against a site that lies.
const uploadsStay = `Unless it is withdrawn, the uploads that it has already made still count, until they are replaced or stale. To take them out now, run "logitx site withdraw".`

func siteCapCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "cap NAME --exchange X --positives N", Short: "Limit the positives that a site's later uploads may claim",
		Long: `Limit the positives that a site's later uploads may claim. The cap starts at 64 for a hospital and 8 for a clinic.
A site whose cap is lower than that no longer helps to set the bar against which models are weighed.

A cap is for a site that claims too much, and not for one that lies. Uploads that are already accepted keep their
weight, and a hospital with any cap above 0 still has its vote. "logitx site withdraw" takes a site's uploads out.`,
	}
	limit := cmd.Flags().Uint32("positives", 0, "a power of two up to 1024; 0 makes it abstain")
	cobra.CheckErr(cmd.MarkFlagRequired("positives"))
	return siteRole.amendCommand(cmd, func() (wire.Amendment, string) {
		return wire.Amendment{PositivesCap: limit}, fmt.Sprintf("may claim positives of at most %d in later uploads\n%s", *limit, uploadsStay)
	})
}

func siteWithdrawCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "withdraw NAME --exchange X", Short: "Take a site's uploads out of every shard, and refuse new ones",
		Long: `Take a site's uploads out of every shard, and refuse new ones. Its token still reads; "revoke" ends that.
Uploads that were taken out never return, even after --undo.
Their content is kept for the exchange's window, so that the versions which list them can still be exported and verified.

With --erase the nodes free that content as soon as the reads, exports and backups in progress have ended. Use it to make room
on full disks, or when the uploads must not be kept. Earlier versions that list one of them keep their lists, but their
labels can no longer be had. A site that is withdrawn already can be erased too.`,
	}
	undo := cmd.Flags().Bool("undo", false, "admit new uploads again")
	// Erasing frees the site's space and ends the reading of its values at once, and not after the payload retention. That gain was not
	// measured. It is off because versions that list the site can then no longer be recomputed. Turn it on for full disks, or for
	// privacy. See journal/bugs/KNOWN-C9-withdrawal-erases.md.
	erase := cmd.Flags().Bool("erase", false, "let go of the content of its uploads now, and not after the window")
	cmd.MarkFlagsMutuallyExclusive("undo", "erase")
	return siteRole.amendCommand(cmd, func() (wire.Amendment, string) {
		if *undo {
			return wire.Amendment{Withdraw: new(false)}, "may upload again"
		}
		if *erase {
			return wire.Amendment{Withdraw: new(true), Erase: true}, "is withdrawn, and its uploads are being erased"
		}
		return wire.Amendment{Withdraw: new(true)}, "is withdrawn"
	})
}
