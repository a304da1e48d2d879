package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
)

// Stream writes a backup to w, which cannot take anything back. Its end, with the checksum, follows only once all of it has been
// checked, so whatever a failure leaves there is not taken for a whole backup.
func Stream(ctx context.Context, c *client.Client, w io.Writer, timeout time.Duration, allowMissing bool) (Summary, error) {
	out := &laggingWriter{to: w}
	s, err := fetch(client.WithLastTry(ctx, out.begun.Load), c, timeout, allowMissing, func() (io.Writer, error) {
		if out.begun.Load() {
			return nil, errors.New("the backup broke off, and a stream cannot begin again\nNext: repeat the command")
		}
		out.held = out.held[:0]
		return out, nil
	})
	if err == nil {
		_, err = w.Write(out.held)
	}
	if err != nil && out.begun.Load() {
		err = fmt.Errorf("what was written is not a whole backup: %w", err)
	}
	return s, err
}

// heldBytes covers a backup's end. It also lets a backup begin again if the first node fails early.
const heldBytes = 1 << 20

// laggingWriter passes on all but the last heldBytes or more.
type laggingWriter struct {
	to    io.Writer
	held  []byte
	begun atomic.Bool
}

func (w *laggingWriter) Write(b []byte) (int, error) {
	w.held = append(w.held, b...)
	if len(w.held) < 4*heldBytes {
		return len(b), nil
	}
	w.begun.Store(true)
	// The node's answer is not read during a write, so one that takes long on a slow pipe would have the node give up.
	passed := min(len(w.held)-heldBytes, len(b))
	if _, err := w.to.Write(w.held[:passed]); err != nil {
		return 0, err
	}
	w.held = w.held[passed:]
	return len(b), nil
}
