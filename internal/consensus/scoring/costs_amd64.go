package scoring

import "golang.org/x/sys/cpu"

// add is addPlainly, for bins in ascending order. It is most of a fit.
func (c *costs) add(bins []bin, scale, first int, table *[2 * reach]uint64) {
	if !cpu.X86.HasAVX2 || len(bins) == 0 {
		c.addPlainly(bins, scale, first, table)
		return
	}
	_ = table[reach+first+scaled(bins[0].value, scale) : reach+first+scaled(bins[len(bins)-1].value, scale)+atOnce] // all that it reads
	addCostsAVX2(c, bins, scale, &table[reach+first])
}

// addCostsAVX2 takes the table's entry for the value 0 at the first offset. Every entry fits 32 bits.
//
//go:noescape
func addCostsAVX2(c *costs, bins []bin, scale int, ofZero *uint64)
