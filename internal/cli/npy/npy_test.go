package npy

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"testing"
)

func file(dtype, order, shape string, values any) []byte {
	header := fmt.Sprintf("{'descr': '%s', 'fortran_order': %s, 'shape': %s, }    \n", dtype, order, shape)
	b := append(binary.LittleEndian.AppendUint16([]byte("\x93NUMPY\x01\x00"), uint16(len(header))), header...)
	var endian binary.ByteOrder = binary.LittleEndian
	if dtype[0] == '>' {
		endian = binary.BigEndian
	}
	b, _ = binary.Append(b, endian, values)
	return b
}

func TestEveryTypeGivesTheSameLabels(t *testing.T) {
	want := []byte{1, 1, 0, 0, 1, 0} // of three items by two classes: [[1 0] [1 1] [0 0]]
	for dtype, values := range map[string]any{
		"|b1": []bool{true, false, true, true, false, false},
		"|u1": []uint8{1, 0, 1, 1, 0, 0},
		">i2": []int16{1, 0, 1, 1, 0, 0},
		"<i8": []int64{1, 0, 1, 1, 0, 0},
		"<f2": []uint16{0x3c00, 0, 0x3c00, 0x3c00, 0x8000, 0},
		"<f4": []float32{1, 0, 1, 1, 0, 0},
		">f8": []float64{1, 0, 1, 1, math.Copysign(0, -1), 0},
	} {
		if got, err := Labels(file(dtype, "False", "(3, 2)", values), 2); !bytes.Equal(got, want) {
			t.Errorf("%s: got %v, %v", dtype, got, err)
		}
	}
	if got, err := Labels(file("|u1", "True", "(3, 2)", want), 2); !bytes.Equal(got, want) {
		t.Errorf("Fortran order: got %v, %v", got, err)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for want, b := range map[string][]byte{
		"not a .npy":          []byte("PK\x03\x04 an .npz is a zip"),
		"'shape': (2, 3)":     file("|u1", "False", "(2, 3)", make([]byte, 6)),
		"'shape': (6,)":       file("|u1", "False", "(6,)", make([]byte, 6)),
		"'descr': '|O'":       file("|O", "False", "(3, 2)", make([]byte, 6)),
		"cut short":           file("<i4", "False", "(3, 2)", make([]byte, 6)),
		"[1, 0] is neither 0": file("|i1", "False", "(2, 2)", []int8{0, 1, -1, 0}),
		"[0, 1] is neither 0": file("<f4", "False", "(1, 2)", []float32{0, 0.5}),
	} {
		if _, err := Labels(b, 2); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func FuzzLabels(f *testing.F) {
	f.Add(file("<f4", "False", "(1, 2)", []float32{0, 1}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if labels, err := Labels(b, 2); err == nil && len(bytes.Trim(labels, "\x00\x01")) > 0 {
			t.Errorf("labels %v", labels)
		}
	})
}
