package main

import (
	"context"
	"fmt"
	"net/http"
	"os"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

func revocationsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "revocations --out FILE", Short: "Save who is revoked, withdrawn or erased, so that a restore does not undo it", Args: console.Arguments(0),
		Long: `Save which token each site, reader and user has now, who is revoked, withdrawn, erased, muted or capped, and each exchange's settings and generation.
The file is small, so it can be saved every few minutes. It has names and the tokens' hashes, but no token, label or prediction.
"logitx restore --revocations FILE" applies it to an older backup, before the new cluster answers anyone. So does "logitx node override".`,
	}
	out := requiredFlag(cmd, "out", "the `FILE` to write or replace")
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		var old *wire.Revocations
		if info, err := os.Stat(*out); err == nil && info.Size() > 0 {
			if old, err = config.LoadRevocations(*out); err != nil {
				return fmt.Errorf("%w\nNext: choose another file, or remove that one", err)
			}
		}
		var list wire.Revocations
		if err := c.Call(ctx, http.MethodGet, "/v1/revocations", nil, &list); err != nil {
			return err
		}
		if old != nil && (old.Authority != list.Authority || old.Incarnation != list.Incarnation || old.AuditEntries > list.AuditEntries) {
			aside := *out + "." + old.Time.Format("20060102T150405.000Z")
			if err := config.WriteJSON(aside, old); err != nil {
				return err
			}
			cmd.PrintErrf("logitx: the cluster may lack acts that the last list had, as after an override or a restore, so that list is kept as %s\n"+
				"Next: compare it with the new one, and repeat the revocations, rotations, withdrawals and erasures that are missing\n", aside)
		}
		if err := config.WriteJSON(*out, list); err != nil {
			return err
		}
		cmd.Printf("%s has the revocations up to line %d of the audit log\n", *out, list.AuditEntries)
		return nil
	})
}

// revocationsFlag gives cmd the flag --revocations, and returns what loads the list. That is nil without the flag.
func revocationsFlag(cmd *cobra.Command) func() (*wire.Revocations, error) {
	// With a list, a restore undoes no later revocation, withdrawal or change of an exchange. That gain was not measured. It is off because
	// only the operator knows where the newest list is. Turn it on whenever there is one. See journal/revocations-after-a-backup.md.
	path := cmd.Flags().String("revocations", "", "the newest `FILE` from \"logitx revocations\"")
	return func() (*wire.Revocations, error) {
		if !cmd.Flags().Changed("revocations") {
			return nil, nil
		}
		return config.LoadRevocations(*path)
	}
}

// warnOfOldList says what the operator must repeat although there is a list. That may be nil.
func warnOfOldList(cmd *cobra.Command, list *wire.Revocations) {
	if list != nil && list.Level < wire.Level2 {
		cmd.PrintErrln("logitx: this list was saved below level 2, or by release 0.2. It lacks the generations, mutes, caps, first pins, " +
			"newer exchanges, and withdrawals that had been undone\nNext: repeat those afterwards, as docs/guides/backups.md says")
	}
}

// checkRevocations refuses early what it can without the backup's state, which only "logitx create" loads.
func checkRevocations(list *wire.Revocations, s backup.Summary, authorityFile string) error {
	if list == nil {
		return nil
	}
	if authorityFile != "" {
		if err := config.CheckAuthority(list, authorityFile); err != nil {
			return err
		}
	}
	if !list.Follows(wire.AuditPoint{Incarnation: s.Incarnation, AuditEntries: s.AuditEntries}) {
		return fmt.Errorf("the revocations end at line %d of the audit log in history %d, so they are older than the backup, or of a history that does not follow from it\n"+
			"Next: give another list, or leave out --revocations", list.AuditEntries, list.Incarnation)
	}
	return nil
}
