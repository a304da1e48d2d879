package wire

import (
	"slices"
	"sync"

	"github.com/lanternway/logitx/internal/base/rice"
)

// RowsHeader on the response to uploads says that the node asks for them as Rows. Release 0.3 refuses those as malformed,
// so a client that gets that answer to Rows sends the upload again as Packed.
const RowsHeader = "Logitx-Rows"

// RowsHeadroom is how many of a content's values lie unused before a body that has been kept, at least.
const RowsHeadroom = 14

var rowEncoders = sync.Pool{New: func() any { return new(rice.Encoder) }}

func appendRows(dst, values []byte, classes int) []byte {
	encoder := rowEncoders.Get().(*rice.Encoder)
	defer rowEncoders.Put(encoder)
	for row := range slices.Chunk(values, len(values)/classes) {
		dst = encoder.Append(dst, row)
	}
	return dst
}

func readRows(values, rows []byte, classes int) *Refusal {
	roomy := borrowBody(len(values) + rice.Slack)
	defer returnBody(roomy)
	if !rice.DecodeCanonicalRows(*roomy, classes, len(values)/classes, rows) {
		return RefuseRows()
	}
	copy(values, *roomy)
	return nil
}

// RefuseRows is for a frame whose Rows cannot be read.
func RefuseRows() *Refusal {
	return Refuse(Malformed, "the values are not one whole and canonical row for each class")
}
