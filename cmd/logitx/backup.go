package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/lanternway/logitx/internal/base/words"
	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "backup FILE | DIR --keep N | - | --follow DIR | --replay DIR OUT | --unfollow", Args: checkBackupForm,
		Short: "Save the whole cluster as of one instant, or keep saving its log",
		Long: `Save the whole cluster, as of one instant, to a new file. Sites go on uploading meanwhile.

The file has every exchange, site, receipt and live upload, the validation labels and the audit log. It is about
as large as the live uploads and the ledger's state, which "logitx status" shows, together. It is encrypted only with
--encrypt-to. It has no token and no certificate: keep authority.json too, or a restore means new credentials
for every site. "logitx verify FILE" checks that a copy is still whole, and "logitx restore" uses it.

With --keep it goes into DIR, under a name that has the time. Once it is whole, the oldest such files there are deleted.
It fails if DIR is not the folder of the earlier runs, as when its volume is not mounted.

With - the backup goes to standard output, and the summary to standard error. A stream cannot begin again if its node
fails, so check the exit status. What a failure leaves has no checksum at its end, and "logitx verify -" refuses it.` + logBackupHelp,
		Example: "  logitx backup --follow /backups --encrypt-to age1...\n  logitx backup --replay /backups replayed.backup --identity backup.key\n" +
			"  logitx backup /backups/monday\n  logitx backup /backups --keep 14 --encrypt-to age1...\n  set -o pipefail; logitx backup - | gpg --encrypt --recipient KEY > monday.gpg",
	}
	console.AllowStream(cmd, "")
	// This saves what is left when some uploads are on no node that answers. That gain was not measured. It is off because such a
	// backup lacks uploads that have receipts. Turn it on only when the nodes that had them will not return. See
	// journal/reading-payloads.md.
	allowMissing := cmd.Flags().Bool("allow-missing", false, "save it even if some uploads or replaced receipts are on no node that answers, or a log to replay is damaged")
	// These keep a stolen backup unreadable, and a folder from filling. They are off because a lost key loses the backup, and
	// --keep deletes files. Turn both on for a timer's backups. See journal/revocations-after-a-backup.md.
	keys := cmd.Flags().StringArray("encrypt-to", nil, "encrypt it in the age format, to this public `KEY`; may be repeated")
	keep := cmd.Flags().Int("keep", 0, "save it in a folder, and keep only the newest `N` backups there (default 14 with --follow)")
	asJSON := jsonFlag(cmd)
	flags := &backupFlags{keys: keys, keep: keep, allowMissing: allowMissing, asJSON: asJSON, identity: identityFlag(cmd)}
	flags.follow = cmd.Flags().String("follow", "", "keep a log backup in `DIR`, until this is stopped")
	flags.fullEvery = cmd.Flags().Duration("full-every", 24*time.Hour, "with --follow: how often to take a full backup")
	unfollow := cmd.Flags().Bool("unfollow", false, "confirm acts without waiting for a log backup")
	flags.replay = cmd.Flags().String("replay", "", "make a backup of the log backup in `DIR`")
	flags.revocations = cmd.Flags().String("revocations", "", "with --replay: write the list for an override to this new `FILE`")
	online := withPatientClient(cmd, func(ctx context.Context, c *client.Client, timeout time.Duration, args []string) error {
		recipients, err := backup.ParseRecipients(*keys)
		switch {
		case err != nil:
			return console.Misuse(cmd, err)
		case *flags.follow != "":
			return followLog(ctx, cmd, c, timeout, flags)
		case *unfollow:
			return unfollowLog(ctx, cmd, c, timeout)
		}
		path, inSeries := args[0], cmd.Flags().Changed("keep")
		var series backup.Series
		var place *backup.Place
		if inSeries {
			// A backup that lacks uploads must not displace one that has them.
			if *keep < 1 || path == console.Stream || *allowMissing {
				return console.Misuse(cmd, errors.New("--keep needs a number from 1 and a folder, and does not go with --allow-missing"))
			}
			if place, err = backup.NewPlace(path, filepath.Dir(credentialsFile(cmd))); err != nil {
				return err
			}
			if err := place.Enter(); err != nil {
				return err
			}
			if place.NotRemembered != nil {
				cmd.PrintErrln("logitx:", place.NotRemembered)
			}
			// Two runs at once would leave one backup too many.
			folder, err := os.Open(path)
			if err != nil {
				return err
			}
			defer folder.Close()
			if err := awaitLock(ctx, folder); err != nil {
				return err
			}
			isLocked := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil // some file systems have no locks
			if series, err = backup.BeginInSeries(path, isLocked); err != nil {
				return err
			}
			if series.Leftovers != nil {
				cmd.PrintErrf("logitx: an unfinished backup still takes room; delete it yourself: %v\n", series.Leftovers)
			}
			path = backup.NameInSeries(path, time.Now(), len(recipients) > 0)
		}
		show := console.Progress(cmd.ErrOrStderr())
		ctx = client.WithProgress(ctx, client.Progress{
			Prepared: func(percent int) { show("the node is preparing the backup: %d%%", percent) },
			Received: func(bytes int64) { show("backing up: %s so far", console.FormatBytes(bytes)) },
		})
		var s backup.Summary
		if path == console.Stream {
			cmd.SetOut(cmd.ErrOrStderr())
			s, err = streamBackup(ctx, cmd, c, timeout, *allowMissing, recipients)
		} else {
			s, err = backup.Save(ctx, c, path, timeout, *allowMissing, recipients...)
		}
		if err == nil && inSeries {
			err = place.Check()
		}
		if err != nil {
			return err
		}
		reportBackup(ctx, cmd, c, s, timeout)
		if inSeries {
			err = series.Prune(*keep)
		}
		return errors.Join(printBackup(cmd, path, s, *asJSON), err)
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *flags.replay != "" {
			return replayLog(cmd, args, flags)
		}
		return online(cmd, args)
	}
	return cmd
}

func streamBackup(ctx context.Context, cmd *cobra.Command, c *client.Client, timeout time.Duration, allowMissing bool, recipients []age.Recipient) (s backup.Summary, _ error) {
	if term.IsTerminal(int(os.Stdout.Fd())) {
		return s, console.Misuse(cmd, errors.New("standard output is a terminal; send the backup to a file or a program"))
	}
	out, err := backup.Encrypt(os.Stdout, recipients)
	if err != nil {
		return s, err
	}
	if s, err = backup.Stream(ctx, c, out, timeout, allowMissing); err != nil {
		return s, err
	}
	if err := out.Close(); err != nil {
		return s, err
	}
	if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() {
		return s, os.Stdout.Sync()
	}
	return s, nil
}

// reportBackup does not fail the command, since the backup is good all the same.
func reportBackup(ctx context.Context, cmd *cobra.Command, c *client.Client, s backup.Summary, timeout time.Duration) {
	if ahead := time.Until(s.Time); ahead > time.Minute {
		cmd.PrintErrf("logitx: the backup's date is %s ahead of this machine's clock, and a restore relies on that date\n"+
			"Next: if it is the nodes' clocks that are wrong, set them, and take another backup\n", ahead.Round(time.Second))
	}
	if err := backup.Report(ctx, c, s, timeout); err != nil {
		cmd.PrintErrf("logitx: the cluster could not be told of this backup, and may say that one is overdue: %v\n", err)
	}
}

func printBackup(cmd *cobra.Command, path string, s backup.Summary, asJSON bool) error {
	if path == console.Stream {
		path = "the stream"
	}
	if asJSON {
		return console.PrintJSON(cmd.OutOrStdout(), s)
	}
	cmd.Printf("%s is a whole backup, taken at %s by %s in history %d, with %s\nchecksum %s\n",
		path, s.Time.Format(time.RFC3339), s.Node, s.Incarnation, words.Count(s.Uploads, "live upload"), s.Checksum)
	if s.Missing > 0 && s.Replayed {
		cmd.Printf("%d of them came after the last full backup: a restored cluster declares them lost, and their sites send them again\n", s.Missing)
	} else if s.Missing > 0 {
		cmd.Printf("%d of them were on no node: their shards have no labels until they are replaced or expire\n", s.Missing)
	}
	if s.MissingReceipts > 0 {
		cmd.Printf("up to %d replaced receipts were on no node that answered: after a restore, retries and lists that need them are refused\n", s.MissingReceipts)
	}
	return nil
}
