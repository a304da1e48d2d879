package replica

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/strictjson"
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
}

// Origin is the mark of a new machine.
func Origin() Mark { return Mark{Membership: new(roster.Membership)} }

// Advance moves the mark past an entry.
func (m *Mark) Advance(e *pb.Entry) {
	m.At = roster.Position{Term: e.GetTerm(), Index: e.GetIndex()}
	if membership := MembershipOf(e); membership != nil {
		m.Membership = membership
	}
}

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
	return append(binary.LittleEndian.AppendUint64(make([]byte, 0, 8+len(e.encoded)), m.At.Term), e.encoded...)
}

// EncodedMembership is the part of an encoded mark that changes only with the membership.
func EncodedMembership(mark []byte) []byte { return mark[min(8, len(mark)):] }

// DecodeMark reverses Encode.
func DecodeMark(index uint64, data []byte) (Mark, error) {
	mark := Origin()
	if index == 0 {
		return mark, nil
	}
	if len(data) < 8 {
		return mark, errors.New("the mark is cut short")
	}
	mark.At = roster.Position{Term: binary.LittleEndian.Uint64(data), Index: index}
	return mark, strictjson.Unmarshal(data[8:], mark.Membership)
}

// must is for encoding values that always can be.
func must(data []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return data
}
