package rice

// Each function here gives the assembly the whole registers of a row, and its portable twin the rest.

// inRegisters is how many of a row's values the assembly takes. It may be 0.
func inRegisters(row []byte) int {
	if !hasAVX2 {
		return 0
	}
	return len(row) - len(row)%avx2Values
}

func survey(row []byte, first uint8) (differences uint64, biasedSum int) {
	whole := inRegisters(row)
	if whole > 0 {
		differences, biasedSum = surveyAVX2(row[:whole], first)
	}
	moreDifferences, moreSum := surveyPortably(row[whole:], first)
	return differences | moreDifferences, biasedSum + moreSum
}

func fold(row []byte, h header) (total int) {
	whole := inRegisters(row)
	if whole > 0 {
		total = foldAVX2(row[:whole], h.centre, h.step)
	}
	return total + foldPortably(row[whole:], h)
}

func fillPlane(plane, row []byte, bit uint8) {
	whole := inRegisters(row)
	if whole > 0 {
		fillPlaneAVX2(plane[:whole/groupValues], row[:whole], bit)
	}
	fillPlanePortably(plane[whole/groupValues:], row[whole:], bit)
}

func codeQuotients(codes []uint64, row []byte, width uint8) {
	whole := inRegisters(row)
	if whole > 0 {
		codeQuotientsAVX2(codes[:whole/groupValues], row[:whole], width)
	}
	codeQuotientsPortably(codes[whole/groupValues:], row[whole:], width)
}

func (c *cursor) putCodes(dst []byte, codes []uint64) (count int) {
	if hasAVX2 {
		count = putCodesAMD64(c, dst, codes)
	}
	return count + c.putCodesPortably(dst, codes[count:])
}

// putCodesAMD64 also stops where dst has no room for a store.
//
//go:noescape
func putCodesAMD64(c *cursor, dst []byte, codes []uint64) (count int)

//go:noescape
func surveyAVX2(row []byte, first uint8) (differences uint64, biasedSum int)

//go:noescape
func foldAVX2(row []byte, centre, step uint8) (total int)

//go:noescape
func fillPlaneAVX2(plane, row []byte, bit uint8)

//go:noescape
func codeQuotientsAVX2(codes []uint64, row []byte, width uint8)
