package main

import (
	"errors"
	"fmt"
	"os"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/cli/console"
)

func backupKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "backup-key --out FILE", Short: "Make a key for encrypted backups", Args: console.Arguments(0),
		Long: `Write a new secret key to FILE, as age-keygen does, and print its public key for "logitx backup --encrypt-to".
Without FILE those backups cannot be read. Keep it in your password vault, and not beside them.`,
	}
	out := requiredFlag(cmd, "out", "the new `FILE` for the secret key")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		key, err := age.GenerateX25519Identity()
		if err != nil {
			return err
		}
		f, err := os.OpenFile(*out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(f, "# public key: %s\n%s\n", key.Recipient(), key)
		if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
			return err
		}
		cmd.Println(key.Recipient())
		return nil
	}
	return cmd
}

// identityFlag gives the flag --identity to a command that reads backups.
func identityFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("identity", "", "the `FILE` with the secret key, if the backup is encrypted")
}

func checkBackup(path, identityFile string) (backup.Summary, error) {
	identities, err := backup.LoadIdentities(identityFile)
	if err != nil {
		return backup.Summary{}, err
	}
	return backup.CheckFile(path, identities...)
}
