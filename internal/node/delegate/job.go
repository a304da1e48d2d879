package delegate

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/wire"
)

// A connection carries one job at a time. Integers are little-endian.
//
//	job:    Head | uploads u32 | for each: site u32 | version u64 | generation u32 | pool | group | digest [32] |
//	        positives | quality | a scale and an offset for each class
//	answer: present | exact labels. A node that cannot give them hangs up.
//
// A job carries its calibrations whole, because the node that does it may not have applied their scores yet.
// A model has at most one upload in a shard, so a job has no model's calibration twice.
const (
	service     = "labels/5"
	uploadBytes = 4 + 8 + 4 + 2 + 32 // and four more for each class
	maxJobBytes = 1 << 30
)

var le = binary.LittleEndian

// Job is all that a version's labels follow from, but for the payloads.
type Job struct {
	Head
	Uploads []blend.Upload
}

// Head is the part of a Job that has a fixed size.
type Head struct {
	Exchange, Shard          uint32
	Number                   uint64
	Options                  Options
	Classes, Items, HalfLife uint32
}

// Options has the rule above its lowest bit, so a job of level 0 has the same bytes in every release.
type Options uint8

// NewOptions takes a cache of false for a look back at a short list, which is not worth keeping.
func NewOptions(rule wire.Rule, cache bool) Options {
	return Options(rule)<<1 | Options(checksum.Flag(cache))
}

// Rule is that of the version.
func (h Head) Rule() wire.Rule { return wire.Rule(h.Options >> 1) }

// Cache says whether the labels are worth keeping.
func (h Head) Cache() bool { return h.Options&1 != 0 }

// Shape is that of the payloads.
func (h Head) Shape() wire.Shape { return wire.Shape{Classes: int(h.Classes), Items: int(h.Items)} }

// Checksum covers all that the labels follow from. It is the same on every node.
func (j *Job) Checksum() uint32 {
	buffer := encodings.Get().(*[]byte)
	defer encodings.Put(buffer)
	*buffer = j.append((*buffer)[:0])
	return uint32(checksum.Of(0, *buffer))
}

var encodings = sync.Pool{New: func() any { return new([]byte) }}

func (j *Job) append(b []byte) []byte {
	b, _ = binary.Append(b, le, j.Head) // fails only for a type of no fixed size
	b = le.AppendUint32(b, uint32(len(j.Uploads)))
	classes := int(j.Classes)
	for i := range j.Uploads {
		u := &j.Uploads[i]
		b = le.AppendUint32(b, u.Site)
		b = le.AppendUint64(b, u.Version)
		b = le.AppendUint32(b, u.Generation)
		b = append(b, u.Pool, u.Group)
		b = append(b, u.Digest[:]...)
		b = append(b, u.Positives...)
		b = append(b, u.Quality...)
		for c := range classes {
			scale, offset := u.Calibration.Class(c)
			b = append(b, scale, byte(offset))
		}
	}
	return b
}

// A reader reads one job after another into the same memory.
type reader struct {
	job          Job
	buffer       []byte
	calibrations []wire.Calibration
}

// read returns a job that is valid until the next read.
func (r *reader) read(from io.Reader) (*Job, error) {
	var fixed struct {
		Head
		Uploads uint32
	}
	if err := binary.Read(from, le, &fixed); err != nil {
		return nil, err
	}
	classes := int(fixed.Classes)
	uploads := int(fixed.Uploads)
	each := uploadBytes + 4*classes
	if uploads > maxJobBytes/each || fixed.Rule() > wire.HighestRule {
		return nil, errors.New("the job is too large, or has an unknown rule")
	}
	r.buffer = slices.Grow(r.buffer[:0], uploads*each)[:uploads*each]
	if _, err := io.ReadFull(from, r.buffer); err != nil {
		return nil, err
	}

	r.job.Head = fixed.Head
	r.job.Uploads = r.job.Uploads[:0]
	r.calibrations = slices.Grow(r.calibrations[:0], uploads)[:uploads]
	for i := range uploads {
		b := r.buffer[i*each:][:each]
		byClass := b[uploadBytes:]
		calibration := &r.calibrations[i]
		calibration.Scale = calibration.Scale[:0]
		calibration.Offset = calibration.Offset[:0]
		for pair := range slices.Chunk(byClass[2*classes:], 2) {
			calibration.Scale = append(calibration.Scale, pair[0])
			calibration.Offset = append(calibration.Offset, int8(pair[1]))
		}
		r.job.Uploads = append(r.job.Uploads, blend.Upload{
			Site:        le.Uint32(b),
			Version:     le.Uint64(b[4:]),
			Generation:  le.Uint32(b[12:]),
			Pool:        b[16],
			Group:       b[17],
			Digest:      wire.Digest(b[18:uploadBytes]),
			Positives:   byClass[:classes],
			Quality:     byClass[classes : 2*classes],
			Calibration: calibration,
		})
	}
	return &r.job, nil
}
