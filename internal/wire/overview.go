package wire

import "time"

// Activity is what the nodes have lately done, including those that have since died. They keep it in memory,
// so it is lost if all of them stop at once.
type Activity struct {
	// Points cover every exchange, StepS apart, the oldest first. The last of them ends at End.
	StepS  float64   `json:"step_s"`
	End    time.Time `json:"end"`
	Points []Point   `json:"points"`
	// UnknownPoints of the first Points are from before anything that the nodes remember.
	UnknownPoints int `json:"unknown_points,omitempty"`
	// Events are those since the first point, the oldest first.
	Events []Event `json:"events"`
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
	AgoS        float64           `json:"ago_s"`
	Refusals    map[Reason]uint64 `json:"refusals"`
	LastRefusal *LastRefusal      `json:"last_refusal,omitempty"`
}

// LastRefusal is why and when a site was last refused.
type LastRefusal struct {
	Reason Reason  `json:"reason"`
	AgoS   float64 `json:"ago_s"`
	// AfterLastReceipt is nil if no node remembers giving the site a receipt.
	AfterLastReceipt *bool `json:"-"`
}

// Event is a change in a node that can explain a change in the rates.
type Event struct {
	Time time.Time `json:"time"`
	Node string    `json:"node"`
	Kind EventKind `json:"kind"`
}

// EventKind says what happened to a node.
type EventKind string

// The kinds of event.
const (
	// EventServing is for a node that began to serve, for the first time or again.
	EventServing EventKind = "serving"
	// EventNotServing is for a node that kept running but could not serve, usually for lack of a majority.
	EventNotServing EventKind = "not_serving"
	// EventSilent is the last that was heard of a node that died or was paused, or that is still cut off.
	EventSilent EventKind = "silent"
)

// Coverage says who is on each shard of an exchange.
type Coverage struct {
	Generation
	// Sites, Hospitals and Newest have, for each shard, its live receipts, those of them from hospitals,
	// and the latest generation of their models.
	Sites     []uint32 `json:"sites"`
	Hospitals []uint32 `json:"hospitals"`
	Newest    []uint32 `json:"newest"`
	// Voices has, for each shard, the voices that take part in the class that has most.
	Voices   []uint32 `json:"voices"`
	Shortage Shortage `json:"shortage"`
	// Contributions is by site name, and leaves out sites with no live receipt.
	Contributions map[string]Contribution `json:"contributions"`
}

// Contribution is one site's part in the consensus.
type Contribution struct {
	// Shards leaves out those on which it abstains from every class, as after a mute.
	Shards uint32 `json:"shards"`
	// Positives and Quality are means over the classes, for one of its newest receipts.
	Positives float64 `json:"positives"`
	Quality   float64 `json:"quality_weight"`
}

// Shortage counts the shards on which the consensus rule protects nothing, or little.
type Shortage struct {
	// HospitalGoal is how many hospitals each shard should have: eight, or all of them if there are fewer.
	HospitalGoal uint32 `json:"hospital_goal"`
	// Empty counts the shards with no live receipt. They are in none of the other counts.
	Empty uint32 `json:"empty"`
	// FewVoices counts the shards with fewer than three voices in every class, and FewHospitals those short of HospitalGoal.
	FewVoices    uint32          `json:"few_voices"`
	FewHospitals uint32          `json:"few_hospitals"`
	Classes      []ClassShortage `json:"classes"`
	// Warnings say all this in sentences, the most serious first.
	Warnings []string `json:"warnings"`
}

// ClassShortage counts the further shards that are short in one class, because sites abstain from it, sit out or do not know it.
type ClassShortage struct {
	Class        string `json:"class"`
	FewVoices    uint32 `json:"few_voices"`
	FewHospitals uint32 `json:"few_hospitals"`
}

// ClassesWithFewVoices counts the classes that are short of voices on some shard that is not.
func (s Shortage) ClassesWithFewVoices() (n int) {
	for _, class := range s.Classes {
		if class.FewVoices > 0 {
			n++
		}
	}
	return n
}

// ClassesWithFewHospitals counts the classes that are short of hospitals on some shard that is not.
func (s Shortage) ClassesWithFewHospitals() (n int) {
	for _, class := range s.Classes {
		if class.FewHospitals > 0 {
			n++
		}
	}
	return n
}
