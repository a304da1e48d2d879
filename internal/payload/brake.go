package payload

import "time"

// On a disk with little room beyond its live payloads, uploads can replace them faster than compaction frees their space.
// Running into the reserve would refuse every upload until a segment had died, and then take them all again for a moment.
//
// So on the way there the store answers each upload's write later and later, although the write itself is done at once.
// A node admits only so many unanswered bytes, so the uploads slow down until they arrive as fast as space is freed.
// That needs no estimate of either rate. A disk that is filling with live payloads is not braked, since waiting gains nothing.
const (
	// maxBrake is less than the second after which clients and saves take a node for stalled.
	maxBrake = 800 * time.Millisecond
	// hardBrake is the delay from which reclaim takes even small gains, and admission should hold less than it usually must.
	hardBrake = 50 * time.Millisecond
	// leastDeadToBrake is the share of the files that must be unreferenced.
	leastDeadToBrake = leastGainWhenFull / 2
)

// Brake is by how much the answer to an upload's write is delayed now.
func (s *Store) Brake() time.Duration {
	sp := &s.space
	floor := sp.floors[forUpload].Load()
	headroom := sp.headroom(forUpload)
	if !sp.canFree.Load() || headroom >= floor || floor == 0 {
		return 0
	}
	// The cube leaves most of the headroom to dead payloads. The more of those a segment has, the less is copied to free it.
	used := 1 - float64(max(headroom, 0))/float64(floor)
	return time.Duration(used * used * used * float64(maxBrake))
}

// BrakesHard says whether the brake is what sets the rate of uploads.
func (s *Store) BrakesHard() bool { return s.Brake() >= hardBrake }

// AdmitsFewer says whether admission should hold less than usual. That is not so once the disk is full: uploads are then
// refused and not delayed, and holding few at a time would only make them queue for their refusals.
func (s *Store) AdmitsFewer() bool { return s.BrakesHard() && !s.space.full() }

// noteDeadSpace says whether there is anything to brake for.
func (s *Store) noteDeadSpace(all []*segment) {
	var sealedBytes, heldBytes int64
	for _, g := range all {
		if g.sealed.Load() {
			sealedBytes += g.recordBytes
			heldBytes += g.heldBytes.Load()
		}
	}
	s.space.canFree.Store(float64(heldBytes) < (1-leastDeadToBrake)*float64(sealedBytes))
}

// answer reports the outcome of a call, after the brake if it has stored uploads.
func (s *Store) answer(c *call) {
	if failure := c.failure.Load(); failure != nil {
		c.done(*failure)
	} else if delay := max(s.Brake(), s.preloads.pace(c.uploadBytes)); delay > time.Millisecond && c.uploadBytes > 0 {
		time.AfterFunc(delay, func() { c.done(nil) })
	} else {
		c.done(nil)
	}
}
