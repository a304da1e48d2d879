package replicate

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
)

// NoRoom means that the items in some partitions cannot be saved, and could be if no disk were full. Save the others again.
type NoRoom struct {
	Partitions ledger.Partitions
	// Full and Out name the owners of those partitions that cannot count: those that are out are silent or not healthy.
	Full, Out []string
}

func (e *NoRoom) Error() string {
	why := fmt.Sprintf("too few nodes can store it: there is no room on %s", strings.Join(e.Full, ", "))
	if len(e.Out) > 0 {
		why += fmt.Sprintf("; down or catching up: %s", strings.Join(e.Out, ", "))
	}
	return why
}

func (e *NoRoom) Unwrap() error { return payload.ErrDiskFull }

// noRoom is nil while there is something to wait for. The ledger does not notice a full disk, so without this
// a Save beside one would wait out its time for a node that is down. A node that is only slow is waited for,
// and so is one that seems silent unless trustSilence is set.
func (s *saving) noRoom(m *ledger.Membership, synced []uint64, trustSilence bool) *NoRoom {
	if !s.anyFull() {
		return nil
	}
	var able, full []uint64
	for _, h := range s.holders {
		if h.full {
			full = append(full, h.Replica)
		} else if slices.Contains(synced, h.Replica) || !h.unhealthy && (!trustSilence || s.hears(h.Member)) {
			able = append(able, h.Replica)
		}
	}
	e := &NoRoom{Partitions: s.partitions.And(m.Uncovered(able)).Without(m.Uncovered(slices.Concat(able, full)))}
	if e.Partitions.IsZero() {
		return nil
	}
	for _, h := range s.holders {
		switch {
		case h.Kept().And(e.Partitions).IsZero():
		case h.full:
			e.Full = append(e.Full, h.Name)
		case !slices.Contains(able, h.Replica):
			e.Out = append(e.Out, h.Name)
		}
	}
	return e
}
