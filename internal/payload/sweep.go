package payload

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lanternway/logitx/internal/base/multisha"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// A standard disk moves skippedBytes in the time of one more operation, so a shorter gap is read through.
	skippedBytes = 40 << 10
	// stretchBytes keep a standard disk from a receipt's sync for 4 ms.
	stretchBytes = 512 << 10
	// stretchesAhead keep the disk busy while the payloads are used.
	stretchesAhead = 32
)

var errChangedInUse = errors.New("a payload has changed in memory while it was used")

// A Sweep reads the payloads of many lists in the order in which they lie on the disk.
type Sweep struct {
	Lists [][]wire.Digest
	// Use is called serially, with a content that is valid only during the call.
	Use func(list, index int, content wire.Content)
	// Work runs the use of each stretch of the disk, and may wait first. Its error ends the sweep.
	Work func(work func()) error
}

// A want is a payload of a sweep, and where it lay when the sweep began.
type want struct{ segment, offset, bytes, list, index uint32 }

// A stretch has some wants that lie close together, and the bytes from the first to the last. It has none if it could not be read.
type stretch struct {
	wants  []want
	memory *Batch
	bytes  []byte
}

// Sweep returns, for each list, the indices of the payloads that it could not give. An ordinary read finds out why.
// After an error, what has been given is not to be trusted.
func (s *Store) Sweep(ctx context.Context, sweep Sweep) (missed [][]int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stretches := make(chan stretch, stretchesAhead)
	go func() {
		defer close(stretches)
		for wants := s.locate(sweep.Lists); len(wants) > 0 && ctx.Err() == nil; {
			next := s.readStretch(wants)
			wants = wants[len(next.wants):]
			select {
			case stretches <- next:
			case <-ctx.Done():
			}
		}
	}()
	missed = make([][]int, len(sweep.Lists))
	for {
		var next stretch
		select {
		case next = <-stretches:
		case <-ctx.Done(): // a disk that hangs must not keep the node from stopping
		}
		if next.wants == nil {
			return missed, ctx.Err()
		}
		intact := false
		if err := sweep.Work(func() { intact = s.useStretch(&sweep, next, missed) }); err != nil || !intact {
			return nil, cmp.Or(err, errChangedInUse)
		}
		next.memory.Release()
	}
}

func (s *Store) locate(lists [][]wire.Digest) []want {
	count := 0
	for _, digests := range lists {
		count += len(digests)
	}
	wants := make([]want, 0, count)
	var entries []entry
	for list, digests := range lists {
		entries = s.table.appendAll(entries[:0], digests)
		for index, e := range entries {
			wants = append(wants, want{e.segment, e.offset, uint32(e.bytes()), uint32(list), uint32(index)})
		}
	}
	slices.SortFunc(wants, func(a, b want) int {
		return cmp.Or(cmp.Compare(a.segment, b.segment), cmp.Compare(a.offset, b.offset))
	})
	return wants
}

// readStretch reads as many of the first wants as one operation should.
func (s *Store) readStretch(wants []want) stretch {
	first := wants[0]
	count, end := 1, first.offset+first.bytes
	for _, w := range wants[1:] {
		if w.segment != first.segment || w.offset > end+skippedBytes || w.offset+w.bytes > first.offset+stretchBytes {
			break
		}
		count++
		end = w.offset + w.bytes
	}
	read := stretch{wants: wants[:count], memory: newBatch(0)}
	g := s.segments.get(first.segment)
	if g == nil {
		return read
	}
	g.readers.RLock()
	defer g.readers.RUnlock()
	if g.reader != nil {
		bytes := read.memory.take(int(end - first.offset))
		if n, _ := g.reader.ReadAt(bytes, int64(first.offset)); n == len(bytes) {
			read.bytes = bytes
		}
	}
	return read
}

// useStretch compares each payload with its digest, since after a restart none has been.
func (s *Store) useStretch(sweep *Sweep, from stretch, missed [][]int) (intact bool) {
	for wants := range slices.Chunk(from.wants, multisha.Lanes) {
		b := newBatch(len(wants))
		contents := make([][]byte, len(wants))
		for i := 0; from.bytes != nil && i < len(wants); i++ {
			if content, seal, ok := b.open(from.bytes[wants[i].offset-from.wants[0].offset:][:wants[i].bytes]); ok {
				contents[i], b.seals[i] = content, seal
			}
		}
		intact := b.Use(func([]wire.Content) {
			for i, digest := range multisha.Sum(contents) {
				w := wants[i]
				if contents[i] != nil && digest == sweep.Lists[w.list][w.index] && s.noteMatch(digest, w.segment, w.offset) {
					sweep.Use(int(w.list), int(w.index), contents[i])
				} else {
					missed[w.list] = append(missed[w.list], int(w.index))
				}
			}
		})
		b.Release()
		if !intact {
			return false
		}
	}
	return true
}
