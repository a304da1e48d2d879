package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// rewriteCredentials gives write the administrator's file as it is now, and keeps other commands from rewriting it meanwhile.
// Another may have replaced the token since this one began, and the file has the only copy.
func rewriteCredentials(cmd *cobra.Command, write func(wire.Credentials) error) error {
	path := credentialsFile(cmd)
	return withLock(cmd.Context(), path, func() error {
		present, err := config.LoadCredentials(path)
		if err != nil {
			return err
		}
		return write(present)
	})
}

// withLock runs do while no other command has the lock of a file or directory.
func withLock(ctx context.Context, path string, do func() error) error {
	locked, err := os.Open(path)
	if err != nil {
		return err
	}
	defer locked.Close()
	if err := awaitLock(ctx, locked); err != nil {
		return err
	}
	opened, openedErr := locked.Stat()
	if named, err := os.Stat(path); err == nil && openedErr == nil && !os.SameFile(opened, named) {
		return withLock(ctx, path, do) // whoever had the lock has put another file in its place
	}
	return do()
}

// lockingSetUp has a command that rewrites the files in its --dir wait for any other that does.
func lockingSetUp(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if confirm := cmd.Flag("confirm"); confirm != nil && !confirm.Changed {
			return run(cmd, args) // which writes nothing
		}
		dir := cmd.Flag("dir").Value.String()
		if dir == "" && cmd.Flag("credentials") != nil {
			dir = filepath.Dir(credentialsFile(cmd))
		}
		return withSetUpLock(cmd.Context(), dir, func() error { return run(cmd, args) })
	}
	return cmd
}

// withSetUpLock locks a file of its own, since "logitx dev" holds the lock of its directory while it runs.
func withSetUpLock(ctx context.Context, dir string, do func() error) error {
	path := filepath.Join(dir, ".lock")
	if _, err := os.Stat(config.AuthorityFile(dir)); err != nil || os.WriteFile(path, nil, 0o600) != nil {
		return do() // it is no set-up directory, or one that cannot be rewritten
	}
	return withLock(ctx, path, do)
}

// lockWait is far longer than a rotation takes in a cluster that answers.
const lockWait = 10 * time.Second

var errLocked = errors.New("another command is rewriting")

// awaitLock succeeds at once on a file system that has no locks.
func awaitLock(ctx context.Context, file *os.File) error {
	ctx, cancel := context.WithTimeout(ctx, lockWait)
	defer cancel()
	for errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w %s\nNext: let it finish, or end it if it is suspended, and repeat this one", errLocked, file.Name())
		case <-time.After(10 * time.Millisecond):
		}
	}
	return nil
}

// readdress puts an address, which may be empty, in place of others in the administrator's file, from which new sites get theirs.
func readdress(cmd *cobra.Command, old []string, new string) error {
	path := credentialsFile(cmd)
	return rewriteCredentials(cmd, func(credentials wire.Credentials) error {
		var addresses []string
		for _, address := range append(slices.Clip(credentials.Addresses), new) {
			if slices.Contains(old, address) {
				address = new
			}
			if address != "" && !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
		if len(addresses) == 0 || slices.Equal(addresses, credentials.Addresses) {
			return nil // a file with no address could not be read again
		}
		credentials.Addresses = addresses
		return config.WriteJSON(path, credentials)
	})
}

// oldAddresses are those of the machines that have had a name. If the command is a repeat, only the file in dir still has the first.
func oldAddresses(dir string, before wire.Status, name string) []string {
	old := []string{addressOf(before, name)}
	if file, err := config.Load(config.NodeFile(dir, name)); err == nil && file.Cluster == before.Cluster {
		address := file.Self().Public
		if !slices.ContainsFunc(before.Nodes, func(n wire.NodeStatus) bool { return n.Address == address }) {
			old = append(old, address)
		}
	}
	return old
}
