package ledger

import (
	"bytes"
	"io"
	"math"

	"github.com/lanternway/logitx/internal/ledger/replica"
)

// Entry is a committed command.
type Entry struct {
	Index   uint64
	Command []byte
	// Membership is the one in force at this entry.
	Membership *Membership
	// Result is set by the machine, and handed to the proposer if that is this node.
	Result any
}

// Mark is the ledger's own state at Index. The machine saves it atomically with its own.
type Mark struct {
	Index  uint64
	Opaque []byte
}

// MarkReader finds the memberships in a run of marks, and decodes each only once.
type MarkReader struct {
	encoded    []byte
	membership *Membership
}

// Membership returns the one in force at a mark: the same pointer for as long as that does not change.
func (r *MarkReader) Membership(m Mark) (*Membership, error) {
	if encoded := replica.EncodedMembership(m.Opaque); r.membership == nil || !bytes.Equal(encoded, r.encoded) {
		if len(m.Opaque) == 0 {
			m = Mark{}
		}
		mark, err := decodeMark(m)
		if err != nil {
			return nil, err
		}
		r.encoded, r.membership = encoded, mark.Membership
	}
	return r.membership, nil
}

// UnknownEnd is the end of a replay that only a leader can tell.
const UnknownEnd uint64 = math.MaxUint64

// Machine is what the ledger's commands are applied to.
type Machine interface {
	// Mark says where the machine stands: zero for a new one. After a crash it may be
	// earlier than what had been applied, but never earlier than the last Checkpoint.
	Mark() Mark
	// Replaying is told, before any Apply, that an earlier process may have applied the entries up to last.
	// If the log may have lost some of those, last is UnknownEnd.
	Replaying(last uint64)
	// ReplayEndsAt takes the place of UnknownEnd, once a leader has been heard. It is not concurrent with Apply.
	ReplayEndsAt(last uint64)
	// Apply is called by one goroutine, in order. Entries is empty when only the mark
	// moves. The bytes of commands and marks are never modified later.
	Apply(entries []Entry, mark Mark)
	// TakeChecks returns the hashes of its state that the machine has made since the last call. A machine that has just
	// been loaded, restored or reset returns the last that its state records. It is not concurrent with Apply.
	TakeChecks() []Check
	// Checkpoint makes what has been applied durable, without blocking Apply, and
	// returns that index. The log is trimmed only up to it.
	Checkpoint() (uint64, error)
	// Snapshot returns a consistent stream of everything, or of all but an Archive. Any goroutine may call it.
	Snapshot() (Mark, io.ReadCloser, error)
	// Restore replaces everything with a stream read to its end, durably and atomically;
	// on an error nothing has changed. It is not concurrent with Apply.
	Restore(r io.Reader) (Mark, error)
	// Reset makes the machine new again, and Replaying up to UnknownEnd.
	Reset() error
	// Whole says whether this node holds every payload that entries up to index still
	// need. It is asked only once index is applied, and is not concurrent with Apply.
	Whole(index uint64) bool
	// HasAllWithinReach is Whole, but does without the payloads that every member lacks or cannot read.
	HasAllWithinReach(index uint64) bool
}
