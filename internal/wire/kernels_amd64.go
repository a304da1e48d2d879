package wire

import "golang.org/x/sys/cpu"

var hasKernels = cpu.X86.HasAVX2 && cpu.X86.HasBMI2

// advanceByTable is advancePortably. The assembly checks no bounds but the lanes' ends, which readInLanes has
// placed at least one load before the end of the input, and at most maxLaneBits after their starts.
func (r *literalReader) advanceByTable(all *[lanes]lane) bool {
	if !hasKernels {
		return r.advancePortably(all)
	}
	return advanceBMI2(r.input, &r.table, &r.laneValues, all)
}

func addToEach(values []byte, addend byte) {
	const registerBytes = 32
	if whole := len(values) - len(values)%registerBytes; hasKernels && whole > 0 {
		addToEachAVX2(values[:whole], addend)
		values = values[whole:]
	}
	addToEachPortably(values, addend)
}

//go:noescape
func advanceBMI2(input []byte, table *literalTable, values *[lanes][maxLaneBits]byte, all *[lanes]lane) bool

//go:noescape
func addToEachAVX2(values []byte, addend byte)
