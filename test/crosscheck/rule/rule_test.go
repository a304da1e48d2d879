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
		if got := Labels(0, list, 1, 2, 0)[0]; !slices.Equal(got, c.want) {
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
		if got := Labels(0, list, 1, 2, 0)[0]; !slices.Equal(got, c.want) {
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

// The comment on each case has the means that docs/reference/consensus.md leads to. A hospital's pool is 0.
func TestTrimming(t *testing.T) {
	type site struct {
		pool, positivesCode, quality byte
		offset, first, second        int8
	}
	for name, c := range map[string]struct {
		sites []site
		want  []int
	}{
		// mean((256, 8, 256, 64), (-20, -16, -16, -20)) and mean((256, 8, 256, 64), (8, 8, 4, 4))
		"the worked example": {
			[]site{{1, 4, 32, 0, -24, 8}, {1, 4, 0, 0, -16, 16}, {2, 4, 32, 0, 127, -128}, {2, 3, 16, 0, -20, 4}}, []int{6255, 44010},
		},
		// mean((3), (0)) and mean((3), (8))
		"three clinics all get the median": {
			[]site{{1, 1, 1, 0, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 1, 1, 0, 127, -128}}, []int{32768, 47910},
		},
		// mean((3), (4)) and mean((3), (8))
		"the bounds are of calibrated values": {
			[]site{{1, 1, 1, 12, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 1, 1, 0, 127, -128}}, []int{40793, 47910},
		},
		// mean((3), (0)) and mean((3), (8))
		"a clinic that abstains sets no bound": {
			[]site{{1, 1, 1, 0, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 1, 1, 0, 127, -128}, {1, 0, 1, 0, 127, 127}}, []int{32768, 47910},
		},
		// mean((1026), (0)) and mean((1026), (8))
		"weights do not move the bounds": {
			[]site{{1, 1, 1, 0, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 4, 128, 0, 127, -128}}, []int{32768, 47910},
		},
		// mean((2, 2), (127, 0)) and mean((2, 2), (-128, 0))
		"two equal extremes both stay": {
			[]site{{1, 1, 1, 0, 127, -128}, {1, 1, 1, 0, 127, -128}, {1, 1, 1, 0, 0, 0}, {1, 1, 1, 0, 0, 0}}, []int{49152, 16384},
		},
		// mean((1, 1, 1), (-8, 0, 127)) and mean((1, 1, 1), (16, 8, -128))
		"two skilled clinics are too few": {
			[]site{{1, 1, 1, 0, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 1, 0, 0, 127, -128}}, []int{38643, 35211},
		},
		// mean((1, 1, 1), (-8, 0, 127)) and mean((1, 1, 1), (16, 8, -128))
		"a skilled clinic that abstains is no third": {
			[]site{{1, 1, 1, 0, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 1, 0, 0, 127, -128}, {1, 0, 1, 0, 0, 0}}, []int{38643, 35211},
		},
		// mean((1, 1, 1, 1), (-8, 0, 127, 40)) and mean((1, 1, 1, 1), (16, 8, -128, -8))
		"a skilled hospital is no third": {
			[]site{{1, 1, 1, 0, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 1, 0, 0, 127, -128}, {0, 1, 1, 0, 40, -8}}, []int{45256, 30815},
		},
		// mean((3, 1), (0, 40)) and mean((3, 1), (8, -8))
		"a hospital sets no bound and is not changed": {
			[]site{{1, 1, 1, 0, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 1, 1, 0, 127, -128}, {0, 1, 1, 0, 40, -8}}, []int{40850, 40339},
		},
		// mean((1, 1, 1), (-21, -16, -11)) and mean((1, 1, 1), (21, 16, 11))
		"three skilled pools only vote": {
			[]site{{1, 1, 1, 0, -24, 24}, {2, 1, 1, 0, -16, 16}, {3, 1, 1, 0, -8, 8}}, []int{8488, 57047},
		},
		// mean((2, 1, 1), (-13, -8, -8)) and mean((2, 1, 1), (13, 8, 8))
		"two skilled pools are trimmed, and vote with a third": {
			[]site{{1, 1, 1, 0, -24, 24}, {1, 1, 1, 0, -16, 16}, {2, 1, 1, 0, -8, 8}, {3, 1, 0, 0, 0, 0}}, []int{14204, 51332},
		},
		// mean((3, 2, 2), (-16, -16, -11)) and mean((3, 2, 2), (16, 16, 11))
		"three pools are one voice beside two hospitals, of which one is skilled": {
			[]site{{1, 1, 1, 0, -24, 24}, {2, 1, 1, 0, -16, 16}, {3, 1, 1, 0, 127, -128}, {0, 2, 1, 0, -16, 16}, {0, 2, 0, 0, -8, 8}}, []int{9359, 56176},
		},
		// mean((3, 2, 2), (-4, -13, -8)) and mean((3, 2, 2), (4, 13, 8))
		"that voice is not trimmed if both are skilled": {
			[]site{{1, 1, 1, 0, -24, 24}, {2, 1, 1, 0, -16, 16}, {3, 1, 1, 0, 127, -128}, {0, 2, 1, 0, -16, 16}, {0, 2, 1, 0, -8, 8}}, []int{18720, 46815},
		},
	} {
		var list []Receipt
		for _, s := range c.sites {
			list = append(list, receipt(int(s.pool), 0, s.positivesCode, s.quality, 16, s.offset, s.first, s.second))
		}
		if got := Labels(0, list, 1, 2, 0)[0]; !slices.Equal(got, c.want) {
			t.Errorf("%s: the labels are %v; want %v", name, got, c.want)
		}
	}
}

// There are 20 items, and the positive ones come first. The offset moves until the model expects one case more or
// fewer than there are: 20 / (1 + exp(18/8)) is about 2, for example.
func TestAnOffsetAlone(t *testing.T) {
	const items = 20
	for name, c := range map[string]struct {
		positivesCode byte
		cases         int
		// The model says first of the first two items, and rest of the others.
		first, rest, want int8
	}{
		"one positive case":               {1, 1, 0, 0, -18},
		"four positive cases":             {1, 4, 0, 0, -9},
		"one negative case":               {1, 19, 0, 0, 18},
		"four negative cases":             {1, 16, 0, 0, 9},
		"no positive case":                {1, 0, 0, 0, -24},
		"no negative case":                {1, 20, 0, 0, 24},
		"the model abstains":              {0, 1, 0, 0, 0},
		"the model expects the one case":  {1, 1, -24, -24, 0},
		"the model expects too few":       {1, 4, -64, -64, 50},
		"the lowest offset is not enough": {1, 1, 127, 127, -128},
		// From 95 up L rises by exactly 8192 a step, which is just what a step costs.
		"the offsets from -32 to 0 are equally good": {1, 1, 127, -128, -32},
		"the offsets from 0 to 33 are equally good":  {1, 1, -128, -128, 0},
	} {
		truth := append(slices.Repeat([]byte{1}, c.cases), make([]byte, items-c.cases)...)
		values := append([]byte{byte(c.first), byte(c.first)}, slices.Repeat([]byte{byte(c.rest)}, items-2)...)
		calibration, losses, blind := Score([]byte{c.positivesCode}, values, truth)
		if !slices.Equal(calibration, Calibration{16, byte(c.want)}) || ClinicLoss(losses[0]) != 1000 || blind[0] {
			t.Errorf("%s: the calibration is %v, the loss %v and blindness %v; want the offset %d", name, calibration, losses, blind, c.want)
		}
	}
}

// A fitted class pays nothing for its offset, so the model comes to expect all five cases, and it is judged there.
func TestFiveCasesAreFitted(t *testing.T) {
	calibration, _, blind := Score([]byte{1}, make([]byte, 20), append(slices.Repeat([]byte{1}, 5), make([]byte, 15)...))
	if offset := int8(calibration[1]); offset != -9 || !blind[0] {
		t.Errorf("the offset is %d, and blindness %v", offset, blind)
	}
}
