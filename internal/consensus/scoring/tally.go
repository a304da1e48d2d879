package scoring

// A Tally counts one class's items by their label and their value. Whatever depends on no order can be had from it,
// in a time that does not grow with the items.
type Tally struct{ byLabel [3]histogram } // negative, positive and not labelled

// TallyOf takes a label (0, 1 or wire.NotLabelled) for each value.
func TallyOf(labels, values []byte) (t Tally) {
	labels = labels[:len(values)]
	for i, value := range values {
		t.byLabel[placeOfLabel[labels[i]]][value^0x80]++
	}
	return t
}

// placeOfLabel spares TallyOf a branch, which would be guessed wrongly at each positive case.
var placeOfLabel = func() (places [256]uint8) {
	for label := range places {
		places[label] = uint8(min(label, 2))
	}
	return places
}()

// At counts the items that have the value rank-128.
func (t *Tally) At(rank int) (negatives, positives, unlabelled uint32) {
	return t.byLabel[0][rank], t.byLabel[1][rank], t.byLabel[2][rank]
}

func (t *Tally) negatives() *histogram { return &t.byLabel[0] }

func (t *Tally) positives() *histogram { return &t.byLabel[1] }

// A histogram counts the cases that have the value z at index z+128.
type histogram [256]uint32

func (h *histogram) total() (total uint64) {
	for _, cases := range h {
		total += uint64(cases)
	}
	return total
}

// A bin is a number of cases that have the same value.
type bin struct {
	value int32
	cases uint32
}

// appendBins appends the bins that are not empty, in ascending order.
func (h *histogram) appendBins(bins []bin) []bin {
	for i, cases := range h {
		if cases != 0 {
			bins = append(bins, bin{int32(i - 128), cases})
		}
	}
	return bins
}
