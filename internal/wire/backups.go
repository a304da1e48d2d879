package wire

import "time"

// SavedBackup tells the cluster that a backup has been checked and saved. Only the one who fetched it can know that.
type SavedBackup struct {
	// Time is when it was taken.
	Time     time.Time `json:"time"`
	Checksum Digest    `json:"checksum"`
}

// Revocations says which tokens were in force at one instant, and which sites were withdrawn or erased. It is small enough
// to be saved far more often than a backup, and lets a restore repeat what was done after that.
type Revocations struct {
	Format  int       `json:"format"`
	Time    time.Time `json:"time"`
	History uint32    `json:"history"`
	// Acts is the length of the audit log.
	Acts      uint64           `json:"acts"`
	Exchanges []ExchangeAccess `json:"exchanges"`
}

// ExchangeAccess has all the sites and readers of an exchange.
type ExchangeAccess struct {
	Name string `json:"name"`
	// Fingerprint tells the exchange from one of the same name in another cluster. It is 0 at level 0.
	Fingerprint Mark     `json:"fingerprint,omitempty"`
	Members     []Access `json:"members"`
}

// Access is what a site or reader may still do.
type Access struct {
	Role      Role   `json:"role"`
	Name      string `json:"name"`
	TokenHash Digest `json:"token_hash"`
	Revoked   bool   `json:"revoked"`
	Withdrawn bool   `json:"withdrawn"`
	// ErasedAtS is the ledger's clock at the site's last erasure, or 0.
	ErasedAtS uint32 `json:"erased_at_s,omitempty"`
}
