package exchange

import (
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// Nothing can prove that a backup, a list or a survivor has the lost cluster's last act. So from level 3, every restore
// and override closes the cluster to sites and readers, until the operator has repeated what was undone and opens it.
// See journal/closed-after-a-restore.md.

// OperatorWait keeps thousands of waiting sites from asking five times a second, for as long as a person takes.
const OperatorWait = 2 * time.Second

// Closure is the last point up to which a closed cluster is known to have every act. It is empty while the cluster is open.
type Closure struct {
	// AuditEntries is never 0 in a closed cluster, since the founding is an entry too.
	AuditEntries uint64
	// UnixMs is 0 if no clock can be believed. It is only shown.
	UnixMs int64 `json:",omitempty"`
}

// IsClosed is true from a restore or an override until the operator opens the cluster.
func (s *State) IsClosed() bool { return s.Closed != Closure{} }

// DescribeClosure is nil while the cluster is open.
func (s *State) DescribeClosure() *wire.Closure {
	if !s.IsClosed() {
		return nil
	}
	described := &wire.Closure{AuditEntries: s.Closed.AuditEntries}
	if s.Closed.UnixMs != 0 {
		described.Time = time.UnixMilli(s.Closed.UnixMs).UTC()
	}
	return described
}

// CheckOpen gives the refusal for sites and readers, on which clients of every release keep their work and ask again.
func (s *State) CheckOpen() *wire.Refusal {
	if !s.IsClosed() {
		return nil
	}
	refusal := wire.Refuse(wire.Unavailable, "the cluster is closed after a restore or an override")
	refusal.Next = `keep your work, and wait until the operator has run "logitx open"`
	refusal.RetryAfterMs = OperatorWait.Milliseconds()
	return refusal
}

// close comes before a later incarnation's first entry in the audit log. A state that is closed already keeps its
// earlier point, since what was undone then has not been repeated yet.
func (s *State) close(g *Genesis) {
	if s.Level < wire.Level3 || s.IsClosed() || s.Admin.Name == "" {
		return
	}
	s.Closed = Closure{AuditEntries: s.AuditEntries}
	if !g.BackupTime.IsZero() {
		s.Closed.UnixMs = g.BackupTime.UnixMilli()
	}
}

// doubtExchanges follows the merge of any list, which may be as incomplete as the backup.
// An override does not wait for the generation: it cannot tell how much time it has lost, and mostly that is none.
func (s *State) doubtExchanges(isRestore bool) {
	if !s.IsClosed() {
		return
	}
	for _, e := range s.Existing() {
		if !e.IsUnconfirmed() {
			e.Unconfirmed = e.presentCounts()
		}
		if isRestore && e.Unsettled.From != e.Generation {
			e.Unsettled = Unsettled{From: e.Generation, WasDue: true} // a list does not say how much of the period was left
		}
		e.saveProgress()
	}
}

// Opened is the audit log's entry for an opening.
const Opened = "opened the cluster to sites and readers"

// open returns words for the audit log.
func (s *State) open() string {
	if !s.IsClosed() {
		return ""
	}
	s.Closed = Closure{}
	for _, e := range s.Existing() {
		e.extendMutes()
	}
	s.publishFirstVersions() // for the exchanges that the operator has created again
	return Opened
}

// extendMutes has each mute that the operator has not ended by the opening cover the undone uploads, since it held to the last.
// They then abstain when they return, even if the mute has ended by then.
func (e *Exchange) extendMutes() {
	for id := range uint32(len(e.Sites)) {
		for _, m := range e.TestedSite(id).Mutes {
			if m.ByOperator {
				e.changeMute(id, &wire.MuteChange{Class: e.Classes[m.Class], ReachesUndone: true})
			}
		}
	}
}

// followRestore is part of each step of the clock. It leaves the progress for the caller to save.
func (e *Exchange) followRestore() {
	if e.state.IsClosed() { // so no generation ends, and the sites get a whole period once they can return
		e.StartedMs = e.state.ClockMs
	}
	e.settleIfDue()
	e.confirmIfStale()
}
