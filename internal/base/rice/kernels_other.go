//go:build !amd64

package rice

func decodeBody(dst []byte, groups int, body []byte, h header, canonical bool) (rest []byte, ok bool) {
	return decodeBodyInSteps(dst, groups, body, h, canonical)
}

func merge(row, planes []byte, h header) { mergePortably(row, planes, h, 0) }

func readQuotients(dst []byte, count int, packed []byte) (rest []byte, ok bool) {
	return readQuotientsPortably(dst, count, packed, 0)
}

func survey(row []byte, first uint8) (differences uint64, biasedSum int) {
	return surveyPortably(row, first)
}

func fold(row []byte, h header) (total int) { return foldPortably(row, h) }

func fillPlane(plane, row []byte, bit uint8) { fillPlanePortably(plane, row, bit) }

func codeQuotients(codes []uint64, row []byte, width uint8) { codeQuotientsPortably(codes, row, width) }

func (c *cursor) putCodes(dst []byte, codes []uint64) int { return c.putCodesPortably(dst, codes) }

func (p *prediction) add(values []byte, start, count int, step uint8) {
	p.addPortably(values[start:][:count], values, step)
}
