package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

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
number or receipt id is ever used twice. The history is numbered by the clock, and above every one that the backup, the
list or the authority's file knows of. The number is noted in that file, so give a later restore the same one.

It starts closed to sites and readers, who keep their work and wait. Repeat what was undone, and then run "logitx open".

The cluster starts at this release's level of the rules, whatever the backup's. To go back to an earlier release,
run that release's "logitx restore".

HOST and DIR are as for "logitx init". With the old hosts and the old authority, sites keep their credentials.
To rehearse, pass --new-authority: no site trusts such a cluster. With the real authority, sites take a rehearsal for real.`,
		Example: "  logitx restore --backup monday.backup --authority setup/authority.json --dir setup2 lx1.example.org lx2.example.org lx3.example.org",
		Args:    cobra.MinimumNArgs(1),
	}
	file := requiredFlag(cmd, "backup", "the `FILE` from \"logitx backup\", or - for standard input")
	console.AllowStream(cmd, "backup")
	authority := cmd.Flags().String("authority", "", "the old cluster's authority.json `FILE`")
	// This allows a restore without authority.json, and one that no site can reach. That gain was not measured. It is off because every
	// site then needs new credentials. Turn it on to rehearse, or if that file is lost or was stolen. See journal/backups-and-exports.md.
	newAuthority := cmd.Flags().Bool("new-authority", false, "to rehearse, or if that file is lost: make another, which no site trusts")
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
		highest, err := highestIncarnation(s, later, *authority)
		if err != nil {
			return err
		}
		// The number is that of the next second, and is used only then, so that the next restore gets another.
		d := declare(s, highest, time.Now().UTC().Truncate(time.Second).Add(time.Second))
		time.Sleep(time.Until(d.Time))
		if d.warning != "" {
			cmd.PrintErrln(d.warning)
		}
		restore := d.Restore
		restore.Revocations = config.RevocationsDigest(later)
		create, revocations := "logitx create --backup FILE", "revocations too: repeat any that were made since"
		if *identity != "" {
			create += " --identity FILE"
		}
		if later != nil {
			create += " --revocations FILE"
			revocations = "except for the revocations, withdrawals and settings up to " + later.Time.Format(time.RFC3339)
		}
		if !*newAuthority {
			if err := config.NoteIncarnation(*authority, d.toNote); err != nil {
				cmd.PrintErrf("logitx: cannot note the new history in %s: %v\nNext: for any later restore, use the authority.json that this one writes\n", *authority, err)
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
			return admin, config.NoteIncarnation(config.AuthorityFile(dir), d.toNote)
		})
		if err == nil {
			cmd.Printf("The new history will be numbered above %d. All that happened after %s is undone, %s.\n",
				restore.Incarnation, s.Time.Format(time.RFC3339), revocations)
			if later == nil {
				cmd.Println(`If "logitx backup --replay" made this backup from a complete log backup, it has every command that had succeeded.`)
			}
			cmd.Println(`No user's token will work: "logitx user rotate" gives each a new one, the backup job too.`)
			cmd.Println(`The cluster starts closed to sites and readers. Once it runs, repeat what was undone, and then run "logitx open".`)
		}
		return err
	}
	return cmd
}
