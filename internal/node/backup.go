package node

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/payload/replicate"
	"github.com/lanternway/logitx/internal/wire"
)

// A PatientWriter is told how far an export or a backup has been prepared, which at full size takes a minute before the
// first byte. An error ends the work.
type PatientWriter interface {
	Prepared(percent int) error
}

func notePrepared(w io.Writer, done, total int) error {
	if patient, ok := w.(PatientWriter); ok {
		return patient.Prepared(int(min(100*int64(done)/int64(max(total, 1)), 100)))
	}
	return nil
}

// Backup writes the state at one position of the ledger, after every receipt issued before the call, and the content
// of the receipts that are live there. Once it has begun to write, it reports a failure in the stream.
// With allowMissing it also leaves out the content, and the replaced receipts, whose holders do not answer.
func (n *Node) Backup(c Caller, w io.Writer, allowMissing bool) error {
	if !n.backingUp.CompareAndSwap(false, true) {
		return wire.Refuse(wire.Overloaded, "node %s is making a backup already", n.Self.Name)
	}
	defer n.backingUp.Store(false)
	// All of the data is about to leave, which the log must show. Applying that here is also the barrier.
	resets := n.Machine.Resets()
	if err := n.Administer(c, exchange.AdminOp{Note: fmt.Sprintf("began a backup at %s", n.Self.Name)}); err != nil {
		return err
	}
	head := wire.Backup{Node: n.Self.Name, Time: n.agreedTime()}
	var slots int
	n.Machine.View(func(s *exchange.State) {
		head.Incarnation, head.Level = s.Incarnation, s.LoggedLevel()
		head.AuditEntries = s.AuditEntries
		slots = s.Slots()
	})
	// A payload may be replaced or withdrawn between the snapshot and its pin.
	resumeCollection := n.Payloads.Postpone()
	defer resumeCollection()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var request tether
	// The save waits for room on a full disk, and the collection that could make room waits for this backup.
	unsaved := time.NewTimer(requestTimeout)
	saved, err := runAside(&n.hung, unsaved.C, patientPolls, func() (savedState, error) {
		return n.stateForBackup(ctx, allowMissing, func() { unsaved.Stop() }, func(uploads int) error {
			return request.use(func() error { return notePrepared(w, uploads, slots) })
		})
	})
	request.cut()
	if err != nil {
		return n.refusal(err)
	}
	head.Uploads, head.MissingReceipts = saved.uploads, saved.missingReceipts
	if n.Machine.Resets() != resets {
		return n.refusal(fsm.ErrReset)
	}
	resumeCollection()
	defer n.Copies.PinAtPeers(saved.elsewhere, payload.Firm)()

	out, err := wire.NewPartWriter(w, wire.MediaBackup, head)
	if err == nil {
		err = out.Guard(n.whileRecognised(c, resets))
	}
	if err == nil {
		_, err = io.Copy(out.Writer(wire.PartState), &promptReader{from: saved.rows, hung: &n.hung})
	}
	uses := bufio.NewReaderSize(&promptReader{from: saved.rows.Uses, hung: &n.hung}, usesBufferBytes)
	for i := 0; err == nil && i < len(saved.shards); i++ {
		err = n.writeShard(out, &saved.shards[i], uses, allowMissing)
	}
	err = cmp.Or(err, out.Flush())
	_ = out.End(wire.AsRefusal(n.refusal(err))) // a client that has gone will ask again
	return nil
}

// usesBufferBytes has the digests of many short lists read from the disk together.
const usesBufferBytes = 256 << 10

// A savedState is a snapshot, with the payloads of the receipts that are live in it pinned.
type savedState struct {
	rows   state.RowsWithUses
	shards []pinnedShard
	// elsewhere has, by shard, the payloads for which this node needs its peers.
	elsewhere       map[uint32][]wire.Digest
	uploads         int
	missingReceipts uint64
}

// A pinnedShard stands for the next so many of a snapshot's uses.
type pinnedShard struct {
	shard   uint32
	uploads int
	// sum is of their digests, which are read from the disk a second time.
	sum   checksum.Sum
	unpin func()
}

func sumOfDigests(digests []wire.Digest) (sum checksum.Sum) {
	for i := range digests {
		sum = checksum.Of(sum, digests[i][:])
	}
	return sum
}

func (n *Node) pinShard(saved *savedState, shard uint32, digests []wire.Digest) {
	if len(digests) == 0 {
		return
	}
	saved.shards = append(saved.shards, pinnedShard{shard, len(digests), sumOfDigests(digests), n.Payloads.Pin(digests, payload.Firm)})
	if n.Copies.NeedsPeers(shard, digests) {
		saved.elsewhere[shard] = append(saved.elsewhere[shard], digests...)
	}
}

// stateForBackup closes the rows and ends the pins when ctx ends, since the backup may have left it behind.
// It calls isSaved before it reads any, and an error from progress ends it.
func (n *Node) stateForBackup(ctx context.Context, allowMissing bool, isSaved func(), progress func(uploads int) error) (savedState, error) {
	saved := savedState{elsewhere: map[uint32][]wire.Digest{}}
	defer func() { context.AfterFunc(ctx, saved.unpinAll) }() // once it has them all
	var shard uint32
	var digests []wire.Digest
	err := n.Machine.Saved(func(s *state.Store) (err error) {
		isSaved()
		anyGaps := allowMissing && !s.HasArchiveWithinReach() && !n.Ledger.CanFetchMoreArchive(s.ArchiveGivers())
		saved.missingReceipts, _ = s.ArchiveLacks()
		saved.rows, err = s.SnapshotWithUses(anyGaps, func(u exchange.Use) error {
			if u.Shard != shard {
				n.pinShard(&saved, shard, digests)
				shard, digests = u.Shard, digests[:0]
			}
			digests = append(digests, u.Digest)
			saved.uploads++
			if saved.uploads%4096 != 1 {
				return nil
			}
			return progress(saved.uploads)
		})
		return err
	})
	if err == nil {
		n.pinShard(&saved, shard, digests)
		context.AfterFunc(ctx, func() { _ = saved.rows.Close() })
	}
	return saved, err
}

func (s *savedState) unpinAll() {
	for i := range s.shards {
		s.shards[i].unpin()
	}
}

// writeShard takes the shard's digests from uses, and ends its pins.
func (n *Node) writeShard(out *wire.PartWriter, s *pinnedShard, uses io.Reader, allowMissing bool) error {
	defer s.unpin()
	digests, err := state.ReadUses(uses, s.uploads)
	if err != nil {
		return fmt.Errorf("reading the list of shard %d from the saved state: %w", s.shard, err)
	}
	if sumOfDigests(digests) != s.sum {
		return blend.ErrChanged
	}
	return n.writeSurvivors(out, s.shard, digests, allowMissing)
}

// whileRecognised gives the test that ends a backup or an export whose token has expired, or been revoked or replaced, since it began.
// It takes a barrier every time, since a node that has just been cut off cannot tell that from its own state.
func (n *Node) whileRecognised(c Caller, resets uint64) func() error {
	return func() (err error) {
		if err := n.barrierAcrossElections(); err != nil {
			return err
		}
		n.Machine.View(func(s *exchange.State) {
			err = asError(cmp.Or(s.Recognise(c.Principal), s.CheckExpiry(c.Principal, n.WallClock)))
		})
		if n.Machine.Resets() != resets {
			return fsm.ErrReset
		}
		return err
	}
}

// barrierAcrossElections is for an answer that would have to start again from its beginning.
func (n *Node) barrierAcrossElections() error {
	for began := time.Now(); ; time.Sleep(watchEvery) {
		_, err := n.Barrier()
		if err == nil || time.Since(began) > requestTimeout || errors.Is(context.Cause(n.contact.Load().ctx), ledger.ErrClosed) {
			return err
		}
	}
}

// writeSurvivors leaves out the payloads that no node has. Whoever asked counts, and decides whether that will do.
//
// A payload that is no longer live has probably been freed before its pin reached the peers. A backup that is taken
// again will not need it, so this one fails, and is not left with a shard that has no labels.
func (n *Node) writeSurvivors(out *wire.PartWriter, shard uint32, digests []wire.Digest, allowMissing bool) error {
	isMissing := func(err error) bool {
		return errors.Is(err, payload.ErrMissing) || allowMissing && errors.Is(err, replicate.ErrUnreachable)
	}
	parts := make([][]byte, uploadsAtOnce)
	for batch := range slices.Chunk(digests, uploadsAtOnce) {
		var found [uploadsAtOnce]bool
		err := n.contents(shard, batch, func(i int, c wire.Content) {
			parts[i], found[i] = wire.AppendUpload(parts[i][:0], shard, c), true
		})
		if err != nil && !isMissing(err) {
			return err
		}
		for i, digest := range batch {
			if found[i] {
				if err := out.Write(wire.PartUpload, parts[i]); err != nil {
					return err
				}
			} else if !n.isLive(shard, digest) {
				return wire.Refuse(wire.Unavailable, "an upload of shard %d was withdrawn, replaced or lost before node %s could copy it", shard, n.Self.Name)
			}
		}
	}
	return nil
}

// isLive says whether the newest version of a shard of any exchange needs a payload.
func (n *Node) isLive(shard uint32, d wire.Digest) (live bool) {
	var v exchange.Version
	n.Machine.View(func(s *exchange.State) {
		live = slices.ContainsFunc(s.Exchanges, func(e *exchange.Exchange) bool {
			return e.Newest(shard, &v) == nil && slices.Contains(v.Digests, d)
		})
	})
	return live
}

// NoteBackup records that a backup has been saved.
func (n *Node) NoteBackup(c Caller, b wire.SavedBackup) error {
	if b.Time.Unix() <= 0 || b.Checksum == (wire.Digest{}) {
		return wire.Refuse(wire.Malformed, "the body needs the backup's time and checksum")
	}
	// Below level 3, a time in the future would hide a failing job until then. The node that took the backup may be a little ahead.
	if n.level() < wire.Level3 {
		if now := n.agreedTime(); b.Time.After(now.Add(time.Minute)) {
			return wire.Refuse(wire.Malformed, "the backup's time is after %s, which the nodes' clocks say", now.Format(time.RFC3339))
		}
	}
	b.Time = b.Time.UTC()
	return n.Administer(c, exchange.AdminOp{BackedUp: &b})
}
