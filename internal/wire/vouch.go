package wire

// Vouch tells one node that its disk has not been put back to an earlier state. Unless confirmed, it only asks whether that would be accepted.
type Vouch struct {
	Confirm bool `json:"confirm"`
	// Proof is that of an Override.
	Proof Digest `json:"proof,omitzero"`
	// Moved adds that the node's files, which are copies, were only moved while it was stopped.
	Moved bool `json:"moved,omitempty"`
	// Torn accepts that the broken end which the node has dropped from its log may have had receipts.
	Torn bool `json:"torn,omitempty"`
	// Stopped adds that these nodes have stopped or restarted since this one last shut down.
	Stopped []string `json:"stopped,omitempty"`
}

// VouchPlan answers a Vouch.
type VouchPlan struct {
	Node string `json:"node"`
	// Needed is false if the node waits for nothing that a vouch would end. Nothing has then been done.
	Needed bool `json:"needed"`
	// Excused names the nodes that it goes on without.
	Excused []string `json:"excused,omitempty"`
}
