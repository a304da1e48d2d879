package wire

import "iter"

// MaxReceiptLists is how many versions' receipts one answer may name.
const MaxReceiptLists = 32

// ReceiptLists names the receipts of several versions, in a form that compresses well.
type ReceiptLists struct {
	Sites []string `json:"sites,omitempty"`
	// Lists has nil for a version that the cluster does not have.
	Lists []*ReceiptList `json:"lists"`

	places map[string]int
}

// ReceiptList has an element of Steps and of Ages for each receipt.
type ReceiptList struct {
	Version uint64 `json:"version"`
	// Steps lead from one receipt's place in Sites to the next one's, beginning at 0.
	Steps []int `json:"steps"`
	// Ages say how far each receipt's own version is below Version.
	Ages []uint64 `json:"ages"`
}

// Add appends the list of a version.
func (l *ReceiptLists) Add(version uint64, receipts iter.Seq[Listed]) {
	if l.places == nil {
		l.places = map[string]int{}
	}
	list, last := &ReceiptList{Version: version, Steps: []int{}, Ages: []uint64{}}, 0
	for receipt := range receipts {
		place, isKnown := l.places[receipt.Site]
		if !isKnown {
			place = len(l.Sites)
			l.places[receipt.Site] = place
			l.Sites = append(l.Sites, receipt.Site)
		}
		list.Steps = append(list.Steps, place-last)
		list.Ages = append(list.Ages, version-receipt.Version)
		last = place
	}
	l.Lists = append(l.Lists, list)
}
