package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/base/strictjson"
	"github.com/lanternway/logitx/internal/disk/dirs"
	"github.com/lanternway/logitx/internal/disk/integrity"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

// divergenceFile is in the ledger's directory while the node differs from a peer, and may be the one that is wrong.
// It is also there from when the node hears of an override until it has rejoined.
const divergenceFile = "DIVERGED"

// Outvoted is the error of a node whose log or state differs from a majority's. The node may hold receipts that no
// other node has, so nothing on its disk may be changed any more.
type Outvoted struct {
	Why string
	// Applied is how far the node had come.
	Applied uint64
}

func (o *Outvoted) Error() string { return "this node has diverged: " + o.Why }

type savedDivergence struct {
	replica.Divergence
	Applied uint64
}

// Outvoted delivers one error if the node is outvoted while it runs. The ledger must then be closed.
func (l *Ledger) Outvoted() <-chan error { return l.outvoted }

// Disown stops the node as if it had been outvoted. It is for a machine that has found, by itself, that part of its
// state is not what the hashes stand for that the nodes have agreed on.
func (l *Ledger) Disown(why string) {
	l.step(func(r *replica.Replica) { r.Disown(why) })
}

// Forks says what this node has seen of other logs, from which sites may have had receipts. A fork other than 0 waits for
// ForkAnnounced. rivalIncarnation is the highest incarnation of an override that has been displaced, or 0.
func (l *Ledger) Forks() (fork int, rivalIncarnation uint32) {
	l.step(func(r *replica.Replica) { fork, rivalIncarnation = r.UnannouncedFork(), r.RivalIncarnation() })
	return fork, rivalIncarnation
}

// ForkAnnounced reports that clients will learn of a fork from what has been committed. The other node can then be outvoted.
func (l *Ledger) ForkAnnounced(fork int) {
	l.step(func(r *replica.Replica) { r.ForkAnnounced(fork) })
}

// CheckNotOutvoted returns an *Outvoted if the ledger in dir was outvoted before. It is to be called before anything
// on the node's disk is opened, since opening a store changes its files.
func CheckNotOutvoted(disk vfs.FS, dir string) error {
	_, err := readDivergence(disk, dir)
	return err
}

func readDivergence(disk vfs.FS, dir string) (replica.Divergence, error) {
	path := disk.PathJoin(dir, divergenceFile)
	f, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return replica.Divergence{}, nil
	}
	var data []byte
	if err == nil {
		data, err = io.ReadAll(f)
		err = errors.Join(err, f.Close())
	}
	if err != nil {
		return replica.Divergence{}, fmt.Errorf("reading %s: %w", path, integrity.Unreadable(err))
	}
	var saved savedDivergence
	if err := strictjson.Unmarshal(data, &saved); err != nil {
		return replica.Divergence{}, fmt.Errorf("reading %s: %w", path, err)
	}
	if saved.Outvoted {
		return saved.Divergence, &Outvoted{Why: saved.Why, Applied: saved.Applied}
	}
	return saved.Divergence, nil
}

// recordDivergences keeps the file up to date. If that fails, as it may on a full disk, it tries again, but a node that is
// outvoted still stops. Its hashes remain as they are, so it would find the mismatch again within a moment of its next start.
func (l *Ledger) recordDivergences() {
	const retryPause = time.Second
	var unsaved []replica.Divergence
	for open := true; open; {
		if unsaved == nil {
			unsaved = l.divergences.take(l.ctx)
		}
		// A node that is being stopped must not forget what it has only just learnt.
		open = l.ctx.Err() == nil
		unsaved = append(unsaved, l.divergences.takeNow()...)
		if unsaved == nil {
			continue
		}
		latest := savedDivergence{Divergence: unsaved[len(unsaved)-1], Applied: l.applied.Load()}
		err := writeDivergence(l.cfg.FS, l.cfg.Dir, latest)
		if err != nil {
			l.cfg.Log.Error("could not record whether this node has diverged", "error", err)
		}
		switch {
		case latest.Outvoted:
			l.outvoted <- &Outvoted{Why: latest.Why, Applied: latest.Applied}
			return
		case err == nil:
			unsaved = nil
		default:
			pace.Sleep(l.ctx, retryPause)
		}
	}
}

func writeDivergence(disk vfs.FS, dir string, saved savedDivergence) error {
	path := disk.PathJoin(dir, divergenceFile)
	if saved.Divergence == (replica.Divergence{}) {
		if err := disk.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return dirs.Sync(disk, dir)
	}
	temporary := path + ".new"
	f, err := disk.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(f).Encode(saved), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := disk.Rename(temporary, path); err != nil {
		return err
	}
	return dirs.Sync(disk, dir)
}
