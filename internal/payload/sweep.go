package payload

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/base/multisha"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// A standard disk moves skippedBytes in the time of one more operation, so a shorter gap is read through.
	skippedBytes = 40 << 10
	// stretchesAtOnce of stretchBytes keep a standard disk busy beside other reads, and keep it from a receipt's sync for 16 ms.
	stretchBytes    = 512 << 10
	stretchesAtOnce = 4
	// A list's sums are far larger than a payload, so a sweep gathers windowBytesPerList before it has them brought from memory.
	windowBytesPerList = 32 << 10
	mostWindowBytes    = 96 << 20
	// SweepBytes is the most that a sweep's payloads take: one window is read while another is used.
	SweepBytes = 2 * mostWindowBytes
	// usedTogether is how many payloads are unpacked, hashed and used in one piece of work.
	usedTogether = 2 * multisha.Lanes
)

var errChangedInUse = errors.New("a payload has changed in memory while it was used")

// A Sweep reads the payloads of many lists in the order in which they lie on the disk.
type Sweep struct {
	Lists [][]wire.Digest
	// Use is called serially, with indices that rise, and contents that are valid only during the call.
	Use func(list int, indices []int, contents []wire.Content)
	// Work runs the use of some payloads, and may wait first. Its error ends the sweep.
	Work func(work func()) error
}

// A want is a payload of a sweep, and where it lay when the sweep began.
type want struct{ segment, offset, bytes, list, index uint32 }

// A window has the records of some wants.
type window struct {
	found  []found
	memory []byte
}

type found struct {
	want
	// record is nil if it could not be read.
	record []byte
}

// Sweep passes over any payload that it cannot give. An ordinary read finds out why.
// After an error, what has been given is not to be trusted.
func (s *Store) Sweep(ctx context.Context, sweep Sweep) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	filled := make(chan *window)
	go func() {
		defer close(filled)
		var windows [2]window // by the time that one is taken, the other has been used
		wants := s.locate(sweep.Lists)
		for turn := 0; len(wants) > 0 && ctx.Err() == nil; turn++ {
			w := &windows[turn%len(windows)]
			wants = w.layOut(wants, min(max(len(sweep.Lists)*windowBytesPerList, 4*stretchesAtOnce*stretchBytes), mostWindowBytes))
			s.readWindow(ctx, w)
			select {
			case filled <- w:
			case <-ctx.Done():
			}
		}
	}()
	for {
		var w *window
		select {
		case w = <-filled:
		case <-ctx.Done(): // a disk that hangs must not keep the node from stopping
		}
		if w == nil {
			return ctx.Err()
		}
		if err := s.useWindow(ctx, &sweep, w); err != nil {
			return err
		}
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

// layOut gives memory to as many of the first wants as fit, and to at least one. It returns the others.
func (w *window) layOut(wants []want, mostBytes int) (rest []want) {
	count, bytes := 1, int(wants[0].bytes)
	for ; count < len(wants) && bytes+int(wants[count].bytes) <= mostBytes; count++ {
		bytes += int(wants[count].bytes)
	}
	if count < len(wants) {
		bytes = max(bytes, mostBytes) // so that it serves the later windows too
	}
	w.memory = slices.Grow(w.memory[:0], bytes)[:bytes]
	w.found = w.found[:0]
	free := w.memory
	for _, wanted := range wants[:count] {
		w.found = append(w.found, found{wanted, free[:wanted.bytes]})
		free = free[wanted.bytes:]
	}
	return wants[count:]
}

func (s *Store) readWindow(ctx context.Context, w *window) {
	var reads errgroup.Group
	reads.SetLimit(stretchesAtOnce)
	for rest := w.found; len(rest) > 0; {
		stretch := rest[:stretchLength(rest)]
		rest = rest[len(stretch):]
		reads.Go(func() error {
			if ctx.Err() != nil || !s.readStretch(stretch) {
				for i := range stretch {
					stretch[i].record = nil
				}
			}
			return nil
		})
	}
	_ = reads.Wait() // none fails
}

// stretchLength is how many of the first records one operation should read.
func stretchLength(records []found) int {
	first := records[0]
	for count := 1; count < len(records); count++ {
		last, next := records[count-1], records[count]
		if next.segment != first.segment || next.offset > last.offset+last.bytes+skippedBytes || next.offset+next.bytes > first.offset+stretchBytes {
			return count
		}
	}
	return len(records)
}

func (s *Store) readStretch(stretch []found) (ok bool) {
	first, last := stretch[0], stretch[len(stretch)-1]
	g := s.segments.get(first.segment)
	if g == nil {
		return false
	}
	memory := newBatch(0)
	defer memory.Release()
	bytes := memory.take(int(last.offset + last.bytes - first.offset))
	g.readers.RLock()
	defer g.readers.RUnlock()
	if g.reader == nil {
		return false
	}
	if n, _ := g.reader.ReadAt(bytes, int64(first.offset)); n != len(bytes) {
		return false
	}
	for _, f := range stretch {
		copy(f.record, bytes[f.offset-first.offset:])
	}
	return true
}

func (s *Store) useWindow(ctx context.Context, sweep *Sweep, w *window) error {
	slices.SortFunc(w.found, func(a, b found) int { return cmp.Or(cmp.Compare(a.list, b.list), cmp.Compare(a.index, b.index)) })
	for some := range slices.Chunk(w.found, usedTogether) {
		intact := false
		if err := cmp.Or(sweep.Work(func() { intact = s.useTogether(sweep, some) }), ctx.Err()); err != nil || !intact {
			return cmp.Or(err, errChangedInUse)
		}
	}
	return nil
}

// useTogether compares each payload with its digest, since after a restart none has been.
func (s *Store) useTogether(sweep *Sweep, some []found) (intact bool) {
	b := newBatch(len(some))
	defer b.Release()
	contents := make([][]byte, len(some))
	for i, f := range some {
		if f.record == nil {
			continue
		}
		if content, seal, ok := b.open(f.record); ok {
			contents[i], b.checksums[i] = content, seal
		}
	}
	return b.Use(func([]wire.Content) {
		var indices []int
		var matching []wire.Content
		for i, digest := range multisha.Sum(contents) {
			f := some[i]
			if contents[i] != nil && digest == sweep.Lists[f.list][f.index] && s.noteMatch(digest, f.segment, f.offset, b.checksums[i].checksum) {
				indices, matching = append(indices, int(f.index)), append(matching, contents[i])
			}
			if endsItsList := i+1 == len(some) || some[i+1].list != f.list; endsItsList && len(indices) > 0 {
				sweep.Use(int(f.list), indices, matching)
				indices, matching = indices[:0], matching[:0]
			}
		}
	})
}
