package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

const (
	streamLane = "ledger/stream/2"
	// chunkBytes arrive within streamTimeout on a link of 0.15 Mbit/s.
	chunkBytes = 64 << 10
	// streamTimeout is longer than a link's, because much is lost with a stream.
	streamTimeout = 4 * time.Second
)

// Stream sends a header and a body of any length on a connection of their own. It returns
// nil once the other end has taken all of it without an error. ctx must end before Close is called.
// One read of the body may still be under way when it returns.
func (t *Transport) Stream(ctx context.Context, to roster.Address, header []byte, body io.Reader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body = newTrickle(ctx, body)
	c, _, err := t.dial(route{to, streamLane}, streamTimeout)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = c.Close() })
	answer := make(chan error, 1)
	go func() {
		answer <- awaitDone(c, streamTimeout)
		cancel()
	}()
	if err = writeFrame(c, header); err == nil {
		err = writeChunks(c, body)
	}
	if err != nil {
		_ = c.Close()
	}
	if refused := <-answer; refused != nil {
		return errors.Join(err, refused)
	}
	return nil
}

// writeChunks ends with an empty one, so that a cut stream cannot pass for a whole one.
func writeChunks(w io.Writer, body io.Reader) error {
	buffer := make([]byte, 4+chunkBytes)
	for {
		n, err := body.Read(buffer[4:])
		if n > 0 {
			binary.LittleEndian.PutUint32(buffer, uint32(n))
			if _, err := w.Write(buffer[:4+n]); err != nil {
				return err
			}
		}
		if err == io.EOF {
			return writeFrame(w, nil)
		} else if err != nil {
			return err
		}
	}
}

// AcceptStreams has take called for each stream. Its body ends with io.EOF only if it is whole.
func (t *Transport) AcceptStreams(take func(from roster.Address, header []byte, body io.Reader) error) {
	t.handle(streamLane, func(from roster.Address, c net.Conn) {
		result := make(chan error, 1)
		go func() {
			header, err := readFrame(c, nil)
			if err == nil {
				err = take(from, header, &chunkReader{conn: c})
			}
			result <- err
		}()
		// Pulses go on while the taker is slow, so that only a broken way ends the stream.
		ticker := time.NewTicker(pulseInterval)
		defer ticker.Stop()
		for {
			_, _ = c.Write([]byte{pulse})
			select {
			case <-ticker.C:
			case err := <-result:
				if err == nil {
					_, _ = c.Write([]byte{done})
				}
				return
			}
		}
	})
}

type chunkReader struct {
	conn         net.Conn
	buffer, rest []byte
	err          error
}

func (r *chunkReader) Read(p []byte) (int, error) {
	if len(r.rest) == 0 && r.err == nil {
		_ = r.conn.SetReadDeadline(time.Now().Add(streamTimeout))
		r.buffer, r.err = readFrame(r.conn, r.buffer)
		switch {
		case r.err == io.EOF:
			r.err = io.ErrUnexpectedEOF
		case r.err == nil && len(r.buffer) == 0:
			r.err = io.EOF
		case r.err == nil:
			r.rest = r.buffer
		}
	}
	if len(r.rest) == 0 {
		return 0, r.err
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
