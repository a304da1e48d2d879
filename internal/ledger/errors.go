package ledger

import "errors"

// After any of these a proposal's outcome is unknown: it may yet be applied.
var (
	// ErrNoQuorum means that this node has no contact with a leader that has a majority.
	ErrNoQuorum = errors.New("no contact with a majority of the nodes")
	// ErrFenced means that this node has not shown its disk to be current, nor caught up.
	ErrFenced = errors.New("this node has not caught up yet")
	// ErrDiverged means that this node's log or state differs from a peer's, and that no majority is on its side.
	ErrDiverged = errors.New("this node differs from another")
	// ErrUnknown means that this node did not see the command applied.
	ErrUnknown = errors.New("the outcome is unknown")
	// ErrClosed means that the ledger has been closed.
	ErrClosed = errors.New("the ledger is closed")
)
