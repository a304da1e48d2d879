package state

import (
	"encoding/binary"
	"slices"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// poolValues lets a receipt's pool and group share a number, which for a clinic is a single byte.
const poolValues = wire.MaxPools + 1

// A row's status shares its byte with its rule, and with a flag for mutings. At level 0 both are 0.
const (
	ruleShift         = 4
	receiptStatusMask = 1<<ruleShift - 1
	mutedFlag         = 1 << 7
)

// appendRow leaves out what the key says. Every node writes a row several times for each upload
// in the cluster, so numbers are given as their distance from a neighbour, which is small.
func appendRow(b []byte, r *exchange.Row) []byte {
	flags := byte(r.Status) | byte(r.Rule)<<ruleShift
	if len(r.Mutings) > 0 {
		flags |= mutedFlag
	}
	b = append(append(b, r.Digest[:]...), flags)
	b = appendNumbers(b, r.Revision, r.Revision-r.FirstRevision, r.Version, r.Version-r.FirstVersion,
		uint64(r.Ordinal), uint64(r.AcceptedIn), uint64(r.AcceptedIn-r.Generation), uint64(r.AcceptedAtS))
	if r.Status != exchange.Live {
		b = appendNumbers(b, r.End-r.Version, uint64(r.EndedIn-r.AcceptedIn), uint64(r.EndedAtS-r.AcceptedAtS))
	}
	classes := len(r.Weights) / 2
	b = appendWeights(appendWeights(b, r.Weights[:classes]), r.Weights[classes:])
	b = appendNumbers(b, uint64(r.Group)*poolValues+uint64(r.Pool), calibrationCode(r))
	if len(r.Mutings) > 0 {
		b = appendNumbers(b, uint64(len(r.Mutings)))
	}
	for _, m := range r.Mutings {
		b = appendNumbers(b, m.Version-r.Version, uint64(m.Class), uint64(m.Positives))
	}
	return b
}

// calibrationCode is 0 for the identity. Otherwise it is one more than the id's distance from the receipt's version, in
// zigzag form. Both numbers jump to the same large floor at a restore, and their distance stays small.
func calibrationCode(r *exchange.Row) uint64 {
	if r.Calibration == wire.Identity {
		return 0
	}
	distance := int64(uint64(r.Calibration) - r.Version)
	return 1 + uint64(distance<<1^distance>>63)
}

// calibrationOf is the inverse of calibrationCode.
func calibrationOf(code, version uint64) wire.CalibrationID {
	if code == 0 {
		return wire.Identity
	}
	zigzag := code - 1
	distance := zigzag>>1 ^ -(zigzag & 1)
	return wire.CalibrationID(version + distance)
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// Weights follow their count and their form. Positives codes fit in half a byte, and quality weights are often all the same.
const (
	formSame = iota
	formHalves
	formBytes
	forms
)

func appendWeights(b, weights []byte) []byte {
	count := uint64(len(weights)) * forms
	switch {
	case len(weights) > 1 && slices.Equal(weights[1:], weights[:len(weights)-1]):
		return append(binary.AppendUvarint(b, count+formSame), weights[0])
	case len(weights) > 1 && slices.Max(weights) < 16:
		b = binary.AppendUvarint(b, count+formHalves)
		for i, w := range weights {
			if i%2 == 0 {
				b = append(b, w)
			} else {
				b[len(b)-1] |= w << 4
			}
		}
		return b
	}
	return append(binary.AppendUvarint(b, count+formBytes), weights...)
}

// rowReader reverses appendRow. A row's weights last until the next is read.
type rowReader struct {
	rest, weights []byte
	damaged       bool
}

func (p *rowReader) read(ex, shard, site uint32, b []byte) (exchange.Row, error) {
	r := exchange.Row{Exchange: ex, Shard: shard}
	if len(b) <= len(r.Digest) {
		return r, errMalformed
	}
	flags := b[len(r.Digest)]
	r.Site, r.Digest = site, wire.Digest(b)
	r.Status, r.Rule = exchange.ReceiptStatus(flags&receiptStatusMask), wire.Rule(flags&^mutedFlag>>ruleShift)
	if r.Status > exchange.Lost || r.Rule > wire.NewestRule {
		return r, errMalformed
	}
	*p = rowReader{rest: b[len(r.Digest)+1:], weights: p.weights[:0]}
	r.Revision = p.number()
	r.FirstRevision = r.Revision - p.number()
	r.Version = p.number()
	r.FirstVersion = r.Version - p.number()
	r.Ordinal = uint32(p.number())
	r.AcceptedIn = uint32(p.number())
	r.Generation = r.AcceptedIn - uint32(p.number())
	r.AcceptedAtS = uint32(p.number())
	if r.Status != exchange.Live {
		r.End = r.Version + p.number()
		r.EndedIn = r.AcceptedIn + uint32(p.number())
		r.EndedAtS = r.AcceptedAtS + uint32(p.number())
	}
	p.readWeights()
	p.readWeights()
	placing := p.number()
	r.Pool = uint8(placing % poolValues)
	r.Group = uint8(placing / poolValues)
	r.Calibration = calibrationOf(p.number(), r.Version)
	if flags&mutedFlag != 0 {
		r.Mutings = p.readMutings(r.Version)
	}
	if r.Weights = p.weights; p.damaged || len(p.rest) > 0 {
		return r, errMalformed
	}
	return r, nil
}

func (p *rowReader) readMutings(version uint64) (mutings []exchange.Muting) {
	for left := p.number(); left > 0 && !p.damaged; left-- {
		m := exchange.Muting{Version: version + p.number(), Class: uint16(p.number()), Positives: uint8(p.number())}
		p.damaged = p.damaged || int(m.Class) >= len(p.weights)/2
		mutings = append(mutings, m)
	}
	return mutings
}

func (p *rowReader) number() uint64 {
	n, size := binary.Uvarint(p.rest)
	p.rest, p.damaged = p.rest[max(size, 0):], p.damaged || size <= 0
	return n
}

func (p *rowReader) readWeights() {
	n := p.number()
	count, form := n/forms, n%forms
	size := [forms]uint64{formSame: 1, formHalves: (count + 1) / 2, formBytes: count}[form]
	if count > exchange.MaxClasses || size > uint64(len(p.rest)) {
		p.damaged = true
		return
	}
	packed, from := p.rest[:size], len(p.weights)
	p.rest, p.weights = p.rest[size:], append(p.weights, make([]byte, count)...)
	switch weights := p.weights[from:]; form {
	case formSame:
		for i := range weights {
			weights[i] = packed[0]
		}
	case formHalves:
		for i := range weights {
			weights[i] = packed[i/2] >> (i % 2 * 4) & 15
		}
	default:
		copy(weights, packed)
	}
}
