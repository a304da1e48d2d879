//go:build !amd64

package rice

func merge(row, planes []byte, h header) { mergePortably(row, planes, h, 0) }

func readQuotients(dst []byte, count int, packed []byte) (rest []byte, ok bool) {
	return readQuotientsPortably(dst, count, packed, 0)
}
