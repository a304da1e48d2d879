// Package history is the clients' record of a run: what each one sent and got, and when.
// It knows no rules; package check judges a record. test/lab/check/README.md describes the file.
package history

import (
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// Header is what is known before a run. The exchange must be new, so that the record holds all its uploads.
type Header struct {
	// Seed is the one that the content of every upload derives from.
	Seed uint64 `json:"seed"`
	// Exchange is as the cluster described it, with every default filled in. It also has the shards, and the LaterClasses, that the run appends.
	Exchange     wire.Settings `json:"exchange"`
	LaterClasses int           `json:"later_classes,omitempty"`
	// Incarnation is the cluster's when the exchange was created. Its versions are numbered from above Incarnation * 2^22.
	Incarnation uint32 `json:"history,omitempty"`
	// Realistic is set if the values are like real predictions. Otherwise they are incompressible.
	Realistic bool `json:"realistic,omitempty"`
	// ValidationItems is the size of the exchange's validation set; 0 if it has none.
	ValidationItems int `json:"validation_items,omitempty"`
	// Sites has every site of the run, on any load machine. Events refer to a site by its index here.
	// If there is one load machine, this is the order in which they were enrolled.
	Sites []Site `json:"sites"`
	Nodes int    `json:"nodes"`
	// Zones is how many the cluster has, if any. Where the record has faults, the first so many nodes are the voters at the start.
	Zones int `json:"zones,omitempty"`
	// Parts is how many load machines shared the run; 0 if that is not known.
	Parts int `json:"parts,omitempty"`
	// Start is the wall clock at time 0 of the record.
	Start time.Time `json:"start"`
	// ClockError bounds how far this machine's wall clock may be from true time. It matters only between load machines.
	ClockError wire.Duration `json:"clock_error,omitzero"`
}

// Site is how a site was enrolled.
type Site struct {
	Name     string `json:"name"`
	Hospital bool   `json:"hospital,omitempty"`
	Region   string `json:"region,omitempty"`
	// HasLaterClasses is true if its models have the classes that the run appends. None of them may be scored.
	HasLaterClasses bool `json:"has_later_classes,omitempty"`
}

// Shape is that of an upload with all the classes.
func (h *Header) Shape() wire.Shape {
	return wire.Shape{Classes: len(h.Exchange.Classes), Items: int(h.Exchange.ItemsPerShard)}
}

// Record is everything that the clients saw. Events are in no particular order.
type Record struct {
	Header
	// Machines is how many load machines' records this one joins.
	Machines int
	// Slack bounds the error in comparing the times of two of them.
	Slack        time.Duration
	Shards       []Shard
	Generations  []GenerationRead
	Withdrawals  []Withdrawal
	Mutes        []Mute
	Changes      []Change
	Scores       []Score
	Calibrations []CalibrationRead
	Faults       []Fault
	Garbled      []Garbled
}

// Shard is the part of a record that concerns one shard. The bulky slices hold no pointers, to spare the collector.
type Shard struct {
	Attempts        []Attempt
	Reads           []Read
	ReceiptStatuses []ReceiptStatus
	// Entries holds each distinct line of the lists that were read, once.
	Entries []Listed
	// Weights holds each entry's positives codes and then its quality weights.
	Weights []byte
}

// Call is one request to one node. Times count from the record's start.
type Call struct {
	// Sent is no later than the first byte went out. Done is no earlier than the answer came in, or the client gave up.
	Sent, Done time.Duration
	// Node counts from 1; 0 if it is not known.
	Node uint16
	// Machine is the load machine, in a joined record.
	Machine uint8
	// Limited is set if the client's own link is slow or lossy, so that a long wait is not the node's fault.
	Limited bool
	// Outcome is filled in by the Recorder.
	Outcome Outcome
}

// Flaw is what is wrong with an upload, on purpose.
type Flaw uint8

// The flaws.
const (
	// Valid is an upload as a good site makes it.
	Valid Flaw = iota
	// OtherContent is well formed, and has other values than the valid upload of the same identity.
	OtherContent
	// Malformed is anything that must never be accepted: a wrong shape, a bad checksum, an unknown shard.
	Malformed
)

var flaws = []string{"valid", "other_content", "malformed"}

func (f Flaw) String() string { return flaws[f] }

// Upload determines an upload's identity and, with the seed, its content.
type Upload struct {
	Site, Shard uint32
	Revision    uint64
	Generation  uint32
	Flaw        Flaw
}

// Attempt is one sending of an upload, or one lookup of it.
type Attempt struct {
	Upload
	Call
	Lookup bool
	// Version and Digest (its first 8 bytes) are the receipt's, if the outcome is OK.
	Version, Digest uint64
}

// Read is one request for a version.
type Read struct {
	Call
	// Asked is the number asked for; 0 for the newest.
	Asked  uint64
	Number uint64
	// Labels is HashLabels of what came, unless Form is wire.NoLabels.
	Labels     uint64
	List       List
	Generation uint32
	Receipts   uint32
	Rule       wire.Rule
	Form       wire.LabelForm
	// HasList is set if the list came; in a refused read, if nothing but the list was asked for.
	HasList bool
}

// Entry says which upload a receipt is for.
type Entry struct {
	Site, Generation  uint32
	Version, Revision uint64
}

// Listed is one line of a version's list, but for its weights.
type Listed struct {
	Entry
	Calibration wire.CalibrationID
	Pool, Group uint8
}

// Model determines, with the seed, what a site predicts for the validation set.
type Model struct {
	Site, Generation uint32
	Revision         uint64
}

// Score is one sending of a model's predictions for the validation set.
type Score struct {
	Call
	Model
	// ScoredRevision is the model whose score it was said to have: its own, an earlier one, or 0 for none.
	ScoredRevision uint64
}

// CalibrationRead is what one answer said of one calibration that was asked for.
type CalibrationRead struct {
	Call
	ID wire.CalibrationID
	// Map has the scales and then the offsets. It is nil if the answer left the calibration out.
	Map []byte
}

// ReceiptStatus is one question about the receipt that Site got with Version.
type ReceiptStatus struct {
	Call
	Entry
	End        End
	EndVersion uint64
}

// GenerationRead is one look at the exchange's clock.
type GenerationRead struct {
	Call
	Generation, OldestAccepted uint32
}

// Withdrawal is an operator's request to withdraw a site for good, and to erase its uploads.
type Withdrawal struct {
	Call
	Site uint32
}

// Mute is an operator's request to mute a site in a class for good.
type Mute struct {
	Call
	Site, Class uint32
}

// Fault is one fault on one node. It was certainly in force from From to To.
type Fault struct {
	// Do is the event's name in a workload file: "kill", "isolate" and so on.
	Do   string `json:"do"`
	Node uint16 `json:"node"`
	// Note is for people: the peer of a cut, the age of a rollback.
	Note string        `json:"note,omitempty"`
	From time.Duration `json:"from_ns"`
	To   time.Duration `json:"to_ns"`
}

// The values of Do that are not a workload's events.
const (
	// Unhealthy is a node that runs, but has lost data and has had no way to get it back.
	Unhealthy = "unsound"
	// Membership is a node being added or removed. From then on, Nodes does not say what a majority is.
	Membership = "membership"
)

// Garbled is an answer that came whole but that no correct node could give, whatever its state.
type Garbled struct {
	At   time.Duration `json:"at_ns"`
	Node uint16        `json:"node"`
	What string        `json:"what"`
}
