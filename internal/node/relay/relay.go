// Package relay has the messages with which a node passes a read to a peer, and gets the peer's answer.
// Their size does not depend on the length of the shard's list, unless the reader has asked for that list.
//
//	request: checksum u32 | fixed part | length of the role u8 | role | name of the site
//	answer:  checksum u32 | outcome u8 | a version in its binary form, or a refusal in JSON
//
// Integers are little-endian. An answer's checksum continues that of its request. So a bit that flips in either, in the memory of
// either node, is found, and no answer can pass for that of another request.
package relay

import (
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/lanternway/logitx/internal/base/crc32c"
	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/wire"
)

// Service is the name under which a node takes its peers' reads.
const Service = "reads/1"

const checksumBytes = 4

var le = binary.LittleEndian

var (
	// ErrDeclined means that the peer has done nothing for the read, and that another node should.
	ErrDeclined = errors.New("the node has declined the read")
	// ErrChanged means that a message does not match its checksum.
	ErrChanged = errors.New("a read that was passed to another node, or its answer, has changed in memory")
)

// A Request is a read whose sender has passed a barrier, and has found that the reader may have the version.
type Request struct {
	Head
	// Account is charged for the work.
	Account sched.Caller
	// For is nil if the list is to be whole.
	For *wire.Participant
}

// Head is the part of a Request that has a fixed size.
type Head struct {
	// Index is the entry of the log that the peer must have applied. It means something only in one Incarnation.
	Index       uint64
	Incarnation uint32
	Exchange    uint32
	// The next six are as in the query.
	Shard           uint32
	Number, Since   uint64
	Labels          wire.LabelForm
	List, AsChanges bool
	// MayDecline says that the sender has another node to ask.
	MayDecline bool
}

type fixedPart struct {
	Head
	AccountExchange, AccountID uint32
	Withheld                   bool
	Place                      uint32
}

// Encode gives the request's binary form.
func (r *Request) Encode() []byte {
	fixed, site := fixedPart{Head: r.Head, AccountExchange: r.Account.Exchange, AccountID: r.Account.ID}, ""
	if r.For != nil {
		fixed.Withheld, fixed.Place, site = true, r.For.Place, r.For.Site
	}
	const usualBytes = 128
	b, _ := binary.Append(make([]byte, checksumBytes, usualBytes), le, &fixed) // fails only for a type of no fixed size
	b = append(b, byte(len(r.Account.Role)))
	b = append(append(b, r.Account.Role...), site...)
	le.PutUint32(b, crc32c.Update(0, b[checksumBytes:]))
	return b
}

// ParseRequest is the inverse of Encode.
func ParseRequest(b []byte) (*Request, error) {
	if len(b) < checksumBytes || le.Uint32(b) != crc32c.Update(0, b[checksumBytes:]) {
		return nil, ErrChanged
	}
	var fixed fixedPart
	size, err := binary.Decode(b[checksumBytes:], le, &fixed)
	names := b[checksumBytes+size:]
	if err != nil || len(names) == 0 || len(names) <= int(names[0]) || fixed.Labels > wire.CompactLabels {
		return nil, errors.New("a peer's read is malformed")
	}
	role, site := names[1:][:names[0]], names[1:][names[0]:]
	r := &Request{Head: fixed.Head, Account: sched.Caller{Exchange: fixed.AccountExchange, Role: string(role), ID: fixed.AccountID}}
	if fixed.Withheld {
		r.For = &wire.Participant{Site: string(site), Place: fixed.Place}
	}
	return r, nil
}

// These are the outcomes.
const (
	versionFollows = iota
	refusalFollows
	declined
)

// AppendVersion appends the answer that carries a version.
func (r *Request) AppendVersion(dst []byte, v *wire.Version) []byte {
	return r.sign(wire.AppendVersion(begin(dst, versionFollows), v), len(dst))
}

// AppendRefusal appends the answer that carries a refusal.
func (r *Request) AppendRefusal(dst []byte, refusal *wire.Refusal) []byte {
	text, _ := json.Marshal(refusal) // plain data
	return r.sign(append(begin(dst, refusalFollows), text...), len(dst))
}

// AppendDeclined appends the answer that stands for ErrDeclined.
func (r *Request) AppendDeclined(dst []byte) []byte { return r.sign(begin(dst, declined), len(dst)) }

func begin(dst []byte, outcome byte) []byte { return append(le.AppendUint32(dst, 0), outcome) }

// sign fills in the checksum of the answer that begins at an offset.
func (r *Request) sign(b []byte, offset int) []byte {
	le.PutUint32(b[offset:], r.checksumOf(b[offset+checksumBytes:]))
	return b
}

// checksumOf encodes the request again, so that it covers the request as it is now.
func (r *Request) checksumOf(answer []byte) uint32 {
	return crc32c.Update(le.Uint32(r.Encode()), answer)
}

// Open gives the binary form of the version in an answer to the request. It fails with the peer's *wire.Refusal, ErrDeclined or ErrChanged.
func (r *Request) Open(answer []byte) (version []byte, err error) {
	if len(answer) <= checksumBytes || le.Uint32(answer) != r.checksumOf(answer[checksumBytes:]) {
		return nil, ErrChanged
	}
	outcome, body := answer[checksumBytes], answer[checksumBytes+1:]
	switch outcome {
	case versionFollows:
		return body, nil
	case refusalFollows:
		refusal := new(wire.Refusal)
		if err := json.Unmarshal(body, refusal); err != nil {
			return nil, err
		}
		return nil, refusal
	}
	return nil, ErrDeclined
}

// NumberOf reads the number of a version from its binary form.
func NumberOf(version []byte) uint64 {
	const numberAt = 8
	return le.Uint64(version[numberAt:])
}
