package transport

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

const (
	fetchLane = "ledger/fetch/2"
	// fetchTimeout is how long a peer may take to begin its answer, or to make room for more of one.
	fetchTimeout = 10 * time.Second
)

// Fetch is a stream in the other direction: it sends a request, and calls take with the header and the body that the
// peer answers. The body ends with io.EOF only if it is whole.
func (t *Transport) Fetch(from roster.Address, request []byte, take func(header []byte, body io.Reader) error) error {
	c, _, err := t.dial(route{from, fetchLane}, streamTimeout)
	if err != nil {
		return err
	}
	defer c.Close()
	defer context.AfterFunc(t.ctx, func() { _ = c.Close() })()
	_ = c.SetDeadline(time.Now().Add(fetchTimeout)) // if it is closed, the write says so
	if err := writeFrame(c, request); err != nil {
		return err
	}
	header, err := readFrame(c, nil)
	if err != nil {
		return err
	}
	return take(header, &chunkReader{conn: c})
}

// AcceptFetches has give called for each fetch. If it fails, the peer sees its connection end.
func (t *Transport) AcceptFetches(give func(request []byte) (header []byte, body io.ReadCloser, err error)) {
	t.handle(fetchLane, func(_ roster.Address, c net.Conn) {
		w := patientWriter{c}
		if _, err := w.Write([]byte{pulse}); err != nil {
			return
		}
		request, err := readFrame(c, nil)
		if err != nil {
			return
		}
		header, body, err := give(request)
		if err != nil {
			return
		}
		defer body.Close()
		if writeFrame(w, header) == nil {
			_ = writeChunks(w, body) // the peer reports a stream that was cut
		}
	})
}

// patientWriter fails a write that takes longer than fetchTimeout, however long the whole stream takes.
type patientWriter struct{ conn net.Conn }

func (w patientWriter) Write(b []byte) (int, error) {
	_ = w.conn.SetWriteDeadline(time.Now().Add(fetchTimeout)) // if it is closed, the write says so
	return w.conn.Write(b)
}
