package prediction

import "golang.org/x/sys/cpu"

const lanes = 16

// extremes is extremesPlainly. Every node goes through a model's predictions while it applies the next score, under the state's lock.
func extremes(values []byte) (lowest, highest int8) {
	if !cpu.X86.HasSSE41 || len(values) < lanes {
		return extremesPlainly(values)
	}
	var ofLanes [2 * lanes]byte
	extremesSSE41(&ofLanes, values)
	return extremesPlainly(ofLanes[:])
}

// extremesSSE41 gives the lowest value of each lane, and then the highest.
//
//go:noescape
func extremesSSE41(ofLanes *[2 * lanes]byte, values []byte)
