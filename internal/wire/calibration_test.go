package wire

import (
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestCalibrationsAreReadAsWrittenOrNotAtAll(t *testing.T) {
	want := []*Calibration{
		{ID: 1, Scale: []uint8{MinScale, MaxScale}, Offset: []int8{-128, 127}},
		{ID: MaxRevision, Scale: []uint8{IdentityScale, 9}, Offset: []int8{0, -1}},
	}
	encoded := AppendCalibrations(nil, 2, want)
	got, err := ParseCalibrations(encoded)
	if diff := cmp.Diff(want, got); err != nil || diff != "" {
		t.Fatalf("%v\n%s", err, diff)
	}
	for length := range encoded {
		if _, err := ParseCalibrations(encoded[:length]); err == nil {
			t.Errorf("the first %d bytes were taken for the whole", length)
		}
	}
	encoded[calibrationsHeaderBytes+calibrationIDBytes] = MaxScale + 1
	if _, err := ParseCalibrations(encoded); err == nil {
		t.Error("an impossible scale was accepted")
	}
}

func TestAListCarriesCalibrationsAndPools(t *testing.T) {
	want := &Version{Number: 2, Shape: Shape{Classes: 1, Items: 1}, Receipts: 2, Present: []byte{1}, Labels: []byte{}, HasList: true, List: []Listed{
		{Site: "hospital", Version: 1, Calibration: MaxRevision, Group: 15, Positives: []byte{7}, Quality: []byte{128}},
		{Site: "clinic", Version: 2, Pool: MaxPools, Positives: []byte{4}, Quality: []byte{0}},
	}}
	encoded := AppendVersion(nil, want)
	got, err := ParseVersion(encoded)
	if diff := cmp.Diff(want, got); err != nil || diff != "" || len(encoded) != want.EncodedBytes() {
		t.Fatalf("%d bytes, and %d were announced: %v\n%s", len(encoded), want.EncodedBytes(), err, diff)
	}
	encoded[2] = 1 // as a list was marked before it had these fields
	if _, err := ParseVersion(encoded); err == nil {
		t.Error("a list of the earlier layout was accepted")
	}
}
