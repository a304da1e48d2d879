package payload

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lanternway/logitx/internal/base/memory"
)

// Compaction, erasure and sorting all write again what is still needed of some segments, in the order of its groups.
// The table points at a copy only once that is synced, and a segment is dropped only once the table no longer points at it.
// So a rewrite may stop anywhere. A crash leaves two copies of some payloads, either of which will do.

// A rewrite says how the work is done.
type rewrite struct {
	// read runs each read of the disk. It returns false to end the rewrite.
	read func(do func()) bool
	// write is given the next records, of about writeBytes, and returns once they are synced.
	// It must call describe under Store.reclaiming, and hold that until the sync.
	write      func(describe func() []described) error
	writeBytes int64
}

// liveIn sweeps a sealed segment, and gives the records that the table still points at. It needs Store.reclaiming.
func (s *Store) liveIn(g *segment) (live []located) {
	s.sweep(g)
	for _, r := range s.recordsOf(g) {
		if e := s.table.get(&r.digest); e.isAt(g, r.offset) {
			live = append(live, located{digest: r.digest, entry: e})
		}
	}
	return live
}

// rewrite stops reading at a record that the disk will not give. Its segment stays, with what has not been copied.
func (s *Store) rewrite(live []located, how rewrite) {
	if len(live) == 0 {
		return
	}
	reserved, err := memory.Reserve(int(stretch(live).bytes())) // on the heap it would linger, erased payloads and all
	if err != nil {
		return
	}
	defer memory.Unmap(reserved)
	room := reserved
	for _, st := range stretchesOf(live) {
		if !how.read(func() { err = s.readToRewrite(st, room) }) {
			return
		}
		if err != nil {
			break
		}
		room = room[st.bytes():]
	}
	slices.SortStableFunc(live, func(a, b located) int {
		return cmp.Or(cmp.Compare(a.exchange, b.exchange), cmp.Compare(a.group, b.group))
	})
	for len(live) > 0 {
		count := 1
		for bytes := live[0].bytes(); count < len(live) && bytes+live[count].bytes() <= how.writeBytes; count++ {
			bytes += live[count].bytes()
		}
		if how.write(func() []described { return s.describeMoved(live[:count]) }) != nil {
			return
		}
		live = live[count:]
	}
}

// readToRewrite leaves no data for a record that has moved or is damaged.
func (s *Store) readToRewrite(st stretch, room []byte) (failure error) {
	g := s.segments.get(st[0].segment)
	if g == nil {
		return nil
	}
	s.inTurn(g, func() { g.readStretch(st, room) })
	s.compareStretch(st)
	for i := range st {
		r := &st[i]
		data := room[:r.bytes()]
		room = room[len(data):]
		if r.isGood() {
			continue
		}
		r.data = nil
		if failure != nil { // a disk can take seconds to give up on a sector
			continue
		}
		if err := s.read(g, r.digest, r.offset, data); err == nil {
			r.data = data
		} else if !errors.Is(err, errMoved) {
			failure = err
		}
	}
	return failure
}

// describeMoved leaves out the records that have moved or died since they were read.
func (s *Store) describeMoved(records []located) (moved []described) {
	for i := range records {
		r := &records[i]
		e := s.table.get(&r.digest)
		if r.data == nil || e.segment != r.segment || e.offset != r.offset {
			continue
		}
		d := describeItem(&Item{Digest: r.digest, Group: r.group, Data: r.data[headerBytes:]}, e.stamp)
		d.moved, d.matchesDigest = true, r.matchesDigest
		// The old checksum is tested after the new one has been made, so the new one covers no bit that has flipped.
		if r.isIn(r.data) {
			moved = append(moved, d)
		}
	}
	return moved
}

// compact rewrites a segment at once, among the uploads, and says whether it is now dead. It needs Store.reclaiming.
func (s *Store) compact(g *segment) bool {
	if !s.space.admits(g.placedBytes.Load(), forCompaction) {
		return false
	}
	how := rewrite{writeBytes: chunkBytes}
	if s.space.tight() { // uploads would otherwise take the disk from the work that they are about to wait for
		how.writeBytes = 4 * chunkBytes
	}
	how.read = func(do func()) bool {
		do()
		return s.ctx.Err() == nil
	}
	how.write = func(describe func() []described) error {
		records := describe()
		if len(records) == 0 {
			return nil
		}
		for i := range records {
			s.compactedBytes.Add(int64(records[i].bytes()))
		}
		return wait(func(done func(error)) error {
			return s.enqueueRecords(records, &call{done: done}, forCompaction, s.waitForRoom(s.ctx))
		})
	}
	s.rewrite(s.liveIn(g), how)
	return g.isEmpty()
}
