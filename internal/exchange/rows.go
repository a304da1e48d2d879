package exchange

const rowsPerChunk = 1 << 11

// Rows is a list that grows without moving. Growing a slice of some hundred thousand rows would
// stop the ledger for a tenth of a second.
type Rows[T any] struct {
	chunks []*[rowsPerChunk]T
	n      int
}

// Add appends a row.
func (r *Rows[T]) Add(row T) {
	if r.n == len(r.chunks)*rowsPerChunk {
		r.chunks = append(r.chunks, new([rowsPerChunk]T))
	}
	r.n++
	*r.At(r.n - 1) = row
}

// At gives row i.
func (r *Rows[T]) At(i int) *T { return &r.chunks[i/rowsPerChunk][i%rowsPerChunk] }

// Len is the number of rows.
func (r *Rows[T]) Len() int { return r.n }

// emptied reuses r's memory, but lets go of what a burst has left: after a large expiry, hundreds of megabytes.
func (r *Rows[T]) emptied() Rows[T] {
	keep := min(len(r.chunks), 3*r.n/rowsPerChunk+1)
	clear(r.chunks[keep:])
	return Rows[T]{chunks: r.chunks[:keep]}
}
