package uploader

import (
	"bytes"
	"encoding/json"
	"math"

	"github.com/lanternway/logitx/internal/wire"
)

// parseAnswer decodes one line of a stream. Nearly all are receipts in two spellings, which are read
// by hand because encoding/json would take 7% of a busy client's time.
func parseAnswer(line []byte) (*wire.Answer, error) {
	var both struct {
		answer  wire.Answer
		receipt wire.Receipt
	}
	s := scanner{rest: line, ok: true}
	both.answer = wire.Answer{
		Index: int(s.number(`{"index":`, math.MaxInt32)), Shard: uint32(s.number(`,"shard":`, math.MaxUint32)),
		Revision: s.number(`,"revision":`, wire.MaxRevision), Receipt: &both.receipt,
	}
	both.receipt.ID, both.receipt.Version = string(s.text(`,"receipt":{"id":"`)), s.number(`","version":`, wire.MaxRevision)
	digest, end := s.text(`,"digest":"`), "\"}}\n"
	if string(s.rest) != end {
		both.answer.Window = int(s.number(`"},"window":`, math.MaxInt32))
		both.answer.GatherMs = int(s.number(`,"gather_ms":`, math.MaxInt32))
		end = "}\n"
	}
	if !s.ok || string(s.rest) != end || both.receipt.Digest.UnmarshalText(digest) != nil {
		both.answer = wire.Answer{}
		return &both.answer, json.Unmarshal(line, &both.answer)
	}
	return &both.answer, nil
}

// scanner reads values that follow fixed text. Once anything is not as expected, ok stays false.
type scanner struct {
	rest []byte
	ok   bool
}

// span skips before, and takes the bytes from low to high that follow it, up to a quote or backslash.
func (s *scanner) span(before string, low, high byte) []byte {
	rest, found := bytes.CutPrefix(s.rest, []byte(before))
	n := 0
	for n < len(rest) && low <= rest[n] && rest[n] <= high && rest[n] != '"' && rest[n] != '\\' {
		n++
	}
	s.rest, s.ok = rest[n:], s.ok && found && n > 0
	return rest[:n]
}

func (s *scanner) text(before string) []byte { return s.span(before, ' ', '~') }

func (s *scanner) number(before string, limit uint64) (n uint64) {
	digits := s.span(before, '0', '9')
	for _, digit := range digits {
		n = 10*n + uint64(digit-'0')
		s.ok = s.ok && n <= limit && (n > 0 || len(digits) == 1)
	}
	return n
}
