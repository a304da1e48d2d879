package copies

import "testing"

func TestEveryGroupHasABareMajorityAsItsFirstChoiceAndTheSeatsShareTheRest(t *testing.T) {
	const groups = 4000
	for seats := 1; seats <= 7; seats++ {
		// A zone of this many nodes gives one of them every such group.
		for stride := 1; stride <= 5; stride++ {
			extras := make([]int, seats)
			for group := range groups {
				chosen := 0
				for number := range seats {
					if (seat{number, seats}).isExtra(uint32(group * stride)) {
						extras[number]++
					} else {
						chosen++
					}
				}
				if chosen != seats/2+1 {
					t.Fatalf("%d of %d seats are the first choice of group %d", chosen, seats, group*stride)
				}
			}
			fair := groups * (seats - seats/2 - 1) / seats
			for number, got := range extras {
				if got < fair*98/100 || got > fair*102/100 {
					t.Errorf("seat %d of %d is extra for %d groups, where %d would be fair", number, seats, got, fair)
				}
			}
		}
	}
}
