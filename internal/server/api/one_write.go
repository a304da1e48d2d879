package api

import (
	"net/http"

	"github.com/lanternway/logitx/internal/network/guard"
)

// bufferedBytes of a body fit net/http's own buffer with their header, and so take one write anyway.
const bufferedBytes = 2 << 10

// writeBody sends the answer to a read with its header in one system call, if it is one piece.
// Any wait for a congested link comes before the first byte, so it holds nothing back.
func writeBody(w http.ResponseWriter, body []byte) {
	r, routed := w.(*response)
	if !routed || r.read == nil || len(body) <= bufferedBytes || len(body) > pieceBytes {
		_, _ = writeInPieces(w, w, body) // a client that has gone will ask again
		return
	}
	guard.Together(r.read, func() {
		if _, err := writeInPieces(w, w, body); err == nil {
			_ = http.NewResponseController(w).Flush()
		}
	})
}
