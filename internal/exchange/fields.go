package exchange

import (
	"encoding/binary"
	"math"
)

// A fieldReader takes the fields of a binary command in turn. Once one is malformed it has failed, and gives zeros.
type fieldReader struct {
	rest   []byte
	failed bool
}

// upTo reads a varint.
func (r *fieldReader) upTo(most uint64) uint64 {
	number, size := binary.Uvarint(r.rest)
	if size <= 0 || number > most {
		*r = fieldReader{failed: true}
		return 0
	}
	r.rest = r.rest[size:]
	return number
}

func (r *fieldReader) uint64() uint64 { return r.upTo(math.MaxUint64) }

func (r *fieldReader) uint32() uint32 { return uint32(r.upTo(math.MaxUint32)) }

// length is that of a list whose elements take at least a byte each.
func (r *fieldReader) length() int { return int(r.upTo(uint64(len(r.rest)))) }

// bytes points into what is being read.
func (r *fieldReader) bytes(count int) []byte {
	if count > len(r.rest) {
		*r = fieldReader{failed: true}
		return nil
	}
	taken := r.rest[:count]
	r.rest = r.rest[count:]
	return taken
}

type unsigned interface {
	uint8 | uint16 | uint32 | uint64
}

func appendList[T unsigned](b []byte, list []T) []byte {
	b = binary.AppendUvarint(b, uint64(len(list)))
	for _, number := range list {
		b = binary.AppendUvarint(b, uint64(number))
	}
	return b
}

// readList gives nil for an empty list.
func readList[T unsigned](r *fieldReader) []T {
	length := r.length()
	if length == 0 {
		return nil
	}
	list := make([]T, length)
	for i := range list {
		list[i] = T(r.upTo(uint64(^T(0))))
	}
	return list
}
