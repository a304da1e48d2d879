package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "restore --backup FILE --authority FILE --dir DIR HOST...", Short: "Declare a new cluster that goes on from a backup",
		Long: `Declare a new cluster that goes on from a backup, and write each node's file for it. This starts nothing.

It is for when a majority of the disks are gone. One lost disk needs only "logitx serve".
First stop whatever is left of the old cluster: it would go on giving receipts of its own.

The new cluster begins a new history. Receipts issued after the backup are gone, and sites are told so; no version
number or receipt id is ever used twice. Clocks number the history, so this machine's and the nodes' must be right.
The number is noted in the authority's file, and a later restore refuses a clock that is behind it.

It starts closed to sites and readers, who keep their work and wait. Repeat what was undone, and then run "logitx open".

The cluster starts at this release's level of the rules, whatever the backup's. To go back to an earlier release,
run that release's "logitx restore".

HOST and DIR are as for "logitx init". With the old hosts and the old authority, sites keep their credentials.`,
		Example: "  logitx restore --backup monday.backup --authority setup/authority.json --dir setup2 lx1.example.org lx2.example.org lx3.example.org",
		Args:    cobra.MinimumNArgs(1),
	}
	file := requiredFlag(cmd, "backup", "the `FILE` from \"logitx backup\", or - for standard input")
	console.AllowStream(cmd, "backup")
	authority := cmd.Flags().String("authority", "", "the old cluster's authority.json `FILE`")
	// This allows a restore without authority.json. That gain was not measured. It is off because every site then needs new
	// credentials. Turn it on only if that file is lost or was stolen. See journal/backups-and-exports.md.
	newAuthority := cmd.Flags().Bool("new-authority", false, "that file is lost: make another, which no site trusts yet")
	identity, loadRevocations := identityFlag(cmd), revocationsFlag(cmd)
	setUp := setUpFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, hosts []string) error {
		if (*authority != "") == *newAuthority {
			return console.Misuse(cmd, errors.New("pass either --authority FILE or --new-authority"))
		}
		later, err := loadRevocations()
		if err != nil {
			return err
		}
		s, err := checkBackup(*file, *identity)
		if err == nil {
			err = checkRevocations(later, s, *authority)
		}
		if err == nil && !*newAuthority {
			err = checkRehearsal(cmd.Context(), *authority, hosts)
		}
		if err != nil {
			return err
		}
		warnOfOldList(cmd, later)
		restore, err := backup.Declare(s)
		if err != nil {
			return err
		}
		if later != nil && restore.Incarnation <= later.Incarnation {
			return fmt.Errorf("this machine's clock says %s, which does not come after the list's history %d, so version numbers would fall\n"+
				"Next: set the clock. If it was the earlier clock that was ahead, wait until this one has passed it", restore.Time.Format(time.RFC3339), later.Incarnation)
		}
		restore.Revocations = config.RevocationsDigest(later)
		create, revocations := "logitx create --backup FILE", "revocations too: repeat those"
		if *identity != "" {
			create += " --identity FILE"
		}
		if later != nil {
			create += " --revocations FILE"
			revocations = "except for the revocations, withdrawals and settings up to " + later.Time.Format(time.RFC3339)
		}
		if !*newAuthority {
			if err := noteRestore(cmd, *authority, restore); err != nil {
				return err
			}
		}
		err = setUp(hosts, create, func(dir string, nodes []config.Address, edits ...func(*config.Node)) (wire.Credentials, error) {
			edits = append(edits, func(n *config.Node) { n.Restore = &restore })
			var admin wire.Credentials
			var err error
			if *newAuthority {
				admin, err = config.Init(dir, nodes, edits...)
			} else {
				admin, err = config.InitUnder(*authority, dir, nodes, edits...)
			}
			if err != nil {
				return admin, err
			}
			return admin, config.NoteIncarnation(config.AuthorityFile(dir), restore.Incarnation)
		})
		if err == nil {
			cmd.Printf("The new history will be numbered above %d. All that happened after %s is undone, %s.\n",
				restore.Incarnation, s.Time.Format(time.RFC3339), revocations)
			cmd.Println(`No user's token will work: "logitx user rotate" gives each a new one, the backup job too.`)
			cmd.Println(`The cluster starts closed to sites and readers. Once it runs, repeat what was undone, and then run "logitx open".`)
		}
		return err
	}
	return cmd
}

// noteRestore refuses a clock that is behind an earlier restore or override, and leaves a note for the next restore.
func noteRestore(cmd *cobra.Command, authorityFile string, restore config.Restore) error {
	last, err := config.LastIncarnation(authorityFile)
	if err != nil {
		return err
	}
	if restore.Incarnation <= last {
		return fmt.Errorf("this machine's clock says %s, but %s notes that history %d began %s later, so version numbers would fall\n"+
			"Next: set the clock. If it was the earlier clock that was ahead, wait until this one has passed it. "+
			"To go on regardless, delete last_history from that file",
			restore.Time.Format(time.RFC3339), authorityFile, last, time.Duration(last-restore.Incarnation)*time.Second)
	}
	if err := config.NoteIncarnation(authorityFile, restore.Incarnation); err != nil {
		cmd.PrintErrf("logitx: cannot note the new history in %s: %v\nNext: for any later restore, use the authority.json that this one writes\n", authorityFile, err)
	}
	return nil
}
