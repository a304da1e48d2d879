package timing

import (
	"testing"
	"time"
)

func TestEveryWayOutOfAFaultFitsItsLimit(t *testing.T) {
	const (
		roundTrip = Heartbeat
		// A vote, the new leader's first commit, and a proposal's way to it and back.
		takeOver = 4 * roundTrip
		// The first candidate may have failed too, and each asks for pre-votes.
		election = Stagger + roundTrip + takeOver
		// TCP, TLS and the greeting.
		dial = 4 * roundTrip
	)
	for name, way := range map[string]struct{ takes, limit time.Duration }{
		"the leader is killed":                    {election, 1200 * time.Millisecond},
		"the leader falls silent":                 {ElectionTimeout + election, Resume},
		"the vote then splits":                    {ElectionTimeout + 2*election + 2*Stagger, Resume},
		"nobody refuses during an election":       {Heartbeat + ElectionTimeout + election, NoContact},
		"the leader's entries are lost":           {Undelivered + Outdone + election, Resume},
		"the leader's majority cannot write":      {Stalled + Heartbeat + Outdone + Handover + election, Resume},
		"the leader is slow and cannot hand over": {Stalled + Handover + election, Resume},
		"a connection dies with a proposal":       {max(DeadConnection+dial, Repropose) + takeOver, Resume},
		"a node that a majority needs starts":     {Listen + election + Replay, Resume},
		"the leader is asked to stop":             {roundTrip + takeOver, PlannedStop},
		"a node is cut off":                       {ElectionTimeout + NoContactByClock, Refuse},
		"no majority can write":                   {NoCommit + Heartbeat + NoContact, Refuse},
		"a handover ends before Raft aborts it":   {Handover, ElectionTimeout},
	} {
		if way.takes >= way.limit {
			t.Errorf("%s: that takes %v, and the limit is %v", name, way.takes, way.limit)
		}
	}
}
