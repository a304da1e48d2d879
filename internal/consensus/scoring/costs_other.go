//go:build !amd64

package scoring

func (c *costs) add(bins []bin, scale, first int, table *[2 * reach]uint64) {
	c.addPlainly(bins, scale, first, table)
}
