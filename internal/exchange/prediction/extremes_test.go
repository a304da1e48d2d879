package prediction

import (
	"bytes"
	"testing"
)

func TestExtremesAreFoundInEveryPlace(t *testing.T) {
	for length := 2; length < 70; length++ {
		for low := range length {
			// The bytes around the values must not count.
			values := bytes.Repeat([]byte{0x80, 0x7f}, 60)[20 : 20+length]
			clear(values)
			values[low], values[(low+1)%length] = 0x90, 100
			if lowest, highest := extremes(values); lowest != -112 || highest != 100 {
				t.Fatalf("%x has the extremes %d and %d", values, lowest, highest)
			}
		}
	}
}
