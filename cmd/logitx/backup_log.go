package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lanternway/logitx/internal/base/words"
	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/logbackup"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

const logBackupHelp = `

With --follow it runs until it is stopped, and keeps a log backup in DIR: a full backup, and after it every command but no
upload's content. Once the first full backup is whole, an administrator's act still takes effect at once, but is confirmed
only when it is in DIR. Receipts never wait. --unfollow ends that; stop the follower first, or it begins again.

With --replay it needs no cluster. It applies the log in DIR to the last full backup there, and writes OUT, an ordinary backup
for "logitx restore". It fails if DIR lacks a confirmed act. The restored cluster declares lost the uploads since that
full backup, and their sites send again those that they still can.
OUT is encrypted to the key of --identity, unless --encrypt-to names another.`

// defaultChains is how many full backups a follower keeps.
const defaultChains = 14

// backupFlags are those of all the forms of "logitx backup".
type backupFlags struct {
	keys                  *[]string
	keep                  *int
	allowMissing, asJSON  *bool
	follow, replay        *string
	identity, revocations *string
	fullEvery             *time.Duration
}

// A backupForm is one way to run "logitx backup".
type backupForm struct {
	// flag chooses it, and others may go with that.
	flag                string
	others              []string
	leastArgs, mostArgs int
	usage               string
}

var backupForms = []backupForm{
	{"follow", []string{"encrypt-to", "keep", "full-every", "credentials", "timeout"}, 0, 0, "--follow DIR"},
	{"unfollow", []string{"credentials", "timeout"}, 0, 0, "--unfollow"},
	{"replay", []string{"encrypt-to", "identity", "revocations", "allow-missing", "json", "credentials"}, 0, 1, "--replay DIR OUT"},
	{"", []string{"encrypt-to", "keep", "allow-missing", "json", "credentials", "timeout"}, 1, 1, "FILE | DIR --keep N | -"},
}

func checkBackupForm(cmd *cobra.Command, args []string) (err error) {
	form := backupForms[slices.IndexFunc(backupForms, func(f backupForm) bool { return f.flag == "" || cmd.Flags().Changed(f.flag) })]
	if len(args) < form.leastArgs || len(args) > form.mostArgs {
		err = fmt.Errorf("usage: logitx backup %s", form.usage)
	}
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if f.Name != form.flag && !slices.Contains(form.others, f.Name) {
			err = fmt.Errorf(`--%s does not go with "logitx backup %s"`, f.Name, form.usage)
		} else if f.Name == form.flag && (f.Value.String() == "" || f.Value.String() == "false") {
			err = fmt.Errorf("usage: logitx backup %s", form.usage)
		}
	})
	if err != nil {
		return console.Misuse(cmd, err)
	}
	return nil
}

func followLog(ctx context.Context, cmd *cobra.Command, c *client.Client, timeout time.Duration, flags *backupFlags) error {
	keep := defaultChains
	if cmd.Flags().Changed("keep") {
		keep = *flags.keep
	}
	if keep < 1 || *flags.fullEvery < time.Second || timeout < time.Second {
		return console.Misuse(cmd, errors.New("--keep needs a number from 1, and --full-every and --timeout need 1s or more"))
	}
	err := logbackup.Follow(ctx, c, logbackup.Options{
		Dir: *flags.follow, Home: filepath.Dir(credentialsFile(cmd)), Keys: *flags.keys, Keep: keep, FullEvery: *flags.fullEvery, FullAfterBytes: logbackup.MostLogBytes,
		Timeout: timeout, Log: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)),
	})
	if refusal := wire.AsRefusal(err); wire.IsRefusal(err, wire.BadToken) {
		refusal.Next = `a restore ends every user's token: run "logitx user rotate", install the new file, and start this again`
	}
	return err
}

func unfollowLog(ctx context.Context, cmd *cobra.Command, c *client.Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := c.StopLogBackup(ctx); err != nil {
		return err
	}
	cmd.Println(`acts no longer wait for a log backup, so a restore can undo them; any "logitx backup --follow" that runs turns it on again`)
	return nil
}

func replayLog(cmd *cobra.Command, args []string, flags *backupFlags) (err error) {
	o := logbackup.ReplayOptions{Dir: *flags.replay, AllowMissing: *flags.allowMissing, Scratch: filepath.Dir(*flags.revocations)}
	if len(args) > 0 {
		o.Out, o.Scratch = args[0], filepath.Dir(args[0])
	}
	if o.Out == console.Stream || o.Out == "" && *flags.revocations == "" {
		return console.Misuse(cmd, errors.New("--replay DIR needs the name of a new file for the backup, or --revocations, or both"))
	}
	for _, path := range []string{o.Out, *flags.revocations} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists already, and a replay never replaces a file", path)
		}
	}
	if o.Recipients, err = backup.ParseRecipients(*flags.keys); err != nil {
		return console.Misuse(cmd, err)
	}
	if o.Identities, err = backup.LoadIdentities(*flags.identity); err != nil {
		return err
	}
	if len(o.Recipients) == 0 {
		o.Recipients = recipientsOf(o.Identities)
	}
	show := console.Progress(cmd.ErrOrStderr())
	o.Progress = func(entries uint64) { show("replaying the log: %d entries so far", entries) }
	r, err := logbackup.Replay(cmd.Context(), o)
	if err != nil {
		return err
	}
	for _, warning := range r.Warnings {
		cmd.PrintErrln("logitx:", warning)
	}
	if *flags.revocations != "" {
		if err := config.CreateJSON(*flags.revocations, r.List); err != nil {
			return err
		}
	}
	if *flags.asJSON {
		return console.PrintJSON(cmd.OutOrStdout(), r)
	}
	cmd.Printf("applied %s to %s, up to line %d of the audit log and %s\n", words.CountAs(r.Entries, "entry", "entries"), r.From, r.AuditEntries, r.Time.Format(time.RFC3339))
	if *flags.revocations != "" {
		cmd.Printf("%s is the list for \"logitx node override --revocations\"\n", *flags.revocations)
	}
	if o.Out == "" {
		return nil
	}
	return printBackup(cmd, o.Out, r.Summary, false)
}

// recipientsOf gives the public key of the first secret one, since keys of both kinds cannot share a file.
func recipientsOf(identities []age.Identity) []age.Recipient {
	for _, identity := range identities {
		switch key := identity.(type) {
		case *age.X25519Identity:
			return []age.Recipient{key.Recipient()}
		case *age.HybridIdentity:
			return []age.Recipient{key.Recipient()}
		}
	}
	return nil
}
