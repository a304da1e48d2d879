package rice

import "golang.org/x/sys/cpu"

var (
	hasAVX2  = cpu.X86.HasAVX2
	hasVBMI2 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512GFNI && cpu.X86.HasBMI2
)

// These are the widths of the registers.
const avx2Values, avx512Values = 32, 64

// The assembly checks no bounds, so each function here first cuts its slices to the length that the assembly may touch.

// decodeBody is decodeBodyInSteps. The body has all of its planes.
func decodeBody(dst []byte, groups int, body []byte, h header, canonical bool) (rest []byte, ok bool) {
	count := groups * groupValues
	if !hasVBMI2 || count < avx512Values {
		return decodeBodyInSteps(dst, groups, body, h, canonical)
	}
	codes := body[int(h.width)*groups:]
	read, seen, sum := decodeBodyVBMI2(&dst[:count+avx512Values][0], groups, body, h.centre, h.step, h.width)
	if read == 0 || canonical && !(quotientSurvey{seen, sum}).areCanonical(count, codes[:read], h) {
		return nil, false
	}
	return codes[read:], true
}

// decodeBodyVBMI2 returns how many bytes the quotients take, or 0 if they are cut short, and their survey.
//
//go:noescape
func decodeBodyVBMI2(dst *byte, groups int, body []byte, centre, step, width uint8) (read int, seen uint64, sum int)

// readQuotients fills dst with count quotients, and returns what follows them.
func readQuotients(dst []byte, count int, packed []byte) (rest []byte, ok bool) {
	if count == 0 {
		return readQuotientsPortably(dst, count, packed, 0)
	}
	filled, read, zeros := readQuotientsAMD64(dst[:count+groupValues], count, packed, &unary)
	if filled >= count {
		return packed[read:], true
	}
	return readQuotientsPortably(dst[filled:], count-filled, packed[read:], zeros)
}

// readQuotientsAMD64 reads four bytes at a time. It stops early where fewer are left, or the first three could hold the last quotient.
//
//go:noescape
func readQuotientsAMD64(dst []byte, count int, packed []byte, table *[256]unaryByte) (filled, read int, zeros uint8)

// merge turns a row's quotients into its values.
func merge(row, planes []byte, h header) {
	groups := len(row) / groupValues
	whole := len(row) - len(row)%avx2Values
	if !hasAVX2 || whole == 0 {
		mergePortably(row, planes, h, 0)
		return
	}
	mergeAVX2(row[:whole], planes[:int(h.width)*groups], groups, h.centre, h.step)
	mergePortably(row, planes, h, whole/groupValues)
}

//go:noescape
func mergeAVX2(row, planes []byte, planeBytes int, centre, step uint8)

// add adds the prediction to the count values from start on. It may change up to a register beyond them.
func (p *prediction) add(values []byte, start, count int, step uint8) {
	if !hasAVX2 {
		p.addPortably(values[start:][:count], values, step)
		return
	}
	whole := (count + avx2Values - 1) / avx2Values * avx2Values
	addPredictionAVX2(values[start:][:whole], values, p, uint16(uint8(0xff)<<step))
}

// addPredictionAVX2 needs rows that begin before the one that it changes.
//
//go:noescape
func addPredictionAVX2(row, values []byte, p *prediction, mask uint16)
