// Package prediction has what is kept of a model's predictions for the validation set: their AUROCs, their samples,
// and the forms in which the log and the saved state hold them. It knows nothing of sites or of the state.
package prediction

import (
	"cmp"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Predictions are what a site's newest scored model said of the validation set. They are saved as a row of their own,
// because they are large and the profile changes often. They are replaced as a whole and never modified.
type Predictions struct {
	Revision uint64
	// Positives has the code that the model declared for each class.
	Positives []byte
	// Values is class-major and not calibrated. It has about Exchange.KeptItems items, evenly spaced through the set.
	Values []byte
	// AUROCs has that of each class, on the whole set.
	AUROCs []AUROC
	// ShiftThousandths is how many logits the model's calibration moves its values, on average and in either direction.
	ShiftThousandths uint32
	// Bounds is set only in a sample: see EarlierPredictions.
	Bounds Bounds
	// Earlier has those of the site's other scored models, by falling revision.
	Earlier []EarlierPredictions
}

// A Summary is what reports need of Predictions, which may be a thousand times as large. It is not saved.
type Summary struct {
	Revision uint64
	// Items is how many the Values have, and Sums adds those up in each class.
	Items     int
	Sums      []int32
	Positives []byte
	AUROCs    []AUROC
}

// Summary is empty for nil.
func (p *Predictions) Summary() Summary {
	if p == nil || len(p.Positives) == 0 {
		return Summary{}
	}
	s := Summary{Revision: p.Revision, Items: len(p.Values) / len(p.Positives), Sums: make([]int32, len(p.Positives)), Positives: p.Positives, AUROCs: p.AUROCs}
	for class := range s.Sums {
		var sum int32
		for _, value := range p.Values[class*s.Items:][:s.Items] {
			sum += int32(int8(value))
		}
		s.Sums[class] = sum
	}
	return s
}

// EarlierPredictions are as much of a model's Predictions as it takes to judge its uploads.
type EarlierPredictions struct {
	// Row is where it is saved, apart from the others, or every score would write them all again. The rows count up from 0.
	Row      uint32
	Revision uint64
	// Calibration is that of the model's score.
	Calibration       wire.CalibrationID
	Positives, Values []byte
	// Bounds are of all the values that the sample was taken from. It is too small to show what is rare among them.
	Bounds Bounds
}

// Bounds have the lowest and the highest value of each class, among so many items.
type Bounds struct {
	Items           int
	Lowest, Highest []byte
}

// BoundsOf takes class-major values.
func BoundsOf(values []byte, classes int) Bounds {
	b := Bounds{Items: len(values) / classes}
	for row := range slices.Chunk(values, b.Items) {
		lowest, highest := extremes(row)
		b.Lowest, b.Highest = append(b.Lowest, byte(lowest)), append(b.Highest, byte(highest))
	}
	return b
}

// NewerFirst is the order of Predictions.Earlier.
func NewerFirst(a, b EarlierPredictions) int {
	return cmp.Or(cmp.Compare(b.Revision, a.Revision), cmp.Compare(a.Row, b.Row))
}

// Widened has room for classes that have been appended, in which the model abstains.
// It leaves Earlier as it is.
func (p Predictions) Widened(classes int) *Predictions {
	p.Values = wire.Padded(p.Values, len(p.Values)/max(len(p.Positives), 1)*classes, 0)
	p.Positives = wire.Padded(p.Positives, classes, 0)
	p.AUROCs = wire.Padded(p.AUROCs, classes, NoAUROC)
	return &p
}

// Thinned keeps at most so many items of some class-major values, evenly spaced, since the items may be sorted by their labels.
func Thinned(values []byte, classes, items int) []byte {
	all := len(values) / classes
	if all <= items {
		return values
	}
	kept := make([]byte, items*classes)
	for i := range items {
		for to, from := i, i*all/items; to < len(kept); to, from = to+items, from+all {
			kept[to] = values[from]
		}
	}
	return kept
}

// CanThin says whether values that have so many items of a whole set give the same items as the whole set does, when both are thinned.
func CanThin(whole, have, to int) bool { return have == whole || have%to == 0 }

// ThinnedAgain is Thinned for values that may have been thinned from a whole set before. It keeps the
// fewest items from `most` up that CanThin allows, unless those are far too many. With too few, a site could no longer be judged.
func ThinnedAgain(values []byte, classes, whole, most int) []byte {
	have := len(values) / classes
	if have <= most {
		return values
	}
	const mostExcess = 8
	for items := most; items <= min(have, mostExcess*most); items++ {
		if CanThin(whole, have, items) {
			return Thinned(values, classes, items)
		}
	}
	for !CanThin(whole, have, most) {
		most--
	}
	return Thinned(values, classes, most)
}
