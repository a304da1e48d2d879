package blend

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ

// accumulate is accumulatePortably, 32 values at a time where the processor can.
func accumulate(totals []uint64, values []byte, weight uint64) {
	if blocks := len(values) / 32; hasAVX512 && blocks > 0 {
		accumulateAVX512(&totals[:len(values)][0], &values[0], blocks, weight, &sigmoid)
		totals, values = totals[32*blocks:], values[32*blocks:]
	}
	accumulatePortably(totals, values, weight)
}

//go:noescape
func accumulateAVX512(totals *uint64, values *byte, blocks int, weight uint64, table *[256]uint16)
