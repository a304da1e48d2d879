package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/backup"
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
number or receipt id is ever used twice. This machine's clock numbers the history, so it must be right.

HOST and DIR are as for "logitx init". With the old hosts and the old authority, sites keep their credentials.`,
		Example: "  logitx restore --backup monday.backup --authority setup/authority.json --dir setup2 lx1.example.org lx2.example.org lx3.example.org",
		Args:    cobra.MinimumNArgs(1),
	}
	file := requiredFlag(cmd, "backup", "the `FILE` from \"logitx backup\"")
	authority := cmd.Flags().String("authority", "", "the old cluster's authority.json `FILE`")
	newAuthority := cmd.Flags().Bool("new-authority", false, "that file is lost: make another, which no site trusts yet")
	setUp := setUpFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, hosts []string) error {
		if (*authority != "") == *newAuthority {
			return misuse(cmd, errors.New("pass either --authority FILE or --new-authority"))
		}
		s, err := backup.CheckFile(*file)
		if err != nil {
			return err
		}
		restore, err := backup.Declare(s)
		if err != nil {
			return err
		}
		err = setUp(hosts, "logitx create --backup FILE", func(dir string, nodes []config.Address, edits ...func(*config.Node)) (wire.Credentials, error) {
			edits = append(edits, func(n *config.Node) { n.Restore = &restore })
			if *newAuthority {
				return config.Init(dir, nodes, edits...)
			}
			return config.InitUnder(*authority, dir, nodes, edits...)
		})
		if err == nil {
			cmd.Printf("This is history %d. All that happened after %s is undone, revocations too: repeat those.\n",
				restore.History, s.Time.Format(time.RFC3339))
		}
		return err
	}
	return cmd
}
