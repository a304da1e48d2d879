package transport

import (
	"context"
	"io"
	"time"
)

// The sender of a snapshot checks its whole state before it gives the last bytes, which can take far longer than
// streamTimeout. A receiver that gave up then would do so every time. The format has no pulse in this direction,
// so some bytes are held back, and one of them goes out whenever the body has been silent for a while.
const (
	trickleEvery = streamTimeout / 4
	// heldBytes last for ten minutes.
	heldBytes = int(10 * time.Minute / trickleEvery)
)

// A trickle reads a body, and once that has given anything is never silent for longer than trickleEvery.
type trickle struct {
	ctx    context.Context
	pieces <-chan piece
	held   []byte
	err    error
}

type piece struct {
	data []byte
	err  error
}

// newTrickle waits for the body's first bytes. The body is read until ctx ends, and one read may outlast that.
func newTrickle(ctx context.Context, body io.Reader) *trickle {
	pieces := make(chan piece)
	go func() {
		for err := error(nil); err == nil && ctx.Err() == nil; {
			buffer := make([]byte, chunkBytes)
			var n int
			n, err = body.Read(buffer)
			select {
			case pieces <- piece{buffer[:n], err}:
			case <-ctx.Done():
			}
		}
	}()
	t := &trickle{ctx: ctx, pieces: pieces}
	t.await(nil)
	return t
}

// await takes the next piece, unless tooLong comes first.
func (t *trickle) await(tooLong <-chan time.Time) (came bool) {
	select {
	case p := <-t.pieces:
		t.held = append(t.held, p.data...)
		t.err = p.err
	case <-t.ctx.Done():
		t.err = t.ctx.Err()
	case <-tooLong:
		return false
	}
	return true
}

func (t *trickle) Read(b []byte) (int, error) {
	tooLong := time.After(trickleEvery)
	for t.err == nil && len(t.held) <= heldBytes && t.await(tooLong) {
	}
	ready := t.held
	switch {
	case t.err == nil:
		ready = ready[:min(max(len(ready)-heldBytes, 1), len(ready))]
	case len(ready) == 0:
		return 0, t.err
	}
	n := copy(b, ready)
	t.held = t.held[n:]
	return n, nil
}
