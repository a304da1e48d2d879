package blend

import (
	"bytes"
	"slices"
	"sync"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/wire"
)

// No seal covers sums while they are being changed, and a bit that flips then would be sealed with them. So a node works
// out all labels twice, in separate memory, and uses them only if both agree. Each payload is still fetched only once.

// Twice is Blend, but fails with ErrChanged if a second blend differs.
func Twice(shape wire.Shape, halfLife uint32, rule wire.Rule, uploads []Upload, fetch Fetch) (*Labels, error) {
	return inStep(fetch, func(_ int, fetch Fetch) (*Labels, error) { return Blend(shape, halfLife, rule, uploads, fetch) })
}

// Twins have the methods of a Running, and fail with ErrChanged if two of those differ.
type Twins struct{ both [2]*Running }

// NewTwins is NewRunning.
func NewTwins(shape wire.Shape, halfLife uint32, rule wire.Rule) *Twins {
	return &Twins{[2]*Running{NewRunning(shape, halfLife, rule), NewRunning(shape, halfLife, rule)}}
}

// Bytes is about how much memory they hold.
func (t *Twins) Bytes() int64 { return t.both[0].Bytes() + t.both[1].Bytes() }

// WorkingBytes is about how much they need beside Bytes while they wait for payloads: each twin's scratch and tallies.
func (t *Twins) WorkingBytes() int64 {
	const fixed, perItem, perClass = 8 << 10, 1 + 2 + 8, 64 * seatCount
	shape := t.both[0].b.shape
	return 2 * int64(fixed+perItem*shape.Items+perClass*shape.Classes)
}

// IsFor says whether they were made for these settings.
func (t *Twins) IsFor(shape wire.Shape, halfLife uint32, rule wire.Rule) bool {
	return t.both[0].IsFor(shape, halfLife, rule)
}

// Release lets other blends use their memory.
func (t *Twins) Release() {
	t.both[0].Release()
	t.both[1].Release()
}

// Become is Running.Become.
func (t *Twins) Become(uploads []Upload, fetch Fetch) (*Labels, error) {
	return inStep(fetch, func(twin int, fetch Fetch) (*Labels, error) { return t.both[twin].Become(uploads, fetch) })
}

// Advance is Running.Advance.
func (t *Twins) Advance(left []uint32, uploads []Upload, fetch Fetch) (*Labels, error) {
	return inStep(fetch, func(twin int, fetch Fetch) (*Labels, error) { return t.both[twin].Advance(left, uploads, fetch) })
}

// A request is a call of a Fetch that is waiting for its twin's.
type request struct {
	digests []wire.Digest
	use     func(int, ...wire.Content)
	err     error
}

// inStep runs work for twins 0 and 1, which must ask for the same payloads in the same order.
func inStep(fetch Fetch, work func(twin int, fetch Fetch) (*Labels, error)) (*Labels, error) {
	var second *Labels
	var secondErr error
	next, stop := sched.Pull(func(yield func(*request) bool) {
		second, secondErr = work(1, func(digests []wire.Digest, use func(int, ...wire.Content)) error {
			r := &request{digests: digests, use: use, err: ErrChanged}
			yield(r)
			return r.err
		})
	})
	defer stop()
	first, err := work(0, func(digests []wire.Digest, use func(int, ...wire.Content)) error {
		r, asked := next()
		if !asked || !slices.Equal(r.digests, digests) {
			return ErrChanged
		}
		r.err = fetch(digests, func(first int, contents ...wire.Content) {
			use(first, contents...)
			r.use(first, contents...)
		})
		return r.err
	})
	if err != nil {
		return nil, err
	}
	// The seals are compared too, since the first labels are to be tested against theirs from now on.
	if _, asksMore := next(); asksMore || secondErr != nil || first.seal != second.seal || !bytes.Equal(first.Exact, second.Exact) {
		return nil, ErrChanged
	}
	spareLabels.Put(second)
	return first, nil
}

// spareLabels are those of second twins, which nobody has seen.
var spareLabels sync.Pool

// newExact returns memory that may hold anything.
func newExact(size int) []byte {
	if spare, ok := spareLabels.Get().(*Labels); ok && len(spare.Exact) == size {
		return spare.Exact
	}
	return make([]byte, size)
}
