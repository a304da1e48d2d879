package rule

import (
	"slices"
	"testing"
)

func receipt(pool, group int, positivesCode, quality, scale byte, offset, first, second int8) Receipt {
	return Receipt{Pool: pool, Group: group, Positives: []byte{positivesCode}, Quality: []byte{quality},
		Calibration: Calibration{scale, byte(offset)}, Values: []byte{byte(first), byte(second)}}
}

func TestTheWorkedExample(t *testing.T) {
	for name, c := range map[string]struct {
		codeOfB, codeOfC byte
		want             []int
	}{
		"as written": {7, 7, []int{6496, 50673}},
		// A, B and the clinics weigh 512, 64 and 132.
		"two hospitals have cases, so it is not split": {OneCase, 7, []int{8565, 46732}},
		// E sits out, and A, B and D weigh 256, 64 and 128.
		"one hospital has cases, so it is split": {OneCase, OneCase, []int{8953, 46129}},
	} {
		list := []Receipt{
			receipt(0, 0, 5, 32, 16, 0, -16, 8),
			receipt(0, 1, c.codeOfB, 64, 8, -20, 0, 63),
			receipt(0, 2, c.codeOfC, 8, 16, 0, 40, -40),
			receipt(1, 0, 4, 16, 16, 0, -8, 0),
			receipt(2, 0, 3, 0, 16, 0, -24, 16),
		}
		if got := Labels(list, 1, 2, 0)[0]; !slices.Equal(got, c.want) {
			t.Errorf("%s: the labels are %v; want %v", name, got, c.want)
		}
	}
}

// Each hospital says -z and then z, so its agreement is in proportion to z. All weigh the same.
func TestWhoIsDroppedAndSetAside(t *testing.T) {
	for name, c := range map[string]struct {
		z    []int8
		want []int
	}{
		"a third of the usual agreement is kept": {[]int8{32, 24, 16, 8}, []int{6462, 59073}},      // as 29, 24, 16 and 11
		"less is dropped and set aside":          {[]int8{32, 24, 16, 7}, []int{3462, 62073}},      // 29, 24 and 19
		"none of three is set aside":             {[]int8{24, 8, -8}, []int{14204, 51332}},         // 13 and 8
		"only the lowest of two is set aside":    {[]int8{24, 16, 8, -8, -16}, []int{9955, 55580}}, // 21, 16 and 8
		"neither of two equals is set aside":     {[]int8{24, 16, 8, -8, -8}, []int{13063, 52472}}, // 13, 13 and 8
	} {
		var list []Receipt
		for group, z := range c.z {
			list = append(list, receipt(0, group, 7, 32, 16, 0, -z, z))
		}
		if got := Labels(list, 1, 2, 0)[0]; !slices.Equal(got, c.want) {
			t.Errorf("%s: the labels are %v; want %v", name, got, c.want)
		}
	}
}

func TestAGroupOfHospitalsCountsOnceAgainstASplit(t *testing.T) {
	list := []Receipt{receipt(1, 0, 4, 32, 16, 0, 0, 0), receipt(2, 0, 4, 32, 16, 0, 0, 0)}
	for hospitals := 1; hospitals <= 17; hospitals++ {
		list = append(list, receipt(0, 0, 7, 0, 16, 0, 0, 0))
		names := voiceNames(list, 0)
		if split := names[0] != names[1]; split != (hospitals == 1 || hospitals == 17) {
			t.Errorf("with %d hospitals of one group, whether the class is split is %v", hospitals, split)
		}
	}
}

func TestYields(t *testing.T) {
	for _, c := range []struct {
		loss    int
		clinics []int
		want    bool
	}{
		{921, []int{990, 800, 900, 700, 950}, true},
		{920, []int{990, 800, 900, 700, 950}, false},
		{999, []int{700, 700, 700, 700}, false},
		{999, []int{700, 700, 700, NoLoss, NoLoss}, true},
		{999, []int{700, 700, 700, NoLoss, NoLoss, NoLoss}, false},
	} {
		if got := Yields(c.loss, c.clinics); got != c.want {
			t.Errorf("whether a loss of %d yields to %v is %v", c.loss, c.clinics, got)
		}
	}
}

// The model knows the first class, says the same of every item in the second, and the third has too few cases to be fitted.
func TestBlindness(t *testing.T) {
	halves := slices.Repeat([]byte{0, 1}, 10)
	truth := slices.Concat(halves, halves, make([]byte, 20))
	values := slices.Concat(slices.Repeat([]byte{0, 80}, 10), make([]byte, 40))
	_, _, blind := Score([]byte{1, 1, 1}, values, truth)
	if !slices.Equal(blind, []bool{false, true, false}) {
		t.Errorf("the model is blind in %v", blind)
	}
}
