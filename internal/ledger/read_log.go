package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/replica"
)

// A Position names a prefix of one log: an index, and the log hash there.
type Position struct{ Index, Hash uint64 }

// A Run is the entries between two positions. Each is its term in eight bytes, its Raft type in one, the length of its data in
// four, and its data. Log backups keep runs, so every later release must read them.
type Run struct {
	After, End Position
	Entries    []byte
}

const runEntryHeadBytes = 8 + 1 + 4

// ErrOtherLog says that some entries do not have the log hash that they should.
var ErrOtherLog = errors.New("the entries do not match the log hash")

// ReadLog gives the entries after a position, up to an index that the machine has applied, or the first maxBytes of them.
// If the log does not have that position, or no longer does, it gives the empty run at upTo. Nothing is kept longer for a reader.
func (l *Ledger) ReadLog(after Position, upTo, maxBytes uint64) (run Run, _ error) {
	var entries []*pb.Entry
	err := ErrClosed
	l.step(func(r *replica.Replica) {
		endHash, known := r.LogHash(upTo)
		if !known {
			err = errors.New("its log is being replaced")
			return
		}
		err = nil
		if hash, known := r.LogHash(after.Index); !known || hash != after.Hash || after.Index > upTo {
			after = Position{upTo, endHash}
		}
		entries = r.Committed(after.Index, upTo, maxBytes)
		run.After, run.End.Index = after, after.Index+uint64(len(entries))
		run.End.Hash, _ = r.LogHash(run.End.Index)
	})
	run.Entries = AppendEntries(nil, entries...)
	return run, err
}

// AppendEntries appends entries in the form of a Run's.
func AppendEntries(b []byte, entries ...*pb.Entry) []byte {
	for _, e := range entries {
		b = append(binary.LittleEndian.AppendUint64(b, e.GetTerm()), byte(e.GetType()))
		b = append(binary.LittleEndian.AppendUint32(b, uint32(len(e.GetData()))), e.GetData()...)
	}
	return b
}

// Check fails unless the entries lead from After to End.
func (r Run) Check() error {
	_, err := r.decode()
	return err
}

func (r Run) decode() (entries []*pb.Entry, _ error) {
	at := r.After
	for b := r.Entries; len(b) > 0; {
		if len(b) < runEntryHeadBytes || uint64(binary.LittleEndian.Uint32(b[9:])) > uint64(len(b)-runEntryHeadBytes) {
			return nil, fmt.Errorf("entry %d is cut short", at.Index+1)
		}
		data := b[runEntryHeadBytes:][:binary.LittleEndian.Uint32(b[9:])]
		e := &pb.Entry{Term: new(binary.LittleEndian.Uint64(b)), Index: new(at.Index + 1), Type: pb.EntryType(b[8]).Enum(), Data: data}
		entries = append(entries, e)
		at = Position{e.GetIndex(), replica.LogHashAfter(at.Hash, e)}
		b = b[runEntryHeadBytes+len(data):]
	}
	if at != r.End {
		return nil, ErrOtherLog
	}
	return entries, nil
}

// A Cursor gives the commands of runs as a node's machine got them, with no node running.
type Cursor struct{ mark replica.Mark }

// NewCursor stands at a machine's mark.
func NewCursor(at Mark) (*Cursor, error) {
	mark, err := decodeMark(at)
	return &Cursor{mark}, err
}

// Index is that of the last entry that the cursor has passed.
func (c *Cursor) Index() uint64 { return c.mark.At.Index }

// Mark is what to save with a machine that has had all the commands.
func (c *Cursor) Mark() Mark { return Mark{Index: c.Index(), Opaque: c.mark.Encode()} }

// Advance moves to the end of a run, and gives the commands on the way. The run must include the cursor's position.
// After an error the cursor has not moved.
func (c *Cursor) Advance(r Run) (commands []Entry, _ error) {
	entries, err := r.decode()
	if err != nil {
		return nil, err
	}
	if c.Index() < r.After.Index || c.Index() > r.End.Index {
		return nil, fmt.Errorf("entries %d to %d do not follow entry %d", r.After.Index+1, r.End.Index, c.Index())
	}
	passed, hash := c.Index()-r.After.Index, r.After.Hash
	for _, e := range entries[:passed] {
		hash = replica.LogHashAfter(hash, e)
	}
	if hash != c.mark.LogHash {
		return nil, ErrOtherLog
	}
	for _, e := range entries[passed:] {
		c.mark.Advance(e)
		if _, _, command := replica.CommandOf(e); command != nil {
			commands = append(commands, Entry{Index: e.GetIndex(), Command: command, Membership: c.mark.Membership})
		}
	}
	return commands, nil
}
