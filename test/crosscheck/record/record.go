// Package record holds what clients sent and got back, and the faults that happened meanwhile.
package record

import (
	"sync"
	"time"
)

var began = time.Now()

// Now is the time in Unix seconds, by a monotonic clock.
func Now() float64 { return float64(began.UnixMicro())/1e6 + time.Since(began).Seconds() }

// The kinds of operation.
const (
	Send          = "upload"
	LookUp        = "lookup"
	Newest        = "newest version"
	Earlier       = "version by number"
	Instant       = "all shards"
	ReceiptStatus = "fate"
	Content       = "content"
	Model         = "model"
	Status        = "status"
	Withdraw      = "withdraw"
	Readmit       = "undo withdraw"
	Enrolled      = "new token"
	Revoke        = "revoke"
	Revoked       = "revoked token"
	Probe         = "probe"
	Backup        = "backup"
	Score         = "score"
	// A Line is no question. It is what some list showed of a receipt, the first time and whenever that differed.
	Line        = "line of a list"
	Calibration = "calibration"
)

// The forms of a backup.
const Quick, Slow = "quick", "slow"

// Reasons of our own, beside those of refusals.
const (
	Silent      = "no answer"
	Garbled     = "garbled"
	NotModified = "not modified"
)

// An Op is one question and its answer. Each frame of a request is an Op.
type Op struct {
	Kind       string
	Exchange   int // a place in Record.Exchanges
	Sequel     int `json:",omitempty"` // how many of Record.Sequels had begun
	Node       int
	Start, End float64
	Upload     `json:",omitzero"` // what was sent or asked about; of a read, only the shard
	Damage     string             `json:",omitempty"` // what was done to the frame
	Doomed     bool               `json:",omitempty"` // its request has a damaged frame
	Form       string             `json:",omitempty"` // of the labels asked for

	Reason string `json:",omitempty"` // empty for a yes
	Status int    `json:",omitempty"`
	Final  bool   `json:",omitempty"`
	Detail string `json:",omitempty"`

	Resent    bool `json:",omitempty"` // a kept connection closed with no byte of an answer, so it was sent once more, on a new one
	Unreached bool `json:",omitempty"` // there was no answer, because nothing listened at the node's address

	Version       int    `json:",omitempty"` // of the receipt, or the one that was read
	Clock         int    `json:",omitempty"` // the generation of the version, or of the instant
	Rule          int    `json:",omitempty"` // of the version
	ID, Digest    string `json:",omitempty"`
	List          string `json:",omitempty"` // ListSum, unless no list was asked for
	Oldest        int    `json:",omitempty"` // the oldest generation of an upload in that list
	Labels        string `json:",omitempty"` // LabelSum
	ReceiptStatus string `json:"Fate,omitempty"`
	EndVersion    int    `json:",omitempty"`
	Versions      []int  `json:",omitempty"`
	Addresses     []int  `json:",omitempty"` // as places in the credentials, or -1
	Model         int    `json:",omitempty"` // its id
	Given         int    `json:",omitempty"` // the revision that a model got, or the one whose score it has
	Calibration   int    `json:",omitempty"` // its id
	Map           []byte `json:",omitempty"` // its scales and offsets, unless the answer left it out
	Positives     []byte `json:",omitempty"`
	Quality       []byte `json:",omitempty"`
	Known         bool   `json:",omitempty"`
	Serving       bool   `json:",omitempty"`
	Healthy       bool   `json:",omitempty"`
	Survives      int    `json:",omitempty"`
	Full          []int  `json:",omitempty"` // the nodes whose disks the status says are full
	Slow          []int  `json:",omitempty"` // the nodes that the status calls slow
	Erase         bool   `json:",omitempty"` // the withdrawal also releases the site's content
	Lost          int    `json:",omitempty"` // payloads that the status says are on no node
}

// Answered says whether the operation got an answer that tells something about the exchange.
func (o *Op) Answered() bool {
	return o.Reason != Silent && o.Reason != Garbled && o.Status != 503 && (o.Status != 429 || o.Reason == "over_quota")
}

// A Fault was wholly in force from Begin to End. Nodes count from 0, in the order of the credentials.
type Fault struct {
	Name       string
	Begin, End float64
	Down       []int `json:",omitempty"` // nothing is asked of these
	CutOff     []int `json:",omitempty"` // these run, and must refuse
	Full       []int `json:",omitempty"` // these run, with no room for uploads
	Slow       []int `json:",omitempty"` // these, the largest minority, are far slower than the others
	NoMajority bool  `json:",omitempty"` // the cluster may wait

	SetAside []string `json:",omitempty"` // the files that nodes took for damaged, although no synced byte had changed
}

// A Sequel is an incarnation that a restore or an override began. It goes on from an instant of the first, between From and To.
type Sequel struct {
	Name        string
	From, To    float64
	Incarnation int `json:"History"`

	// These are of an override at a node that was stopped under load, at To.
	Struck bool `json:",omitempty"`
	Led    bool `json:",omitempty"` // it was the leader, and so had all that anybody had seen
}

// FirstInDoubt is the number of a shard's first version that an override has kept without knowing it to be committed.
func (s Sequel) FirstInDoubt() int { return s.Incarnation*IncarnationSpan - IncarnationSpan/2 + 1 }

// IncarnationSpan is how many version numbers an incarnation has to itself.
const IncarnationSpan = 1 << 22

// A Record is one run.
type Record struct {
	Nodes      int
	Exchanges  []Exchange
	Begin, End float64 // of the load
	Faults     []Fault
	Sequels    []Sequel `json:",omitempty"`
	Ops        []*Op    `json:"-"`
	mu         sync.Mutex
}

// Add takes an operation that has just ended. It must not change afterwards.
func (r *Record) Add(op *Op) {
	op.End, op.Sequel = Now(), len(r.Sequels)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Ops = append(r.Ops, op)
}

// Snapshot gives the operations so far.
func (r *Record) Snapshot() []*Op {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.Ops
}
