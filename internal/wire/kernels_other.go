//go:build !amd64

package wire

func (r *literalReader) advanceByTable(all *[lanes]lane) bool { return r.advancePortably(all) }

func addToEach(values []byte, addend byte) { addToEachPortably(values, addend) }
