package npy

import (
	"encoding/binary"
	"fmt"
	"strings"
)

// Header begins a table whose rows follow, one after another. dtype is as NumPy writes it, such as "<f4".
func Header(dtype string, rows, columns int) []byte {
	const magic, align = "\x93NUMPY\x01\x00", 64
	text := fmt.Sprintf("{'descr': '%s', 'fortran_order': False, 'shape': (%d, %d), }", dtype, rows, columns)
	text += strings.Repeat(" ", align-1-(len(magic)+2+len(text))%align) + "\n"
	return append(binary.LittleEndian.AppendUint16([]byte(magic), uint16(len(text))), text...)
}
