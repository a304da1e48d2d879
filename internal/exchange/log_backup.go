package exchange

import (
	"cmp"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// LogBackup is what the cluster knows of the copy of its log that "logitx backup --follow" keeps. It is empty below level 3.
// docs/design/log-backup.md has the rules.
type LogBackup struct {
	// InUse says that an administrator's act is confirmed only once the copy has it.
	InUse bool `json:",omitempty"`
	// Interrupted says that a restore or an override has ended that, and that nobody has begun it again or turned it off since.
	Interrupted bool `json:",omitempty"`
	// Announced says that a follower has begun its first full backup, which so knows that the cluster is to have a log backup.
	// It needs level 4.
	Announced bool `json:",omitempty"`
	// AuditEntries and ClockMs are those of the latest state that the copy is known to lead to.
	// While it is not in use, AuditEntries is how far a copy must have come to put it in use.
	AuditEntries uint64 `json:",omitempty"`
	ClockMs      uint64 `json:",omitempty"`
}

// LogSaved says that a full backup and the log after it are synced, up to a state with these numbers.
type LogSaved struct {
	Incarnation  uint32
	AuditEntries uint64
	ClockMs      uint64
	// By and Time are for the audit log.
	By   Principal
	Time time.Time
}

func (s *State) noteLogSaved(c *LogSaved) *wire.Refusal {
	if refusal := s.Require(wire.Level3, "a log backup"); refusal != nil {
		return refusal
	}
	if refusal := s.Recognise(c.By); refusal != nil {
		return refusal
	}
	if c.Incarnation != s.Incarnation || c.AuditEntries > s.AuditEntries || c.ClockMs > s.ClockMs {
		return wire.Refuse(wire.Conflict, "the log that has been saved is not this cluster's, which is at act %d of history %d", s.AuditEntries, s.Incarnation)
	}
	b := &s.LogBackup
	if c.AuditEntries < b.AuditEntries { // so a late copy of a report cannot undo stopLogBackup
		return nil
	}
	if !b.InUse {
		s.log(&AdminOp{Time: c.Time, By: c.By}, "began a log backup: acts are confirmed once it has them")
	}
	*b = LogBackup{InUse: true, AuditEntries: c.AuditEntries, ClockMs: max(b.ClockMs, c.ClockMs)}
	return nil
}

// LogAnnounced says that a follower is about to take a full backup.
type LogAnnounced struct{ By Principal }

func (s *State) announceLogBackup(c *LogAnnounced) *wire.Refusal {
	if refusal := cmp.Or(s.Require(wire.Level4, "announcing a log backup"), s.Recognise(c.By)); refusal != nil {
		return refusal
	}
	s.LogBackup.Announced = true
	return nil
}

// IsWanted says whether the cluster has a log backup, or should have one.
func (b LogBackup) IsWanted() bool { return b.InUse || b.Interrupted || b.Announced }

func (s *State) stopLogBackup() string {
	if !s.LogBackup.IsWanted() {
		return ""
	}
	s.LogBackup = LogBackup{AuditEntries: s.AuditEntries + 1}
	return "turned the log backup off: acts no longer wait for it"
}

// interruptLogBackup is for a restore or an override, which may end the follower's token. No act could then be confirmed.
func (s *State) interruptLogBackup() {
	s.LogBackup = LogBackup{Interrupted: s.LogBackup.IsWanted()}
}

// AuditPoint is the present length of the audit log.
func (s *State) AuditPoint() wire.AuditPoint { return s.auditPoint() }

// AwaitsLogBackup says whether some of the first so many acts cannot be confirmed yet.
func (s *State) AwaitsLogBackup(auditEntries uint64) bool {
	return s.LogBackup.InUse && s.LogBackup.AuditEntries < auditEntries
}

// DescribeLogBackup is nil if the cluster has no log backup, and should have none.
func (s *State) DescribeLogBackup() *wire.LogBackup {
	switch b := s.LogBackup; {
	case b.InUse:
		return &wire.LogBackup{InUse: true, LagS: float64(s.ClockMs-b.ClockMs) / 1000, UnsavedActs: s.AuditEntries - b.AuditEntries}
	case b.Interrupted:
		return &wire.LogBackup{Interrupted: true}
	}
	return nil
}

// NeedsSaving is false of the lines about backups and nodes. No restore brings the nodes back, and the log backup may itself
// be waiting for a full backup, or for a node to be replaced.
func (a *AdminOp) NeedsSaving() bool { return a.Note == "" && a.Node == "" && a.BackedUp == nil }

// Has says whether the state goes on from a point of the audit log.
func (s *State) Has(p wire.AuditPoint) bool {
	if p.Incarnation == s.Incarnation {
		return p.AuditEntries <= s.AuditEntries
	}
	s.testUsers()
	own := wire.Revocations{Ancestors: s.Ancestors}
	return own.Follows(p)
}

// LogState is what a replay of the log must arrive at. It has no time.
func (s *State) LogState() wire.LogState {
	return wire.LogState{
		SavedLog: wire.SavedLog{AuditPoint: s.AuditPoint(), ClockMs: s.ClockMs},
		Checks:   s.Hashes.Checks, Check: s.Hashes.State, Rows: s.Checksum().Rows,
	}
}

// CompleteFromAuditLog adds to a list from ListRevocations what only the audit log notes. That log may be longer than the list's.
func CompleteFromAuditLog(list *wire.Revocations, log []wire.AuditEntry) {
	log = log[:min(uint64(len(log)), list.AuditEntries)]
	if list.Level >= wire.Level2 && len(log) > 0 {
		list.LastActAt = log[len(log)-1].Time
		AddActsIn(log, list)
	}
	if !list.Follows(wire.AuditPoint{}) {
		list.Ancestors = AncestorsIn(log)
	}
}
