package ledger

import "slices"

// Member is one node.
type Member struct {
	Name   string
	Peer   string // host:port for other nodes
	Public string // https://host:port for clients
	// Replica names the node's disk. A node that lost anything it had synced gets a new one.
	Replica uint64
	// Voter is false for a node that is still catching up under this replica id.
	Voter bool
	// Replaces is the node's former replica, which keeps its seat among the voters,
	// and holds nothing, until this one has caught up.
	Replaces uint64
}

// Membership lists the nodes, each name once. It is never modified.
type Membership struct {
	// Epoch rises with every change of members, and with every readmission of a
	// node that could not show its disk to be current.
	Epoch   uint64
	Members []Member
}

// IsMajority says whether the replicas are a majority of the voters.
func (m *Membership) IsMajority(replicas []uint64) bool {
	seats, held := 0, 0
	for _, member := range m.Members {
		if member.Voter || member.Replaces != 0 {
			seats++
		}
		if member.Voter && slices.Contains(replicas, member.Replica) {
			held++
		}
	}
	return 2*held > seats
}
