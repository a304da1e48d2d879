package wire

// Status is the cluster as one node sees it.
type Status struct {
	// Node is the one that answered.
	Node string `json:"node"`
	// Readable is true if a sound majority has a leader.
	Readable bool `json:"readable"`
	// Serving is true if, besides, it has room for uploads.
	Serving bool `json:"serving"`
	// Healthy is true if, besides, every node is sound and has room, and none has long been missing a payload.
	Healthy bool   `json:"healthy"`
	Leader  string `json:"leader"`
	// Survives is how many more nodes may fail now or, if there are zones, how many zones. A full disk counts as failed.
	Survives int `json:"survives"`
	// Summary says all this in words.
	Summary   []string     `json:"summary"`
	Nodes     []NodeStatus `json:"nodes"`
	Exchanges []Exchange   `json:"exchanges"`
}

// States of a node.
const (
	NodeSound       = "sound"
	NodeWaiting     = "waiting"
	NodeCatchingUp  = "catching_up"
	NodeUnreachable = "unreachable"
)

// NodeStatus is what a node says of itself.
type NodeStatus struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Peer is where other nodes reach it.
	Peer  string `json:"peer"`
	State string `json:"state"`
	// Why explains any state but sound.
	Why     string `json:"why,omitempty"`
	Voter   bool   `json:"voter"`
	Leads   bool   `json:"leads"`
	Term    uint64 `json:"term"`
	Applied uint64 `json:"applied"`

	// Zone is empty if the cluster has none. Share is then 0, and otherwise the part of the shards that the node answers for.
	Zone  string  `json:"zone,omitempty"`
	Share float64 `json:"share,omitempty"`
	// Leaving is set on a node that has been removed from a zone, and must run until it is no longer listed.
	Leaving bool `json:"leaving,omitempty"`

	PayloadBytes int64 `json:"payload_bytes"`
	FreeBytes    int64 `json:"free_bytes"`
	// DiskFull is true while the node refuses to store uploads, and for 5 s after it has refused one.
	DiskFull        bool `json:"disk_full"`
	MissingPayloads int  `json:"missing_payloads"`
	// LostPayloads are those that every node has said it lacks, and that are still needed.
	LostPayloads int `json:"lost_payloads"`
	// RepairLagS is how long the oldest missing payload has been missing, counting only time spent sound, running and in touch.
	RepairLagS float64 `json:"repair_lag_s"`
	// MaxRepairLagS is the largest RepairLagS since the process started.
	MaxRepairLagS float64 `json:"max_repair_lag_s"`
}
