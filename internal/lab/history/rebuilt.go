package history

import (
	"bytes"
	"slices"
	"sync"
	"weak"

	"github.com/lanternway/logitx/internal/wire"
)

// A Reader is what the recorder remembers of one client: the list of each shard that it last recorded for it.
// The client's next list shares most of its memory with that one, and only the rest has to be looked at.
// The zero value is ready for use.
type Reader struct {
	last sync.Map // a *recordedList for each shard, which is guarded by the shard's lock
}

type recordedList struct {
	// rebuilt is weak, so that a client's limit on the memory for its lists holds.
	rebuilt weak.Pointer[wire.SharedList]
	list    List
	// entries has the index of each place's entry. A shard may list only a few of a large network's sites.
	entries map[uint32]uint32
	listed  indexSet
	// toggles counts the indexes in list and its bases, apart from those in the whole list that they end with.
	toggles int
}

// linesPerToggle bounds the work of getting a list's indexes back, by having the whole list written down now and then.
const linesPerToggle = 4

// rebuiltList records the whole of a list that a reader has rebuilt from changes. It compares the lists that the reader
// has held, and takes nothing from what the node said had changed. It needs the shard's lock.
func (r *Recorder) rebuiltList(reader *Reader, c Call, v *wire.Version) List {
	known, _ := reader.last.LoadOrStore(v.Shard, new(recordedList))
	last := known.(*recordedList)
	before := last.rebuilt.Value()
	if before == nil {
		before = new(wire.SharedList)
		*last = recordedList{entries: make(map[uint32]uint32, v.Shared.Len())}
	}
	toggled, ok := r.toggleDifferences(last, before, c, v)
	if !ok {
		*last = recordedList{}
		return r.wholeList(c, v, slices.Collect(v.Shared.Receipts()))
	}
	last.rebuilt = weak.Make(v.Shared)
	last.toggles += len(toggled)
	if linesPerToggle*last.toggles > v.Shared.Len() {
		last.list = NewList(last.listed.append(toggled[:0]))
		last.toggles = 0
	} else {
		last.list = last.list.toggled(toggled)
	}
	return last.list
}

// toggleDifferences brings the entries of a recorded list up to date, and returns those that have come or gone.
// It gives up on a list that no correct node sends and that a set cannot hold, such as one with a receipt in two places.
func (r *Recorder) toggleDifferences(last *recordedList, before *wire.SharedList, c Call, v *wire.Version) (toggled []uint32, ok bool) {
	l := &r.locks[v.Shard]
	l.scratch = l.scratch[:0]
	for place, line := range v.Shared.DifferencesFrom(before) {
		if gone, had := last.entries[place]; had {
			last.listed.toggle(gone)
			l.scratch = append(l.scratch, gone)
		}
		if len(line) == 0 {
			delete(last.entries, place)
			continue
		}
		index, known := r.entryOfLine(c, v, place, line)
		if !known || !last.listed.toggle(index) {
			return nil, false
		}
		last.entries[place] = index
		l.scratch = append(l.scratch, index)
	}
	return l.scratch, true
}

// A seenLine is a receipt in its binary form, with its index among the shard's entries.
type seenLine struct {
	line  []byte
	entry uint32
}

// entryOfLine is entryOf for a line in its binary form. Most are the very bytes that another reader has just had in their place.
func (r *Recorder) entryOfLine(c Call, v *wire.Version, place uint32, line []byte) (index uint32, ok bool) {
	l := &r.locks[v.Shard]
	last := l.lines[place]
	if bytes.Equal(last.line, line) {
		return last.entry, true
	}
	if index, ok = r.entryOf(c, v, new(wire.ParseLine(line))); ok {
		if l.lines == nil {
			l.lines = make(map[uint32]seenLine, v.Shared.Len())
		}
		l.lines[place] = seenLine{line: append(last.line[:0], line...), entry: index}
	}
	return index, ok
}
