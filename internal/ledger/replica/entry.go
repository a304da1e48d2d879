package replica

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/logitx/internal/base/strictjson"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// commandHeaderBytes hold the proposing process and the proposal's number in it.
const commandHeaderBytes = 16

func encodeCommand(process, number uint64, command []byte) []byte {
	data := make([]byte, 0, commandHeaderBytes+len(command))
	data = binary.LittleEndian.AppendUint64(data, process)
	data = binary.LittleEndian.AppendUint64(data, number)
	return append(data, command...)
}

// CommandOf opens an entry. The command is nil if the entry is one of the ledger's own.
func CommandOf(e *pb.Entry) (process, number uint64, command []byte) {
	data := e.GetData()
	if e.GetType() != pb.EntryNormal || len(data) == 0 {
		return 0, 0, nil
	}
	return binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:]), data[commandHeaderBytes:]
}

// encodeMembership wraps a whole membership as a change that Raft will take only one
// of at a time. What Raft is to change is worked out when it is committed.
func encodeMembership(m *roster.Membership) []byte {
	return must(proto.Marshal(&pb.ConfChangeV2{
		Changes: []*pb.ConfChangeSingle{{Type: pb.ConfChangeUpdateNode.Enum()}},
		Context: must(json.Marshal(m)),
	}))
}

// encodeEndOfMove is encodeMembership in the one form that Raft takes while its configuration is joint.
func encodeEndOfMove(m *roster.Membership) []byte {
	return must(proto.Marshal(&pb.ConfChangeV2{Context: must(json.Marshal(m))}))
}

// MembershipOf returns the membership that an entry puts in force, or nil. It stops the node at an entry that it
// does not fully understand, since the node would otherwise count votes by other rules than its peers.
func MembershipOf(e *pb.Entry) *roster.Membership {
	if e.GetType() == pb.EntryNormal {
		return nil
	}
	if e.GetType() != pb.EntryConfChangeV2 {
		panic(fmt.Errorf("entry %d of the ledger has the type %v: %w", e.GetIndex(), e.GetType(), strictjson.ErrNotUnderstood))
	}
	change, m := new(pb.ConfChangeV2), new(roster.Membership)
	if err := errors.Join(proto.Unmarshal(e.GetData(), change), strictjson.Unmarshal(change.GetContext(), m)); err != nil {
		panic(fmt.Errorf("the membership in entry %d of the ledger: %w", e.GetIndex(), err))
	}
	m.At = roster.Position{Term: e.GetTerm(), Index: e.GetIndex()}
	return m
}

// Mark is the ledger's own state at an entry, which the machine keeps with its own.
type Mark struct {
	At         roster.Position
	Membership *roster.Membership
	// LogHash and Ancestry are those of the entries up to At.
	LogHash  uint64
	Ancestry Ancestry
}

// Origin is the mark of a new machine.
func Origin() Mark { return Mark{Membership: new(roster.Membership)} }

// Advance moves the mark past an entry.
func (m *Mark) Advance(e *pb.Entry) {
	m.At = roster.Position{Term: e.GetTerm(), Index: e.GetIndex()}
	if membership := MembershipOf(e); membership != nil {
		m.Membership = membership
	}
	m.LogHash ^= entryHash(e)
	m.Ancestry.advance(e, m.LogHash)
}

// An encoded mark has the term, the log hash and the number of earlier spans. Then come the latest span, the earlier
// spans, and the membership in JSON.
const markHeaderBytes = 3*8 + spanBytes

// Encode returns all of the mark but its index.
func (m Mark) Encode() []byte { return new(MarkEncoder).Encode(m) }

// MarkEncoder encodes a run of marks, and each membership in it only once.
type MarkEncoder struct {
	membership *roster.Membership
	encoded    []byte
}

// Encode returns what m.Encode does.
func (e *MarkEncoder) Encode(m Mark) []byte {
	if e.membership != m.Membership {
		e.membership, e.encoded = m.Membership, must(json.Marshal(m.Membership))
	}
	earlier := m.Ancestry.Earlier
	b := make([]byte, 0, markHeaderBytes+len(earlier)*spanBytes+len(e.encoded))
	b = appendWords(b, m.At.Term, m.LogHash, uint64(len(earlier)))
	b = appendSpan(b, m.Ancestry.Latest)
	for _, span := range earlier {
		b = appendSpan(b, span)
	}
	return append(b, e.encoded...)
}

// EncodedMembership is the part of an encoded mark that changes only with the membership. It is nil if the mark is cut short.
func EncodedMembership(mark []byte) []byte {
	if len(mark) < markHeaderBytes {
		return nil
	}
	rest, earlier := mark[markHeaderBytes:], word(mark, 2)
	if earlier > uint64(len(rest)/spanBytes) {
		return nil
	}
	return rest[earlier*spanBytes:]
}

// DecodeMark reverses Encode.
func DecodeMark(index uint64, data []byte) (Mark, error) {
	mark := Origin()
	if index == 0 {
		return mark, nil
	}
	membership := EncodedMembership(data)
	if len(membership) == 0 {
		return mark, errors.New("the mark is cut short")
	}
	mark.At = roster.Position{Term: word(data, 0), Index: index}
	mark.LogHash = word(data, 1)
	mark.Ancestry.Latest = readSpan(data[markHeaderBytes-spanBytes:])
	for span := range slices.Chunk(data[markHeaderBytes:len(data)-len(membership)], spanBytes) {
		mark.Ancestry.Earlier = append(mark.Ancestry.Earlier, readSpan(span))
	}
	return mark, strictjson.Unmarshal(membership, mark.Membership)
}

// must is for encoding values that always can be.
func must(data []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return data
}
