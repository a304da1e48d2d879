package manifest

import (
	"slices"
	"testing"
)

func TestTheSegmentsAndSignalsOfARecordAreNoItems(t *testing.T) {
	root := folder(t, "d/r_1.dat", "d/s.dat")
	put(t, root, "d/r.hea", "r/2 1 500 500\nr_layout 0\nr_1 500\n")
	put(t, root, "d/r_layout.hea", "r_layout 1 500 0\n~ 0 1000/mV 16 0 0 0 0 II\n")
	put(t, root, "d/r_1.hea", "r_1 1 500 500\nr_1.dat 16\n")
	put(t, root, "d/s.hea", "s 1 500 500\ns.dat 16\n")
	for _, pattern := range []string{"*.hea", "*"} {
		if items, err := ListFolder(root, pattern); err != nil || !slices.Equal(items, []string{"d/r.hea", "d/s.hea"}) {
			t.Errorf("%s gave %q, %v", pattern, items, err)
		}
	}
}
