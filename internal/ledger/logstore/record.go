package logstore

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/marker"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

// A record is what one sync made durable:
//
//	salt u64, body size u32, CRC-32C of the body u32, body
//
// The salt is the segment's, and random. It tells a record from what an earlier use of
// the file left behind, and lets a reader find the next record after a damaged one.
const headerBytes = 16

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type record struct {
	cluster uint64
	// number counts records without a gap, across segments.
	number uint64
	stamps marker.Stamps
	// last is the index of the log's last entry after this record.
	last uint64
	replica.Write
	// start and end are where a record that was read lies in its segment.
	start, end int64
}

func (r *record) numbers(lost, replace, first *uint64) []*uint64 {
	s := &r.State
	return []*uint64{
		&r.cluster, &r.number, &r.stamps.Now, &r.stamps.Before, &r.last,
		&s.Replica, &s.Term, &s.Vote, &s.Commit, &s.Base.Term, &s.Base.Index, lost, replace, first,
	}
}

func bit(b bool) *uint64 {
	if b {
		return new(uint64(1))
	}
	return new(uint64)
}

func (r *record) appendTo(b []byte, salt uint64) []byte {
	start := len(b)
	b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, salt), 0)
	first := r.last + 1 - uint64(len(r.Entries))
	for _, n := range r.numbers(bit(r.State.Lost), bit(r.Replace), &first) {
		b = binary.AppendUvarint(b, *n)
	}
	for _, e := range r.Entries {
		b = binary.AppendUvarint(b, e.GetTerm())
		b = binary.AppendUvarint(b, uint64(e.GetType()))
		b = binary.AppendUvarint(b, uint64(len(e.GetData())))
		b = append(b, e.GetData()...)
	}
	body := b[start+headerBytes:]
	binary.LittleEndian.PutUint32(b[start+8:], uint32(len(body)))
	binary.LittleEndian.PutUint32(b[start+12:], crc32.Checksum(body, castagnoli))
	return b
}

// decode takes a body whose checksum is right. Entries share its memory.
func decode(body []byte) record {
	next := func() uint64 {
		value, n := binary.Uvarint(body)
		body = body[n:]
		return value
	}
	var r record
	var lost, replace, index uint64
	for _, n := range r.numbers(&lost, &replace, &index) {
		*n = next()
	}
	r.State.Lost, r.Replace = lost != 0, replace != 0
	for ; len(body) > 0; index++ {
		term, kind, size := next(), pb.EntryType(next()), next()
		r.Entries = append(r.Entries, &pb.Entry{Term: &term, Index: new(index), Type: &kind, Data: body[:size:size]})
		body = body[size:]
	}
	return r
}

// records yields every whole record in a segment, skipping whatever lies between them.
func records(data []byte, salt uint64) iter.Seq[record] {
	mark := binary.LittleEndian.AppendUint64(nil, salt)
	return func(yield func(record) bool) {
		for segmentBytes := len(data); ; {
			i := bytes.Index(data, mark)
			if i < 0 || len(data)-i < headerBytes {
				return
			}
			size, sum := int(binary.LittleEndian.Uint32(data[i+8:])), binary.LittleEndian.Uint32(data[i+12:])
			rest := data[i+headerBytes:]
			if size == 0 || size > len(rest) || crc32.Checksum(rest[:size], castagnoli) != sum {
				data = data[i+1:]
				continue
			}
			r := decode(rest[:size])
			r.start = int64(segmentBytes - len(data) + i)
			r.end = r.start + int64(headerBytes+size)
			if !yield(r) {
				return
			}
			data = rest[size:]
		}
	}
}
