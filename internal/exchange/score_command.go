package exchange

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/base/strictjson"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// At a new generation thousands of sites are scored at once, and every node decodes their commands one after another.
// So from level 3 they have a binary form:
//
//	the numbers of appendBinary as varints | role | name | digest [32] | scales | offsets | losses | blind | doubted | predictions
//
// Each text and list begins with its length, and has a varint for each element.

var errScore = fmt.Errorf("%w (the record of a score is malformed)", strictjson.ErrNotUnderstood)

// encodeScore is for a RecordScore that has predictions.
func (c Command) encodeScore() []byte {
	score := c.RecordScore
	var head []byte
	if score.Level >= wire.Level3 {
		head = score.appendBinary([]byte{formatBinaryScore})
	} else {
		text := c.json()
		head = append(binary.AppendUvarint([]byte{formatScore}, uint64(len(text))), text...)
	}
	scratch := encodings.Get().(*[]byte) // packing takes three times the room of its result
	defer encodings.Put(scratch)
	*scratch = score.Predictions.AppendAt(score.Level, (*scratch)[:0])
	return slices.Concat(head, *scratch)
}

// appendBinary leaves out the predictions.
func (c *RecordScore) appendBinary(b []byte) []byte {
	for _, number := range [...]uint64{
		uint64(c.By.Exchange), uint64(c.By.ID), uint64(c.By.Serial), uint64(c.ValidationSerial), c.Revision, uint64(c.Generation),
		uint64(c.For.Identity), uint64(c.For.Reference), checksum.Flag(c.For.Fixed), checksum.Flag(c.Renews), uint64(c.Declined),
	} {
		b = binary.AppendUvarint(b, number)
	}
	b = appendList(appendList(b, []byte(c.By.Role)), []byte(c.By.Name))
	b = append(b, c.Digest[:]...)
	offsets := make([]uint8, len(c.Offset))
	for class, offset := range c.Offset {
		offsets[class] = uint8(offset)
	}
	b = appendList(appendList(b, c.Scale), offsets)
	return appendList(appendList(appendList(b, c.Losses), c.Blind), c.Doubted)
}

func decodeBinaryScore(b []byte) (*RecordScore, error) {
	r, c := &fieldReader{rest: b}, new(RecordScore)
	c.By.Exchange = r.uint32()
	c.By.ID = r.uint32()
	c.By.Serial = r.uint32()
	c.ValidationSerial = r.uint32()
	c.Revision = r.uint64()
	c.Generation = r.uint32()
	c.For = wire.MadeFor{Identity: wire.Mark(r.uint64()), Reference: wire.Mark(r.uint64()), Fixed: r.upTo(1) == 1}
	c.Renews = r.upTo(1) == 1
	c.Declined = r.uint32()
	c.By.Role = wire.Role(readList[byte](r))
	c.By.Name = string(readList[byte](r))
	copy(c.Digest[:], r.bytes(len(c.Digest)))
	c.Scale = readList[uint8](r)
	for _, offset := range readList[uint8](r) {
		c.Offset = append(c.Offset, int8(offset))
	}
	c.Losses = readList[uint32](r)
	c.Blind = readList[uint16](r)
	c.Doubted = readList[uint16](r)
	if r.failed {
		return nil, errScore
	}
	return c, c.parsePredictions(r.rest)
}

func decodeScore(b []byte) (c Command, err error) {
	r := &fieldReader{rest: b}
	head := r.bytes(r.length())
	if r.failed {
		return Command{}, prediction.ErrMalformed
	}
	if err := strictjson.Unmarshal(head, &c); err != nil {
		return Command{}, err
	}
	if c.RecordScore == nil {
		return Command{}, prediction.ErrMalformed
	}
	return c, c.RecordScore.parsePredictions(r.rest)
}

func (c *RecordScore) parsePredictions(b []byte) (err error) {
	c.Predictions, err = prediction.Parse(b)
	if bytes.HasPrefix(b, []byte(prediction.PackedMark)) {
		// A bit that has flipped at the proposer must not stop every node. The score then counts without its predictions.
		return nil
	}
	return err
}
