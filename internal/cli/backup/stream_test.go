package backup

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestAStreamHoldsItsEndBackAndLosesNothing(t *testing.T) {
	whole := make([]byte, 10*heldBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(whole)
	var out bytes.Buffer
	w := &laggingWriter{to: &out}
	for rest := whole; len(rest) > 0; {
		n, _ := w.Write(rest[:min(len(rest), 1+rand.IntN(heldBytes))])
		rest = rest[n:]
		if w.begun.Load() != (out.Len() > 0) || w.begun.Load() && len(w.held) < heldBytes {
			t.Fatalf("%d bytes have passed, and %d are held", out.Len(), len(w.held))
		}
	}
	if !w.begun.Load() || !bytes.Equal(append(out.Bytes(), w.held...), whole) {
		t.Error("the stream has other bytes than were written")
	}
}
