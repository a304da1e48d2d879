package canonical

import (
	"bytes"
	"encoding/hex"
	"testing"
	"time"
)

// These bytes were worked out by hand from test/compat/README.md. If they change, nodes of two releases stop each other.
func TestTheEncodingIsTheDocumentedOne(t *testing.T) {
	type inner struct{ N uint8 }
	for want, v := range map[string]any{
		"01":             true,
		"ac02":           uint32(300),
		"03":             -2,
		"026869":         "hi",
		"02ff00":         []byte{0xff, 0},
		"0280ff":         [2]byte{0x80, 0xff},
		"0201ac02":       []uint64{1, 300},
		"02016102016201": map[string]uint8{"b": 1, "a": 2},
		"0407":           time.Unix(2, 7),
		"014100" + "0142" + "014e0500" + "00": struct {
			B     inner
			A     *uint32
			Empty inner
		}{B: inner{5}, A: new(uint32)},
	} {
		if got := hex.EncodeToString(Append(nil, v)); got != want {
			t.Errorf("%#v is encoded as %s, want %s", v, got, want)
		}
	}
}

func TestALaterReleaseMayRearrangeAStruct(t *testing.T) {
	type earlier struct {
		Name  string
		Count uint32
		List  []uint32
	}
	type Embedded struct {
		Total uint64 `hash:"Count"`
	}
	type later struct {
		Added struct{ Limit uint64 }
		List  []uint32
		Embedded
		Name     string
		Computed int `json:"-"`
		cached   int
	}
	before := Append(nil, earlier{Name: "ann", Count: 7})
	after := later{Name: "ann", Embedded: Embedded{Total: 7}, List: []uint32{}, Computed: 1, cached: 1}
	if !bytes.Equal(before, Append(nil, after)) {
		t.Error("the same values have another encoding")
	}
	after.Added.Limit = 1
	if bytes.Equal(before, Append(nil, after)) {
		t.Error("a value in a new field does not change the encoding")
	}
}
