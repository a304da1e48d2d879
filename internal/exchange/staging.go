package exchange

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/base/strictjson"
	"github.com/lanternway/logitx/internal/wire"
)

// No receipt passes an entry of the ledger while that crosses the links. So a large action, such as an import, is first
// staged in small entries that change nothing else. A small operation then names it by its digest, and carries it out whole.

const (
	// stagingLastsMs is how long a staging outlives its last piece. A command that is repeated within it carries on from there.
	stagingLastsMs = 60_000
	// maxStagedBytes has room for several of the largest actions.
	maxStagedBytes = 64 << 20
)

// Piece is a part of an action, which is an encoded AdminOp with nothing else set.
type Piece struct {
	// Of is the digest of the whole.
	Of     wire.Digest
	Offset uint32
	Bytes  []byte
}

// Staging says how much of an action has arrived. The bytes are kept apart, since Meta is hashed at every check.
type Staging struct {
	Of    wire.Digest
	Bytes uint32
	AtMs  uint64
}

type stagedBytes struct {
	bytes          []byte
	storedChecksum checksum.Sum
}

func (b stagedBytes) with(more []byte) stagedBytes {
	return stagedBytes{append(b.bytes, more...), checksum.Of(b.storedChecksum, more)}
}

// stagedOf has tested that none of the bytes have gone astray.
func (s *State) stagedOf(of wire.Digest) stagedBytes {
	var arrived uint32
	if i := slices.IndexFunc(s.Stagings, func(staging Staging) bool { return staging.Of == of }); i >= 0 {
		arrived = s.Stagings[i].Bytes
	}
	s.expect(checksum.Sum(arrived), checksum.Sum(len(s.staged[of].bytes)))
	return s.staged[of]
}

// Staged says how many bytes of an action have arrived.
func (s *State) Staged(of wire.Digest) int { return len(s.stagedOf(of).bytes) }

// stage takes what is new in a piece, unless that would leave a hole. Several nodes may be staging the same action.
func (s *State) stage(p *Piece) {
	staged := s.stagedOf(p.Of)
	held, offset := len(staged.bytes), int(p.Offset)
	if offset > held || offset+len(p.Bytes) <= held {
		return
	}
	fresh := p.Bytes[held-offset:]
	s.staged[p.Of] = staged.with(fresh)
	s.changes.Pieces = append(s.changes.Pieces, Piece{Of: p.Of, Offset: uint32(held), Bytes: slices.Clone(fresh)})
	others := slices.DeleteFunc(slices.Clone(s.Stagings), func(other Staging) bool { return other.Of == p.Of })
	s.Stagings = append(others, Staging{Of: p.Of, Bytes: uint32(held + len(fresh)), AtMs: s.ClockMs})
	s.dropOldStagings()
}

func (s *State) dropOldStagings() {
	total := 0
	for _, staging := range s.Stagings {
		total += int(staging.Bytes)
	}
	for len(s.Stagings) > 0 && (total > maxStagedBytes || s.Stagings[0].AtMs+stagingLastsMs < s.ClockMs) {
		total -= int(s.Stagings[0].Bytes)
		s.dropStaging(s.Stagings[0].Of)
	}
}

func (s *State) dropStaging(of wire.Digest) {
	delete(s.staged, of)
	s.Stagings = slices.DeleteFunc(slices.Clone(s.Stagings), func(staging Staging) bool { return staging.Of == of })
	if len(s.Stagings) == 0 {
		s.Stagings = nil
	}
	s.changes.Pieces = append(s.changes.Pieces, Piece{Of: of})
}

// withStagedAction gives the operation that a names, as if it had come in one entry.
func (s *State) withStagedAction(a *AdminOp) (*AdminOp, *wire.Refusal) {
	staged := s.stagedOf(*a.Staged)
	encoded := staged.bytes
	s.expect(staged.storedChecksum, checksum.Of(0, encoded))
	if sha256.Sum256(encoded) != *a.Staged {
		s.dropStaging(*a.Staged)
		return nil, wire.Refuse(wire.Unavailable, "the parts of the command did not all reach the ledger in time")
	}
	var action AdminOp
	err := strictjson.Unmarshal(encoded, &action)
	if err == nil {
		err = action.checkUnderstood()
	}
	if err != nil { // as for a command that Decode refuses
		panic(fmt.Errorf("a staged command: %w", err))
	}
	action.AdminOpID, action.Request, action.After = a.AdminOpID, a.Request, a.After
	action.By, action.Time, action.Exchange = a.By, a.Time, a.Exchange
	return &action, nil
}
