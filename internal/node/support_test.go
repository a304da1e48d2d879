package node

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestSupportTellsHospitalsFromClinics(t *testing.T) {
	// The classes are known to all, to the clinics alone, to nobody with any skill, and to nobody.
	var list []wire.Listed
	for group := range uint8(3) {
		list = append(list, wire.Listed{Group: group, Positives: []byte{7, 7, 7, 0}, Quality: []byte{32, 0, 0, 32}})
	}
	for pool := range uint8(5) {
		list = append(list, wire.Listed{Pool: 1 + pool, Positives: []byte{4, 4, 4, 0}, Quality: []byte{1, 8, 0, 8}})
	}
	want := []wire.ClassSupport{{SkilledVoices: 4, Hospitals: 3, Clinics: 5}, {SkilledVoices: 1, Clinics: 5}, {Hospitals: 3, Clinics: 5}, {}}
	if got := countSupport(slices.Values(list), 4); !slices.Equal(got, want) {
		t.Errorf("with hospitals: got %v, want %v", got, want)
	}
	want = []wire.ClassSupport{{SkilledVoices: 1, Clinics: 5}, {SkilledVoices: 1, Clinics: 5}, {Clinics: 5}, {}}
	if got := countSupport(slices.Values(list[3:]), 4); !slices.Equal(got, want) {
		t.Errorf("without: got %v, want %v", got, want)
	}
}

func TestSupportIsTheSameWhateverAFurtherClinicKnowsAndWhereverItIs(t *testing.T) {
	hospital := wire.Listed{Positives: []byte{7}, Quality: []byte{32}}
	clinic := wire.Listed{Pool: 1, Positives: []byte{4}, Quality: []byte{8}}
	for hospitals := range 4 {
		with := func(further wire.Listed) []wire.ClassSupport {
			return countSupport(slices.Values(append(slices.Repeat([]wire.Listed{hospital}, hospitals), clinic, further)), 1)
		}
		for _, pool := range []uint8{1, 2} {
			for _, weights := range [][]byte{{0, 0}, {0, 8}, {4, 0}, {1, 128}} {
				other := wire.Listed{Pool: pool, Positives: weights[:1], Quality: weights[1:]}
				if got, want := with(other), with(clinic); !slices.Equal(got, want) {
					t.Errorf("beside %d hospitals, %+v gives %v and not %v", hospitals, other, got, want)
				}
			}
		}
	}
}
