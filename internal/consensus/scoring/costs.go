package scoring

// atOnce is how many neighbouring offsets are tried together. That is mostly enough to show where a scale's cost is least.
const atOnce = 8

// costs are those of neighbouring offsets.
type costs [atOnce]uint64

// addPlainly adds scaledCostOf at the offsets from first on. All of those, the scale and the bins' values must be within their ranges.
func (c *costs) addPlainly(bins []bin, scale, first int, table *[2 * reach]uint64) {
	for half := 0; half < atOnce; half += 4 { // so that the sums stay in registers
		c0, c1, c2, c3 := c[half], c[half+1], c[half+2], c[half+3]
		for _, b := range bins {
			each, cases := table[reach+first+half+scaled(b.value, scale):][:4], uint64(b.cases)
			c0 += cases * each[0]
			c1 += cases * each[1]
			c2 += cases * each[2]
			c3 += cases * each[3]
		}
		c[half], c[half+1], c[half+2], c[half+3] = c0, c1, c2, c3
	}
}

// cheapest gives the first of them, if several cost the same.
func (c *costs) cheapest() (at int) {
	for i, cost := range c {
		if cost < c[at] {
			at = i
		}
	}
	return at
}
