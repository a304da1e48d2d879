package wire

import (
	"cmp"
	"slices"
)

// Earlier has the settings that an exchange once had, as far as its versions and its sites' models still follow them.
type Earlier struct {
	// HalfLives is by rising generation.
	HalfLives []EarlierHalfLife `json:"earlier_half_lives,omitempty"`
	// ClassCounts has the number of classes before each time that some were appended.
	ClassCounts []uint32 `json:"earlier_class_counts,omitempty"`
}

// EarlierHalfLife is that of the versions of a generation, and of those before it that no earlier entry covers.
type EarlierHalfLife struct {
	Through  uint32 `json:"through_generation"`
	HalfLife uint32 `json:"half_life"`
}

// HalfLifeIn gives the half-life of the versions of a generation.
func (e *Earlier) HalfLifeIn(generation, present uint32) uint32 {
	for _, h := range e.HalfLives {
		if generation <= h.Through {
			return h.HalfLife
		}
	}
	return present
}

// ManifestExtension names a manifest whose index begins with that of another.
type ManifestExtension struct {
	Digest  Digest `json:"digest"`
	Extends Digest `json:"extends"`
}

// EarlierManifest lists the first so many of an exchange's shards.
type EarlierManifest struct {
	Digest Digest `json:"digest"`
	Shards uint32 `json:"shards"`
}

// WholeManifest is the digest of the manifest that lists all of the exchange's shards, if it is pinned.
func (x *Exchange) WholeManifest() Digest { return cmp.Or(x.ExtendedManifest, x.Manifest) }

// Classes is how many the content has, if it has so many items.
func (c Content) Classes(items int) int { return (len(c) - generationBytes) / (items + 1) }

// Widened gives the content of an upload that was made before some classes were appended, with an abstention for each of those.
// Any other content is returned as it is. The digest of an upload is always that of the content as it was sent.
func (c Content) Widened(to Shape) Content {
	if len(c) >= to.ContentBytes() {
		return c
	}
	own := Shape{Classes: c.Classes(to.Items), Items: to.Items}
	if own.Classes < 1 || own.ContentBytes() != len(c) {
		return c
	}
	wide := make(Content, to.ContentBytes())
	copy(wide, c[:generationBytes+own.Classes])
	copy(wide.Values(to.Classes), c.Values(own.Classes))
	return wide
}

// Widened gives a calibration that is the identity in the classes that were appended after its fit.
func (c *Calibration) Widened(classes int) *Calibration {
	if len(c.Scale) >= classes {
		return c
	}
	return &Calibration{ID: c.ID, Scale: Padded(c.Scale, classes, IdentityScale), Offset: Padded(c.Offset, classes, 0)}
}

// Widen gives a version with exact labels and a whole list the classes that were appended after it, as missing ones.
func (v *Version) Widen(classes int) {
	if v.Shape.Classes >= classes {
		return
	}
	v.Shape.Classes = classes
	v.Present = Padded(v.Present, classes, 0)
	v.Labels = Padded(v.Labels, 2*v.Shape.Values(), 0)
	for i := range v.List {
		l := &v.List[i]
		l.Positives, l.Quality = Padded(l.Positives, classes, 0), Padded(l.Quality, classes, 0)
	}
}

// Padded gives a list of at least n items. It does not modify the one that it is given.
func Padded[T any](items []T, n int, filler T) []T {
	if len(items) >= n {
		return items
	}
	return slices.Concat(items, slices.Repeat([]T{filler}, n-len(items)))
}
