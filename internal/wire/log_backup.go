package wire

import (
	"encoding/json"
	"fmt"
	"time"
)

// MediaLog is the type of a LogBatch.
const MediaLog = "application/vnd.logitx.log"

// With ConfirmLater in ConfirmHeader, an act succeeds even if the log backup lacks it. The answer then has UnsavedHeader, with the
// query of the request that waits for the log backup.
const (
	ConfirmHeader = "Logitx-Confirm"
	ConfirmLater  = "later"
	UnsavedHeader = "Logitx-Unsaved"
)

// LogBackup is the state of the copy of the log that "logitx backup --follow" keeps.
type LogBackup struct {
	// InUse says that an administrator's acts are confirmed only once the copy has them.
	InUse bool `json:"in_use"`
	// Interrupted says that a restore or an override has ended that.
	Interrupted bool `json:"interrupted"`
	// LagS is the time on the ledger's clock since the last state that the copy is known to have.
	LagS        float64 `json:"lag_s"`
	UnsavedActs uint64  `json:"unsaved_acts"`
}

// LogPosition names a prefix of one log: an index, and the log hash there.
type LogPosition struct {
	Index uint64 `json:"index"`
	Hash  uint64 `json:"hash,string"`
}

// SavedLog tells the cluster up to which state its log has been saved.
type SavedLog struct {
	AuditPoint
	ClockMs uint64 `json:"clock_ms"`
}

// LogState describes the state to which a log leads.
type LogState struct {
	SavedLog
	Time time.Time `json:"time"`
	// Checks and Check are the number and the hash of the last check of the state, and Rows is the sum of the hashes of its rows.
	Checks uint64 `json:"checks"`
	Check  uint64 `json:"check,string"`
	Rows   uint64 `json:"rows,string"`
}

// A LogBatch is a run of entries that a node has applied.
type LogBatch struct {
	// Authority is as in Revocations, and Incarnation is the node's present one.
	Authority   Digest `json:"authority"`
	Incarnation uint32 `json:"history"`
	// Gap says that the node's log no longer has the position that was asked for, or never had. The batch is then empty,
	// and at the end of that log.
	Gap   bool        `json:"gap,omitempty"`
	After LogPosition `json:"after"`
	End   LogPosition `json:"end"`
	// State is that at End. It is nil if the node has applied more than the batch has room for.
	State *LogState `json:"state,omitempty"`
	// Entries are in a form that only the ledger reads.
	Entries []byte `json:"-"`
}

// Encode gives the length of the batch's JSON in four bytes, that JSON, and the entries.
func (b *LogBatch) Encode() []byte {
	head, _ := json.Marshal(b) // plain data
	out := le.AppendUint32(make([]byte, 0, 4+len(head)+len(b.Entries)), uint32(len(head)))
	return append(append(out, head...), b.Entries...)
}

// ParseLogBatch is the inverse of Encode. The entries point into data.
func ParseLogBatch(data []byte) (b LogBatch, _ error) {
	if len(data) < 4 || uint64(le.Uint32(data)) > uint64(len(data)-4) {
		return b, fmt.Errorf("%w: a batch of the log is cut short", ErrDamaged)
	}
	head := data[4:][:le.Uint32(data)]
	if err := json.Unmarshal(head, &b); err != nil {
		return b, fmt.Errorf("%w: the head of a batch of the log: %w", ErrDamaged, err)
	}
	b.Entries = data[4+len(head):]
	return b, nil
}
