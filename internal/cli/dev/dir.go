package dev

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
)

// dir is the absolute path of a cluster's directory.
type dir string

func (d dir) file(name string) string { return filepath.Join(string(d), name) }

func (d dir) adminFile() string { return d.file("admin.json") }

// madeFile has the administrator's credentials while admin.json is absent. It is written after every
// disk is created and before any node runs, so a disk that is missing later was lost, and is not created again.
func (d dir) madeFile() string { return d.file("dev.json") }

func nodeName(i int) string { return fmt.Sprint("node", i+1) }

// lock keeps a second supervisor out until the file is closed.
func (d dir) lock() (*os.File, error) {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return nil, err
	}
	f, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		f.Close()
		return nil, fmt.Errorf("another \"logitx dev\" is running in %s: %w", d, err)
	}
	return f, nil
}

// open returns the credentials of the cluster in d, after making it if there is none.
func (d dir) open(nodes, zones int) (wire.Credentials, error) {
	if _, err := os.Lstat(d.madeFile()); errors.Is(err, fs.ErrNotExist) {
		return d.create(cmp.Or(nodes, zones, 1), zones)
	}
	if err := d.retract(); err != nil {
		return wire.Credentials{}, err
	}
	admin, err := config.LoadCredentials(d.madeFile())
	if err == nil && nodes != 0 && nodes != len(admin.Addresses) {
		err = fmt.Errorf("the cluster in %s has %d nodes, not %d\nNext: leave out --nodes, or choose another directory", d, len(admin.Addresses), nodes)
	}
	return admin, err
}

// retract takes admin.json away, since it means that the cluster is ready. Its token may have been rotated, so it is kept.
func (d dir) retract() error {
	if err := os.Rename(d.adminFile(), d.madeFile()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d dir) create(nodes, zones int) (admin wire.Credentials, err error) {
	for _, path := range []string{config.AuthorityFile(string(d)), d.adminFile(), d.file(nodeName(0))} {
		if _, err := os.Lstat(path); err == nil {
			return admin, fmt.Errorf("%s exists, but \"logitx dev\" has not finished making a cluster there\nNext: choose another directory, or empty this one", path)
		}
	}
	addresses, err := local.Addresses(nodes)
	if err != nil {
		return admin, err
	}
	config.Deal(addresses, zones)
	if admin, err = config.Init(string(d), addresses); err != nil {
		return admin, err
	}
	for _, a := range addresses {
		path := config.NodeFile(string(d), a.Name)
		cfg, err := config.Load(path)
		if err != nil {
			return admin, err
		}
		if err := server.Create(cfg, server.Env{Log: slog.New(slog.DiscardHandler)}); err != nil {
			return admin, fmt.Errorf("creating the disk of %s: %w", a.Name, err)
		}
		if err := config.Spend(path); err != nil {
			return admin, err
		}
	}
	return admin, config.CreateJSON(d.madeFile(), admin)
}
