// Package blend turns the uploads of a version into its soft labels, by the rule in docs/reference/consensus.md.
// All arithmetic is on exact integers, so the labels are the same bytes however they were reached.
//
// The work has three stages. The list alone says which uploads form each voice (list.go, voices.go). The payloads are then
// gathered into their voices (work.go, gather.go, sums.go). A Running keeps those from one version to the next, and adds and
// subtracts only the uploads that came and went. Last, the clinics are trimmed where few voices are skilled (trim.go), and the
// voices vote on each class (vote.go). The loops over items are in kernels.go.
package blend

import (
	"crypto/sha256"
	"fmt"
	"sync/atomic"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/wire"
)

// Upload is one live upload, with everything that was fixed when its receipt was issued.
type Upload struct {
	// Site is the number of the site, which has at most one upload in a list. Only Running needs it.
	Site uint32
	// Version is unique among the uploads that a shard ever has.
	Version    uint64
	Digest     wire.Digest
	Generation uint32
	// Pool and Group are as in wire.Listed.
	Pool, Group uint8
	// Calibration is nil for the identity. Its ID plays no part.
	Calibration *wire.Calibration
	// Positives has a code, and Quality a weight, for each class.
	Positives, Quality []byte
}

// IsCopyOf takes two calibrations for the same only if they are one in memory.
func (u *Upload) IsCopyOf(other Upload) bool {
	return u.Site == other.Site && u.Version == other.Version && u.Digest == other.Digest && u.Generation == other.Generation &&
		u.Pool == other.Pool && u.Group == other.Group && u.Calibration == other.Calibration &&
		string(u.Positives) == string(other.Positives) && string(u.Quality) == string(other.Quality)
}

// Fetch gives use the content of each digest once. The calls are serial, and in any order. Each has those of some
// neighbouring digests from first on, which are valid only during the call. Many in one call are added up more quickly.
type Fetch func(ds []wire.Digest, use func(first int, contents ...wire.Content)) error

// Labels are a version's soft labels. They are shared between readers: do not change them.
type Labels struct {
	// Present has a byte for each class: 1, or 0 if every upload abstains from it.
	Present []byte
	// Exact has a little-endian uint16 for each label, class-major.
	Exact []byte

	storedChecksum checksum.Sum
	compact        atomic.Pointer[compactLabels]
}

type compactLabels struct {
	packed         []byte
	storedChecksum checksum.Sum
}

// Compact returns the compact labels as packed values.
func (l *Labels) Compact() []byte {
	if known := l.compact.Load(); known != nil {
		return known.packed
	}
	values := make([]byte, len(l.Exact)/2)
	compact(values, l.Exact)
	unbias(values)
	packed := wire.AppendPacked(nil, values, len(l.Present))
	l.compact.Store(&compactLabels{packed, checksum.Of(0, packed)})
	return packed
}

// Blend computes a version's labels from nothing.
func Blend(shape wire.Shape, halfLife uint32, rule wire.Rule, uploads []Upload, fetch Fetch) (*Labels, error) {
	return new(Work).join(beginAnew(shape, halfLife, rule, uploads)).Finish(fetch)
}

func beginAnew(shape wire.Shape, halfLife uint32, rule wire.Rule, uploads []Upload) (twin, error) {
	b, err := newBlending(shape, halfLife, rule, uploads)
	if err == nil {
		b.formVoices()
		b.startAnew()
	}
	return twin{blending: b}, err
}

// Inputs identifies all that the labels of a list depend on. The order of the list counts.
func Inputs(shape wire.Shape, halfLife uint32, rule wire.Rule, uploads []Upload) (wire.Digest, error) {
	b, err := newBlending(shape, halfLife, rule, uploads)
	if err != nil {
		return wire.Digest{}, err
	}
	defer b.release()
	hash := sha256.New()
	fmt.Fprintf(hash, "%d classes, %d items, half-life %d, rule %d\n", shape.Classes, shape.Items, halfLife, rule)
	hash.Write(b.list.data)
	return wire.Digest(hash.Sum(nil)), nil
}

// CountVoices returns, for each class, the number of voices that take part in it. With fewer than VoicesForAVote,
// nobody can be outvoted. It needs only each upload's Pool, Group, Calibration, Positives and Quality.
func CountVoices(classes int, rule wire.Rule, uploads []Upload) []int {
	hospitals := 0
	for i := range uploads {
		if uploads[i].Pool == wire.HospitalPool {
			hospitals++
		}
	}
	var headcount Headcount
	headcount.Begin(classes, hospitals)
	for i := range uploads {
		u := &uploads[i]
		headcount.Add(u.Pool, u.Group, u.Calibration != nil && !u.Calibration.ChangesNothing(), u.Positives, u.Quality)
	}
	counts := make([]int, classes)
	for c := range counts {
		counts[c] = headcount.Voices(c, rule)
	}
	return counts
}

// Calibrate writes a model's calibrated values to dst. Both dst and values are class-major signed bytes.
func Calibrate(dst, values []byte, classes int, calibration *wire.Calibration) {
	items := len(values) / classes
	for c := range classes {
		scale, offset := calibration.Class(c)
		calibrate(dst[c*items:][:items], values[c*items:][:items], scale, offset)
	}
	unbias(dst[:len(values)])
}

// An Explanation has a version's labels, and the median voice that the uploads can be compared with.
type Explanation struct {
	Labels *Labels
	// Lower and Upper are the two medians of all voices that take part, as class-major signed bytes.
	// They are equal in a class with an odd
	// number of voices, and 0 in one that is missing.
	Lower, Upper []byte
	// Voices is as from CountVoices.
	Voices []int
}

// Explain applies the rule to values that are in memory, such as predictions for the validation set.
// values[i] holds the class-major values of uploads[i], whose Version and Digest play no part.
func Explain(shape wire.Shape, halfLife uint32, rule wire.Rule, uploads []Upload, values [][]byte) (*Explanation, error) {
	if len(values) != len(uploads) {
		return nil, fmt.Errorf("explaining %d uploads with the values of %d", len(uploads), len(values))
	}
	b, err := newBlending(shape, halfLife, rule, uploads)
	if err != nil {
		return nil, err
	}
	defer b.release()
	b.formVoices()
	b.startAnew()
	b.awaitParts()
	parts := b.scratch.parts
	for i, p := range parts {
		if len(values[p.index]) != shape.Values() {
			return nil, fmt.Errorf("explaining upload %d: it has %d values, not %d", p.index, len(values[p.index]), shape.Values())
		}
		parts[i].values = values[p.index]
	}
	if err := b.mix(parts); err != nil {
		return nil, err
	}
	labels, err := b.labels()
	if err != nil {
		return nil, err
	}

	e := &Explanation{
		Labels: labels,
		Lower:  make([]byte, shape.Values()),
		Upper:  make([]byte, shape.Values()),
		Voices: make([]int, shape.Classes),
	}
	for c := range shape.Classes {
		e.Voices[c] = b.ballots[c].voters(b.rule).count()
		if e.Voices[c] == 0 {
			continue
		}
		rows, _ := b.votersOf(c)
		lower, upper := medians(rows, &b.scratch.sorted)
		copy(b.row(e.Lower, c), lower)
		copy(b.row(e.Upper, c), upper)
		unbias(b.row(e.Lower, c))
		unbias(b.row(e.Upper, c))
	}
	return e, nil
}
