package wire

// The limits of an exchange's audit labels.
const (
	MaxAuditItemsPerShard = 1024
	// MaxAuditLabels bounds the items times the classes.
	MaxAuditLabels = 1 << 22
)

// NotLabelled stands in an AuditChange or a validation set for a label that is not known.
const NotLabelled = 255

// AuditChange adds labels to an exchange's audit, or removes all of them. Repeating the same request is harmless.
type AuditChange struct {
	// Items has the number of each item in the reference set, from 0, in rising order.
	Items []uint64 `json:"items,omitempty"`
	// Labels is class-major, with a 0, a 1 or NotLabelled for each class and item. A known label replaces an earlier one.
	Labels []byte `json:"labels,omitempty"`
	Clear  bool   `json:"clear,omitempty"`
}

// MuteChange mutes a site in a class until further notice or, with Undo, ends any mute there.
type MuteChange struct {
	Class string `json:"class"`
	Undo  bool   `json:"undo,omitempty"`
	// ReachesUndone is set by the node, from level 2. The mute then goes on covering the receipts that are lost, or that a restore has undone.
	ReachesUndone bool `json:"reaches_undone,omitempty"`
}

// Who has muted a site.
const (
	MutedByOperator = "operator"
	MutedByAudit    = "audit"
)

// Mute says that a site's uploads do not count in a class.
type Mute struct {
	Class string `json:"class"`
	By    string `json:"by"`
	// UntilGeneration is the first in which new uploads count again. It is absent from an operator's mute.
	UntilGeneration uint32 `json:"until_generation,omitempty"`
}
