package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/fsm"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
)

// Inspect calls look with a machine that has everything in a node's state and log, but no payloads. The node must be
// stopped or outvoted. Its disk is not changed: the work is done on a copy, in a directory below scratch.
func Inspect(cfg *config.Node, env Env, scratch string, look func(*fsm.Machine) error) error {
	env = env.withDefaults()
	if _, err := os.Stat(filepath.Join(cfg.DataDir, LedgerDir)); err != nil {
		return fmt.Errorf("%s is not a node's data directory: %w", cfg.DataDir, err)
	}
	err := ledger.CheckNotOutvoted(env.FS, filepath.Join(cfg.DataDir, LedgerDir))
	if _, outvoted := errors.AsType[*ledger.Outvoted](err); !outvoted {
		lock, err := env.FS.Lock(filepath.Join(cfg.DataDir, lockFile))
		if err != nil {
			return fmt.Errorf("locking %s (stop the node first): %w", cfg.DataDir, err)
		}
		defer lock.Close()
	}
	defer limitGarbageAsANode()()
	dir, err := os.MkdirTemp(scratch, "logitx-inspect-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	for _, part := range []string{LedgerDir, StateDir} {
		if err := copyTree(filepath.Join(cfg.DataDir, part), filepath.Join(dir, part)); err != nil {
			return fmt.Errorf("copying the node's %s: %w", part, err)
		}
	}

	payloads, err := payload.Open(env.FS, filepath.Join(dir, PayloadDir), payload.Options{Log: env.Log})
	if err != nil {
		return err
	}
	defer payloads.Close()
	store, err := state.Open(env.FS, filepath.Join(dir, StateDir), env.Log)
	if err != nil {
		return fmt.Errorf("opening the state: %w", err)
	}
	defer store.Close()
	m, err := fsm.New(cfg.Name, store, payloads)
	if err != nil {
		return fmt.Errorf("loading the state: %w", err)
	}
	if err := ledger.Replay(env.FS, filepath.Join(dir, LedgerDir), cfg.Cluster, m, env.Log); err != nil {
		return fmt.Errorf("replaying the log: %w", err)
	}
	return look(m)
}

// copyTree links Pebble's tables where it can. They are nearly all of the bytes, and are never modified.
func copyTree(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(target, 0o700)
		case filepath.Ext(name) == ".sst":
			return vfs.LinkOrCopy(vfs.Default, source, target)
		}
		return vfs.Copy(vfs.Default, source, target)
	})
}
