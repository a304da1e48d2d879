package wire

// Activity is what the nodes that could be reached have lately done. Each remembers only since its start.
type Activity struct {
	// Points cover every exchange, StepS apart, the oldest first.
	StepS  float64 `json:"step_s"`
	Points []Point `json:"points"`
	// Sites has those of one exchange that have been heard from, by name.
	Sites map[string]Contact `json:"sites"`
}

// Point is one step of an Activity. A wait runs from an upload's arrival at a node to its receipt.
type Point struct {
	ReceiptsPerS float64 `json:"receipts_per_s"`
	RefusalsPerS float64 `json:"refusals_per_s"`
	ReadsPerS    float64 `json:"reads_per_s"`
	P50Ms        float64 `json:"p50_ms"`
	P99Ms        float64 `json:"p99_ms"`
}

// Contact is when a site was last heard from, and how often it has been refused.
type Contact struct {
	AgoS     float64           `json:"ago_s"`
	Refusals map[Reason]uint64 `json:"refusals"`
}

// Coverage says who is on each shard of an exchange.
type Coverage struct {
	Generation
	// Sites, Hospitals and Newest have, for each shard, its live receipts, those of them from hospitals,
	// and the latest generation of their models.
	Sites     []uint32 `json:"sites"`
	Hospitals []uint32 `json:"hospitals"`
	Newest    []uint32 `json:"newest"`
	// Voices is by site name, and leaves out sites with no live receipt.
	Voices map[string]Voice `json:"voices"`
}

// Voice is one site's part in the consensus.
type Voice struct {
	Shards uint32 `json:"shards"`
	// Positives and Quality are means over the classes, for one of its newest receipts.
	Positives float64 `json:"positives"`
	Quality   float64 `json:"quality_weight"`
}
