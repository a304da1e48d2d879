package delegate

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/lanternway/logitx/internal/blend"
	"github.com/lanternway/logitx/internal/wire"
)

// A connection carries one job at a time. Integers are little-endian.
//
//	job:    Head | voices u32 | for each: version u64 | generation u32 | digest [32] | positives | quality
//	answer: present | exact labels. A node that cannot give them hangs up.
const (
	service     = "labels/1"
	voiceBytes  = 8 + 4 + 32
	maxJobBytes = 1 << 30
)

var le = binary.LittleEndian

// Job is all that a version's labels follow from, but for the payloads.
type Job struct {
	Head
	Voices []blend.Voice
}

// Head is the part of a Job that has a fixed size.
type Head struct {
	Exchange, Shard uint32
	Number          uint64
	// Newest is false for a look back, which is not worth caching.
	Newest                   bool
	Classes, Items, HalfLife uint32
}

// Shape is that of the payloads.
func (h Head) Shape() wire.Shape { return wire.Shape{Classes: int(h.Classes), Items: int(h.Items)} }

func (j *Job) append(b []byte) []byte {
	b, _ = binary.Append(b, le, j.Head) // fails only for a type of no fixed size
	b = le.AppendUint32(b, uint32(len(j.Voices)))
	for i := range j.Voices {
		v := &j.Voices[i]
		b = le.AppendUint32(le.AppendUint64(b, v.Version), v.Generation)
		b = append(append(append(b, v.Digest[:]...), v.Positives...), v.Quality...)
	}
	return b
}

// read fills j, whose voices then point into the buffer that it returns.
func (j *Job) read(r io.Reader, buffer []byte) ([]byte, error) {
	var fixed struct {
		Head
		Voices uint32
	}
	if err := binary.Read(r, le, &fixed); err != nil {
		return nil, err
	}
	classes := int(fixed.Classes)
	each := voiceBytes + 2*classes
	if int(fixed.Voices) > maxJobBytes/each {
		return nil, errors.New("the job is too large")
	}
	size := int(fixed.Voices) * each
	buffer = slices.Grow(buffer[:0], size)[:size]
	if _, err := io.ReadFull(r, buffer); err != nil {
		return nil, err
	}
	j.Head, j.Voices = fixed.Head, j.Voices[:0]
	for b := range slices.Chunk(buffer, each) {
		j.Voices = append(j.Voices, blend.Voice{
			Version: le.Uint64(b), Generation: le.Uint32(b[8:]), Digest: wire.Digest(b[12:voiceBytes]),
			Positives: b[voiceBytes:][:classes], Quality: b[voiceBytes+classes:],
		})
	}
	return buffer, nil
}
