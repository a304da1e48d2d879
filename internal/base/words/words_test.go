package words

import "testing"

func TestOnlyOneIsSingular(t *testing.T) {
	for _, c := range [][2]string{
		{Count(0, "clinic"), "0 clinics"},
		{Count(1, "clinic"), "1 clinic"},
		{Count(uint64(21), "live upload"), "21 live uploads"},
		{CountAs(1, "version follows", "versions follow"), "1 version follows"},
		{CountAs(uint32(2), "entry", "entries"), "2 entries"},
	} {
		if c[0] != c[1] {
			t.Errorf("got %q, want %q", c[0], c[1])
		}
	}
}
