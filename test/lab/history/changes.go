package history

import (
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Change is an operator's request to change the exchange. Each is sent only after the one before has been confirmed.
type Change struct {
	Call
	// Generation is the exchange's in the answer.
	Generation uint32
	wire.ExchangeChange
}

// FirstClasses is how many the exchange was created with.
func (h *Header) FirstClasses() int { return len(h.Exchange.Classes) - h.LaterClasses }

// ShapeOf is that of a site's uploads.
func (h *Header) ShapeOf(site uint32) wire.Shape {
	shape := h.Shape()
	if h.LaterClasses > 0 && !h.Sites[site].HasLaterClasses {
		shape.Classes = h.FirstClasses()
	}
	return shape
}

// Change records an operator's request, and the description that it was answered with.
func (r *Recorder) Change(c Call, change wire.ExchangeChange, answer wire.Exchange, err error) {
	c.Outcome = OK
	if err != nil {
		c.Outcome = r.failure(c, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Changes = append(r.record.Changes, Change{c, answer.Generation.Generation, change})
}

// A record gives every version all the classes that the exchange ends up with. Those that it lacked are missing, and every
// receipt abstains from them. So it is the Recorder which sees to it that a shard's versions never lose or change their classes.

// widths has a shard's last version that was read without the later classes, and the first with them, or 0.
type widths struct{ lastWithout, firstWith uint64 }

// fitsShape says whether a version can have the shape that it has.
func (r *Recorder) fitsShape(v *wire.Version) bool {
	h := &r.record.Header
	if h.LaterClasses == 0 || v.Shape.Items != h.Shape().Items {
		return v.Shape == h.Shape()
	}
	l := &r.locks[v.Shard]
	l.Lock()
	defer l.Unlock()
	w := l.widths
	switch v.Shape.Classes {
	case h.FirstClasses():
		w.lastWithout = max(w.lastWithout, v.Number)
	case len(h.Exchange.Classes):
		if w.firstWith == 0 || v.Number < w.firstWith {
			w.firstWith = v.Number
		}
	default:
		return false
	}
	if w.firstWith != 0 && w.firstWith <= w.lastWithout {
		return false
	}
	l.widths = w
	return true
}

// withZeros gives at least n bytes. It does not modify b.
func withZeros(b []byte, n int) []byte {
	if len(b) >= n {
		return b
	}
	return slices.Concat(b, make([]byte, n-len(b)))
}

// compactOfZero is the compact label of a missing class: the byte of -95, as docs/reference/consensus.md has it.
const compactOfZero = 256 - 95
