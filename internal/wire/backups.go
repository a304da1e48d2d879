package wire

import (
	"encoding/json"
	"slices"
	"time"
)

// SavedBackup tells the cluster that a backup has been checked and saved. Only the one who fetched it can know that.
type SavedBackup struct {
	// Time is when it was taken.
	Time     time.Time `json:"time"`
	Checksum Digest    `json:"checksum"`
}

// Revocations says which tokens were in force at one instant, and which sites were withdrawn or erased. It is small enough
// to be saved far more often than a backup, and lets a restore repeat what was done after that.
type Revocations struct {
	Format int `json:"format"`
	// Level is the cluster's. It is missing below level 2, and if release 0.2 has saved the list: that drops the records too.
	Level Level `json:"level,omitempty"`
	// Authority is the digest of the cluster's certificate authority, which a restore keeps.
	Authority Digest    `json:"authority"`
	Time      time.Time `json:"time"`
	AuditPoint
	// LastActAt is the time in the last of those lines, from level 2. It tells that act from others of its number, which never counted.
	LastActAt time.Time `json:"last_act_at,omitzero"`
	// Ancestors says how much of each earlier incarnation this one goes on from.
	Ancestors []AuditPoint `json:"ancestors,omitempty"`
	Users     []UserAccess `json:"users,omitempty"`
	// EndedTokens may never be given to anyone again.
	EndedTokens []Mark           `json:"ended_tokens,omitempty"`
	Exchanges   []ExchangeAccess `json:"exchanges"`
	// Deleted has the fingerprints of the exchanges that have been deleted.
	Deleted []Mark `json:"deleted,omitempty"`
	// Former has those exchanges' members, for an operator who undoes a deletion by taking its fingerprint out of Deleted.
	Former []ExchangeAccess `json:"former,omitempty"`
}

// Closure says that a restore or an override may have undone the acts after a line of the audit log.
type Closure struct {
	AuditEntries uint64 `json:"after_act"`
	// Time is the last at which the cluster is known to have had every act.
	Time time.Time `json:"after,omitzero"`
}

// TokenInForce is among the numbers of a closed cluster's refusal if the caller's token will work once it is open.
const TokenInForce = "token_in_force"

// AuditPoint is a length of the audit log in an incarnation.
type AuditPoint struct {
	Incarnation  uint32 `json:"history" hash:"History"`
	AuditEntries uint64 `json:"acts" hash:"Acts"`
}

// Follows says whether the list's cluster had every audit entry up to p. Any other list could bring ended tokens back.
func (r *Revocations) Follows(p AuditPoint) bool {
	covers := func(q AuditPoint) bool { return q.Incarnation == p.Incarnation && q.AuditEntries >= p.AuditEntries }
	return covers(r.AuditPoint) || slices.ContainsFunc(r.Ancestors, covers)
}

// UserAccess is what a user may still do.
type UserAccess struct {
	NewUser
	Revoked bool `json:"revoked"`
}

// ExchangeAccess has all the sites and readers of an exchange.
type ExchangeAccess struct {
	Name string `json:"name"`
	// Fingerprint tells the exchange from one of the same name in another cluster. It is 0 at level 0.
	Fingerprint Mark     `json:"fingerprint,omitempty"`
	Members     []Member `json:"members"`
	// Settings brings an earlier state of the exchange to its present settings, classes and shards. It is nil if that was deleted.
	Settings *ExchangeChange `json:"settings,omitempty"`
	// ClassCounts is that of Earlier. Generations below StaleBelow were stale when the bound was last changed.
	ClassCounts []uint32 `json:"earlier_class_counts,omitempty"`
	StaleBelow  uint32   `json:"stale_below,omitempty"`
	// Record, from level 2, takes the place of those three. Only the rules read it.
	Record json.RawMessage `json:"record,omitempty"`
	// AuditClearedAtAct, from level 2, is the line of the audit log that last removed the audit labels.
	AuditClearedAtAct uint64 `json:"audit_cleared_at_act,omitempty"`
}

// Member is a site or reader in a list of revocations.
type Member struct {
	Access
	// WithdrawnAtAct, from level 2, is the line of the audit log that last withdrew the site. Only that tells of one from a lower level.
	WithdrawnAtAct uint64 `json:"withdrawn_at_act,omitempty"`
	// Record, from level 2, has the rest of what an operator has decided about a site. Only the rules read it.
	Record json.RawMessage `json:"record,omitempty"`
}

// Access is what a site or reader may still do.
type Access struct {
	Role      Role   `json:"role"`
	Name      string `json:"name"`
	TokenHash Digest `json:"token_hash"`
	Revoked   bool   `json:"revoked"`
	Withdrawn bool   `json:"withdrawn"`
	Kind      string `json:"kind,omitempty"`
	Region    string `json:"region,omitempty"`
	// ErasedAtS is the ledger's clock at the site's last erasure, or 0.
	ErasedAtS uint32 `json:"erased_at_s,omitempty"`
}
