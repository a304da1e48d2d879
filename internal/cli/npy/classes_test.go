package npy

import (
	"slices"
	"testing"
)

func TestClassNumbersBecomeOneLabelForEachClass(t *testing.T) {
	vector := func(dtype, data string) []byte {
		header := "{'descr': '" + dtype + "', 'fortran_order': False, 'shape': (2,), }"
		return slices.Concat([]byte("\x93NUMPY\x01\x00"), []byte{byte(len(header)), 0}, []byte(header+data))
	}
	for _, file := range [][]byte{vector("|u1", "\x02\x00"), vector("<i2", "\x02\x00\x00\x00"), vector(">i2", "\x00\x02\x00\x00")} {
		labels, err := ClassNumbers(file, 3)
		if !IsVector(file) || err != nil || !slices.Equal(labels, []byte{0, 1, 0, 0, 1, 0}) {
			t.Errorf("%q gives %v, %v", file, labels, err)
		}
	}
	for what, file := range map[string][]byte{
		"a negative class": vector("|i1", "\xff\x00"), "a class that is too high": vector("<u2", "\x2c\x01\x00\x00"),
		"floats": vector("<f2", "\x00\x00\x00\x00"), "a short file": vector("|u1", "\x00"),
	} {
		if _, err := ClassNumbers(file, 300); err == nil {
			t.Errorf("%s is accepted", what)
		}
	}
}
