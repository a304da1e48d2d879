package readpath

import (
	"time"

	"github.com/lanternway/logitx/internal/consensus/blend"
)

// restsAfter is the time between two reads from which a shard's sums are kept once and not twice. Copying them then takes
// a small part of that time, whatever their size.
const restsAfter = 500 * time.Millisecond

// isReadOften is given the version of a shard that was read before, or nil.
func isReadOften(last *sharedVersion) bool { return last != nil && last.age() < restsAfter }

// shrink makes sums ready to be kept, unless their shard is read often.
// It returns nil if a bit has flipped in them. The labels that they have just given are right all the same, since both twins gave those.
func (p *Path) shrink(shard uint32, sums *blend.Twins, last *sharedVersion) *blend.Twins {
	if sums == nil || isReadOften(last) {
		return sums
	}
	// On a cold store the hospitals' payloads might have to come from the disk.
	if err := sums.Rest(p.cold.on.Load() || p.cache.hasRoomForSums()); err != nil {
		p.ReportBadMemory(shard)
		return nil
	}
	return sums
}
