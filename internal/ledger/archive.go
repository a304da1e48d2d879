package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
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
	// SnapshotWithArchive is a snapshot that leaves the archive out only if that has gaps.
	SnapshotWithArchive() (Mark, io.ReadCloser, error)
	// NeedsWholeArchive says whether it takes such a snapshot to mend this machine's damage.
	NeedsWholeArchive() bool
	// LackedVolumes lists those that are still to be fetched. The archive is lacking until FinishArchive has succeeded.
	LackedVolumes() (volumes []uint32, lacking bool)
	// HasArchiveWithinReach says whether the archive is whole, or lacks only what every member does.
	HasArchiveWithinReach() bool
	// BeginFetch comes before a pass over the lacked volumes. took reports which members have given what they had of each,
	// at that index or later. If all the others have, what is still lacking holds up no backup and no change of members.
	BeginFetch() (index uint64, took func(givers []string, all bool) error)
	// GiveVolume streams as much of a volume as this machine has.
	GiveVolume(volume uint32) (Mark, io.ReadCloser, error)
	// TakeVolume reads such a stream, unless hasApplied denies that this machine has come to its mark.
	TakeVolume(rows io.Reader, hasApplied func() bool) error
	// FinishArchive succeeds if the archive proves to be whole, as it may with volumes that came in parts.
	FinishArchive(ctx context.Context) error
}

// maxArchivePause is short, because the archive is on one disk fewer until it has been fetched.
const maxArchivePause = 5 * time.Second

// guessPauseFactor bounds the share of time spent in reading an archive to see whether the parts of its volumes add up.
const guessPauseFactor = 20

var errPeersLackIt = errors.New("the nodes that answer lack some of it too")

// tendArchive fetches what the archive lacks, and lets the log know how large a snapshot would be.
func (l *Ledger) tendArchive() {
	archive := l.cfg.Archive
	var warnedAt, nextGuessAt time.Time
	for pause := damagePoll; archive != nil && pace.Sleep(l.ctx, pause); {
		l.step(func(r *replica.Replica) { r.SetSnapshotBytes(archive.SnapshotBytes()) })
		if _, lacking := archive.LackedVolumes(); !lacking {
			pause = minReplacePause
			warnedAt = time.Now() // the first tries fail while the log is replayed
			continue
		}
		began := time.Now()
		err := l.fetchArchive(archive)
		if err == nil || errors.Is(err, errPeersLackIt) && time.Now().After(nextGuessAt) {
			fetchedAt := time.Now()
			if failure := archive.FinishArchive(l.ctx); failure == nil || err == nil {
				err = failure
			}
			nextGuessAt = time.Now().Add(guessPauseFactor * time.Since(fetchedAt))
		}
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
	index, took := archive.BeginFetch()
	lacked, _ := archive.LackedVolumes()
	isCurrent := l.applied.Load() >= index // or the members may be those from before the snapshot
	// A member that an override has written off must discard its archive before it can return.
	members := slices.DeleteFunc(slices.Clone(l.Membership().Members), func(m roster.Member) bool { return m.WrittenOff })
	mayHaveMore := map[string]bool{}
	for _, volume := range lacked {
		var failures []error
		asked := 0
		failed := map[string]bool{}
		for _, i := range rand.Perm(len(members)) {
			if members[i].Name == l.cfg.Self.Name || !slices.Contains(lacked, volume) {
				continue
			}
			began := time.Now()
			asked++
			readAt, err := l.fetchVolume(archive, members[i].Address(), volume)
			if err != nil || readAt < index {
				failed[members[i].Name] = true
			}
			if err != nil {
				failures = append(failures, fmt.Errorf("from %s: %w", members[i].Name, err))
				continue
			}
			lacked, _ = archive.LackedVolumes()
			pace.Sleep(l.ctx, time.Since(began)) // half of the time is left to the payloads
		}
		if asked > 0 && len(failures) == asked {
			return errors.Join(failures...)
		}
		if slices.Contains(lacked, volume) {
			maps.Copy(mayHaveMore, failed)
		}
	}
	if len(lacked) == 0 {
		return nil
	}
	var givers []string
	for _, m := range members {
		if m.Name != l.cfg.Self.Name && !mayHaveMore[m.Name] {
			givers = append(givers, m.Name)
		}
	}
	return cmp.Or(took(givers, isCurrent && len(mayHaveMore) == 0), errPeersLackIt)
}

// CanFetchMoreArchive says whether a volume is lacking, and a member other than those that have given all they had answers
// a request for it. It asks them now, since one that was down during the last pass may be back.
func (l *Ledger) CanFetchMoreArchive(givers []string) bool {
	lacked, _ := l.cfg.Archive.LackedVolumes()
	if len(lacked) == 0 {
		return false
	}
	request, _ := json.Marshal(stateRequest{Volume: &lacked[0]})
	var answered atomic.Bool
	var asking sync.WaitGroup
	for _, m := range l.Membership().Members {
		if m.Name == l.cfg.Self.Name || slices.Contains(givers, m.Name) {
			continue
		}
		asking.Go(func() {
			if l.transport.Fetch(m.Address(), request, func([]byte, io.Reader) error { return nil }) == nil {
				answered.Store(true)
			}
		})
	}
	asking.Wait()
	return answered.Load()
}

func (l *Ledger) fetchVolume(archive Archive, source roster.Address, volume uint32) (readAt uint64, err error) {
	request, _ := json.Marshal(stateRequest{Volume: &volume})
	err = l.transport.Fetch(source, request, func(header []byte, body io.Reader) error {
		mark, err := markInHeader(header)
		if err != nil {
			return err
		}
		readAt = mark.At.Index
		return archive.TakeVolume(body, func() bool {
			return l.catchUp(func() bool { return l.applied.Load() >= mark.At.Index && l.hasCommitted(mark) })
		})
	})
	return readAt, err
}
