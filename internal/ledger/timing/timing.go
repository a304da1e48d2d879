// Package timing has the timers between nodes. Each follows from the heartbeat or from a promised limit,
// and the package's test adds them up along each way out of a fault.
package timing

import "time"

// The promises.
const (
	// Resume is how soon a majority gives receipts again after a minority has failed.
	Resume = 3 * time.Second
	// Refuse is how soon a node that is cut off refuses its clients.
	Refuse = 5 * time.Second
	// PlannedStop is the longest that a site waits because a node is asked to stop.
	PlannedStop = time.Second
)

// How often a node acts.
const (
	// Heartbeat lies between a leader's heartbeats, and between each node's reports to the others.
	// It is also the longest round trip between nodes for which the promises are worked out.
	Heartbeat = 100 * time.Millisecond
	// Tick is the step of a replica's clock, and of the probes of health.
	Tick = Heartbeat / 2
	// Pulse is how often each end of an idle connection shows that it is there.
	Pulse = DeadConnection / 6
)

// Who leads.
const (
	// ElectionTimeout of silence ends a follower's loyalty, and a leader's term.
	ElectionTimeout = 7 * Heartbeat
	// Stagger lies between the turns of two candidates, and is more than a round trip.
	Stagger = 2 * Heartbeat
	// Listen is how long a node that has just started waits for a word from every member before it stands for election.
	Listen = Resume / 3
	// Undelivered is how long a leader's entries or snapshot may get nowhere before their receiver is out of its reach.
	Undelivered = 5 * Heartbeat
	// Outdone is how long another voter must be fitter than the leader before the lead moves. Reports are a few heartbeats old.
	Outdone = 5 * Heartbeat
	// Handover is how long a leader tries to bring its successor up to date.
	Handover = PlannedStop / 2
	// Backoff is how long a node stays reluctant after giving up the lead. It bounds how often the lead can move,
	// in case it is the lead itself that makes a node slow.
	Backoff = Refuse
)

// How long a receipt takes.
const (
	// TripsPerReceipt is how many round trips between nodes it needs. The times below come on top of those.
	TripsPerReceipt = 4
	// QueueAim is how long admission lets uploads queue inside a cluster that is saturated.
	QueueAim = 2 * Heartbeat
	// Late is a queue that admission has failed to prevent, so that something other than uploads must give way.
	Late = QueueAim * 3 / 2
)

// When to give up.
const (
	// Stalled is how long a disk may take over a write before the others plan without it.
	Stalled = Resume / 3
	// DeadConnection is how long a connection may bring nothing before it is dialled again. TCP alone would take minutes.
	DeadConnection = Resume / 2
	// Repropose is when a proposal is taken to have vanished with its connection.
	Repropose = DeadConnection
	// Reread is the same for a read, which costs little to repeat.
	Reread = 5 * Heartbeat
	// NoCommit is how long a leader may commit nothing, with entries waiting, and still say that it serves.
	NoCommit = Refuse / 2
	// NoContact without a leader that serves turns waiting into refusing. It outlasts an election.
	NoContact = Refuse * 2 / 5
	// NoContactByClock stands in for NoContact on a node that is kept from running, and so skips ticks.
	NoContactByClock = Refuse / 2
	// Replay is how long a node that starts may have to spend on applying its own log again.
	Replay = Resume / 3
	// Lag is how far a node's state may be behind the leader's before the node refuses.
	Lag = Resume
)

// LeastBytesPerS is the narrowest link for which the promises are worked out: 8 Mbit/s.
const LeastBytesPerS = 1000 << 10
