package ledger

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/ledger/fence"
	"github.com/lanternway/logitx/internal/ledger/logstore"
	"github.com/lanternway/logitx/internal/ledger/marker"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// Create makes the disk of a founding node. Every founder must be given the same
// founders and genesis, which is the first command applied. A disk with a log is refused.
func Create(fs vfs.FS, dir, markerDir, cluster, self string, founders []Member, genesis []byte) error {
	return create(fs, dir, markerDir, cluster, self, founders, func(m *Membership, id uint64) (replica.Disk, error) {
		return replica.Genesis(m, id, genesis), nil
	})
}

// CheckFormat refuses a ledger that a release with other rules has written. It is to be called before anything on the
// node's disk is opened, since opening a store changes its files.
func CheckFormat(fs vfs.FS, dir string) error { return logstore.CheckFormat(fs, dir) }

// CreateAfter is Create for founders whose machines do not start empty. fill must leave the machine durable at the
// mark, and the same on every founder. The log begins after it, so a node without it is sent a snapshot.
func CreateAfter(fs vfs.FS, dir, markerDir, cluster, self string, founders []Member, fill func(Mark) error) error {
	return create(fs, dir, markerDir, cluster, self, founders, func(m *Membership, id uint64) (replica.Disk, error) {
		m.At = roster.Position{Term: 1, Index: 1}
		mark := replica.Mark{At: m.At, Membership: m}
		disk := replica.Disk{State: replica.State{Replica: id, Term: m.At.Term, Commit: m.At.Index, Base: m.At}}
		return disk, fill(Mark{Index: m.At.Index, Opaque: mark.Encode()})
	})
}

func create(fs vfs.FS, dir, markerDir, cluster, self string, founders []Member, first func(*Membership, uint64) (replica.Disk, error)) (err error) {
	membership := roster.Found(founders)
	member, ok := membership.Named(self)
	if !ok {
		return fmt.Errorf("%s is not among the founders", self)
	}
	store, found, err := logstore.Open(fs, dir, cluster, 0, slog.Default())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if !found.Empty {
		return fmt.Errorf("%s already has a ledger", dir)
	}
	w, verdict, err := marker.Open(fs, markerDir, dir, cluster, found.Stamps)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, w.Close()) }()
	if verdict == fence.Lost {
		return fmt.Errorf("%s has been part of this cluster before; start it without creating anything, and it will rejoin", self)
	}
	disk, err := first(membership, member.Replica)
	if err != nil {
		return err
	}
	stamps := w.Next()
	if err := store.Save([]replica.Write{{State: disk.State, Replace: true, Entries: disk.Entries}}, stamps); err != nil {
		return err
	}
	notes := anchored{Notes: replica.Notes{Finding: replica.InPlace}, Logged: store.End()}
	return errors.Join(w.Stored(), w.SyncTally(), w.Logged(stamps, fence.Trusted), writeAnchor(fs, dir, notes, true))
}
