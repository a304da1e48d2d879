// Package backup fetches a backup from a cluster, checks one, and declares the incarnation that goes on from it.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"filippo.io/age"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/wire"
)

// Summary describes a backup that has been read to its end.
type Summary struct {
	wire.Backup
	Checksum wire.Digest `json:"checksum"`
	// Missing counts the live uploads whose content no node had.
	Missing int `json:"missing"`
	// Stored is set by Save.
	Stored Stored `json:"-"`

	stateFormat byte
}

// Check reads a whole backup, and fails unless every byte is as it was written.
func Check(r io.Reader) (s Summary, err error) {
	parts, err := wire.NewPartReader(r, wire.MediaBackup, &s.Backup)
	for s.Missing = s.Uploads; err == nil; {
		var kind byte
		var data []byte
		kind, data, err = parts.Next()
		switch {
		case kind == wire.PartUpload:
			s.Missing--
		case kind == wire.PartState && s.stateFormat == 0 && len(data) > 0:
			s.stateFormat = data[0]
		}
	}
	if err != io.EOF {
		return s, err
	}
	s.Checksum = parts.Checksum
	return s, nil
}

// CheckFile is Check for a file or standard input, and also refuses one that this release could not restore. Save does not, so that
// a cluster can still be backed up from a machine that has been upgraded before it.
func CheckFile(path string, identities ...age.Identity) (Summary, error) {
	f, err := Open(path, identities)
	if err != nil {
		return Summary{}, err
	}
	defer f.Close()
	s, err := Check(f)
	if err == nil {
		err = cmp.Or(s.Level.Check(), state.CheckSnapshotFormat(s.stateFormat))
	}
	if err != nil {
		return s, fmt.Errorf("%s is not a usable backup: %w", path, err)
	}
	return s, nil
}

// Save writes a backup to a new file, as Create does. It checks the backup as it arrives.
// timeout is how long the cluster may be silent or refuse.
func Save(ctx context.Context, c *client.Client, path string, timeout time.Duration, allowMissing bool, recipients ...age.Recipient) (s Summary, err error) {
	stored, err := Create(path, recipients, func(begin func() (io.Writer, error)) (err error) {
		s, err = fetch(ctx, c, timeout, allowMissing, begin)
		return err
	})
	s.Stored = stored
	return s, err
}

// Create makes a new file that only its owner can read. That appears whole and synced, or not at all.
// fill calls begin for each try. With recipients, no plaintext reaches the disk.
func Create(path string, recipients []age.Recipient, fill func(begin func() (io.Writer, error)) error) (stored Stored, _ error) {
	if _, err := os.Lstat(path); err == nil {
		return stored, fmt.Errorf("%s exists already, and a backup never replaces a file", path)
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return stored, err
	}
	defer dir.Close()
	f, err := os.CreateTemp(dir.Name(), filepath.Base(path)+".partial-")
	if err != nil {
		return stored, err
	}
	defer os.Remove(f.Name())
	defer f.Close()
	var out io.WriteCloser
	err = fill(func() (_ io.Writer, err error) {
		if err := f.Truncate(0); err != nil {
			return nil, err
		}
		stored = Stored{}
		out, err = Encrypt(io.MultiWriter(&steadyWriter{file: f}, &stored), recipients)
		return out, err
	})
	if err != nil {
		return stored, err
	}
	if err := errors.Join(out.Close(), f.Sync()); err != nil {
		return stored, err
	}
	return stored, errors.Join(os.Rename(f.Name(), path), dir.Sync())
}

// fetch checks a backup as it passes it on. It calls begin for each try.
func fetch(ctx context.Context, c *client.Client, timeout time.Duration, allowMissing bool, begin func() (io.Writer, error)) (s Summary, err error) {
	path := "/v1/backup"
	if allowMissing {
		path += "?allow_missing=true"
	}
	err = c.Download(ctx, path, timeout, func(body io.Reader) error {
		w, err := begin()
		if err == nil {
			s, err = Check(io.TeeReader(body, w))
		}
		return err
	})
	if err == nil && s.Missing > 0 && !allowMissing {
		err = fmt.Errorf("no node had the content of %d of the %d live uploads\n"+
			`Next: try again in a moment, when the cluster has found them or declared them lost; or pass --allow-missing`, s.Missing, s.Uploads)
	}
	return s, err
}

// steadyWriter writes a file from its start, and syncs as it goes. One sync of gigabytes at the end would hold up
// every other on that disk, which may be a node's.
type steadyWriter struct {
	file       *os.File
	at, synced int64
}

func (w *steadyWriter) Write(b []byte) (int, error) {
	const stepBytes = 16 << 20
	n, err := w.file.WriteAt(b, w.at)
	if w.at += int64(n); err == nil && w.at-w.synced >= stepBytes {
		w.synced, err = w.at, w.file.Sync()
	}
	return n, err
}
