package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// Archive is the part of a machine that its snapshots may leave out. A node fetches it afterwards from any peers, a volume at
// a time, while it already applies commands. Any goroutine may call these methods.
type Archive interface {
	// SnapshotBytes is about the size of a snapshot without the archive.
	SnapshotBytes() int64
	// LackedVolumes lists those that are still to be fetched. The archive is lacking until FinishArchive has succeeded.
	LackedVolumes() (volumes []uint32, lacking bool)
	// GiveVolume streams as much of a volume as this machine has.
	GiveVolume(volume uint32) (Mark, io.ReadCloser, error)
	// TakeVolume reads such a stream, unless hasApplied denies that this machine has come to its mark.
	TakeVolume(rows io.Reader, hasApplied func() bool) error
	// FinishArchive verifies an archive that lacks no volume.
	FinishArchive(ctx context.Context) error
}

// maxArchivePause is short, because the archive is on one disk fewer until it has been fetched.
const maxArchivePause = 5 * time.Second

// tendArchive fetches what the archive lacks, and lets the log know how large a snapshot would be.
func (l *Ledger) tendArchive() {
	archive := l.cfg.Archive
	var warnedAt time.Time
	for pause := damagePoll; archive != nil && pace.Sleep(l.ctx, pause); {
		l.step(func(r *replica.Replica) { r.SetSnapshotBytes(archive.SnapshotBytes()) })
		if _, lacking := archive.LackedVolumes(); !lacking {
			pause = minReplacePause
			warnedAt = time.Now() // the first tries fail while the log is replayed
			continue
		}
		began := time.Now()
		err := l.fetchArchive(archive)
		pause = min(2*pause, maxArchivePause)
		if err == nil {
			l.cfg.Log.Info("the archive is whole again", "took", time.Since(began))
		} else if l.ctx.Err() == nil && time.Since(warnedAt) > time.Minute {
			warnedAt = time.Now()
			l.cfg.Log.Warn("could not fetch all of the archive yet", "error", err)
		}
	}
}

// fetchArchive goes on past a volume that no peer has in full, since the one that has the rest may be down for long.
func (l *Ledger) fetchArchive(archive Archive) error {
	lacked, _ := archive.LackedVolumes()
	for _, volume := range lacked {
		var failures []error
		members, asked := l.Membership().Members, 0
		for _, i := range rand.Perm(len(members)) {
			if members[i].Name == l.cfg.Self.Name || !slices.Contains(lacked, volume) {
				continue
			}
			began := time.Now()
			asked++
			if err := l.fetchVolume(archive, members[i].Address(), volume); err != nil {
				failures = append(failures, fmt.Errorf("from %s: %w", members[i].Name, err))
				continue
			}
			lacked, _ = archive.LackedVolumes()
			pace.Sleep(l.ctx, time.Since(began)) // half of the time is left to the payloads
		}
		if asked > 0 && len(failures) == asked {
			return errors.Join(failures...)
		}
	}
	if len(lacked) > 0 {
		return errors.New("the nodes that answer lack some of it too")
	}
	return archive.FinishArchive(l.ctx)
}

func (l *Ledger) fetchVolume(archive Archive, source roster.Address, volume uint32) error {
	request, _ := json.Marshal(stateRequest{Volume: &volume})
	return l.transport.Fetch(source, request, func(header []byte, body io.Reader) error {
		mark, err := markInHeader(header)
		if err != nil {
			return err
		}
		return archive.TakeVolume(body, func() bool {
			return l.catchUp(func() bool { return l.applied.Load() >= mark.At.Index && l.hasCommitted(mark) })
		})
	})
}
