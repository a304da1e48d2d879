package replica

import "github.com/lanternway/logitx/internal/ledger/timing"

// TickInterval is how often the host calls Tick. A host that stalls skips ticks, so
// that a busy machine does not take its own stall for its peers' silence.
const TickInterval = timing.Tick

// The timers of package timing, in ticks.
const (
	beatTicks        = int64(timing.Heartbeat / TickInterval)
	quorumTicks      = int64(timing.ElectionTimeout / TickInterval)
	staggerTicks     = int64(timing.Stagger / TickInterval)
	listenTicks      = int64(timing.Listen / TickInterval)
	undeliveredTicks = int64(timing.Undelivered / TickInterval)
	outdoneTicks     = int64(timing.Outdone / TickInterval)
	handoverTicks    = int64(timing.Handover / TickInterval)
	backoffTicks     = int64(timing.Backoff / TickInterval)
	hungTicks        = int64(timing.Stalled / TickInterval)
	reproposeTicks   = int64(timing.Repropose / TickInterval)
	rereadTicks      = int64(timing.Reread / TickInterval)
	stallTicks       = int64(timing.NoCommit / TickInterval)
	noContactTicks   = int64(timing.NoContact / TickInterval)
	overdueTicks     = int64(timing.NoContactByClock / TickInterval)
	lagTicks         = int64(timing.Lag / TickInterval)

	// unsettledTicks are to settling what stallTicks are to committing. Settling can take two syncs.
	unsettledTicks = 2 * stallTicks
	// mostMissedTicks keep one pause, however long, from making a node refuse before it could have heard from a leader.
	mostMissedTicks = overdueTicks - quorumTicks - 1
)
