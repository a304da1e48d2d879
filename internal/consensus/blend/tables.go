package blend

import "sync"

// decayTable is D of docs/reference/consensus.md.
var decayTable = [16]uint32{64, 67, 70, 73, 76, 79, 83, 87, 91, 95, 99, 103, 108, 112, 117, 123}

// sigmoid is S of docs/reference/consensus.md: the probability of value z is sigmoid[z+128] / 65535.
var sigmoid = [256]uint16{
	0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,
	0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,
	0, 0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 3,
	3, 3, 4, 4, 5, 6, 6, 7, 8, 9, 10, 12, 13, 15, 17, 19,
	22, 25, 28, 32, 36, 41, 47, 53, 60, 68, 77, 87, 98, 111, 126, 143,
	162, 184, 208, 236, 267, 302, 342, 387, 439, 497, 562, 636, 720, 815, 922, 1042,
	1179, 1332, 1506, 1701, 1921, 2168, 2446, 2758, 3108, 3500, 3938, 4427, 4971, 5577, 6249, 6992,
	7812, 8714, 9702, 10782, 11955, 13226, 14595, 16062, 17625, 19281, 21025, 22848, 24742, 26695, 28693, 30722,
	32768, 34813, 36842, 38840, 40793, 42687, 44510, 46254, 47910, 49473, 50940, 52309, 53580, 54753, 55833, 56821,
	57723, 58543, 59286, 59958, 60564, 61108, 61597, 62035, 62427, 62777, 63089, 63367, 63614, 63834, 64029, 64203,
	64356, 64493, 64613, 64720, 64815, 64899, 64973, 65038, 65096, 65148, 65193, 65233, 65268, 65299, 65327, 65351,
	65373, 65392, 65409, 65424, 65437, 65448, 65458, 65467, 65475, 65482, 65488, 65494, 65499, 65503, 65507, 65510,
	65513, 65516, 65518, 65520, 65522, 65523, 65525, 65526, 65527, 65528, 65529, 65529, 65530, 65531, 65531, 65532,
	65532, 65532, 65533, 65533, 65533, 65533, 65534, 65534, 65534, 65534, 65534, 65534, 65534, 65534, 65534, 65535,
	65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535,
	65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535, 65535,
}

// nearest maps a label to its compact form, biased.
var nearest = sync.OnceValue(func() *[1 << 16]byte {
	var table [1 << 16]byte
	// Ties go to the value nearest 0, so each half is walked outwards from 0, and only to get nearer.
	for _, step := range []int{-1, 1} {
		z := 0
		for label := int(sigmoid[128]); label >= 0 && label < len(table); label += step {
			for next := z + step; next >= -128 && next <= 127; next += step {
				gain := gap(z, label) - gap(next, label)
				if gain < 0 {
					break
				} else if gain > 0 {
					z = next
				}
			}
			table[label] = byte(z + 128)
		}
	}
	return &table
})

func gap(z, label int) int {
	d := int(sigmoid[z+128]) - label
	return max(d, -d)
}

// canonical maps a biased value to the compact form of its probability. The two differ only far out in the tails.
var canonical = sync.OnceValue(func() *[256]byte {
	var table [256]byte
	for value, probability := range sigmoid {
		table[value] = nearest()[probability]
	}
	return &table
})
