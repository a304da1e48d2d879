package wire

import "time"

// The roles that only users have. A user may also have RoleAdmin.
const (
	RoleAuditor Role = "auditor"
	RoleViewer  Role = "viewer"
	RoleBackup  Role = "backup"
)

// BuiltInAdmin is the name of the administrator whom every cluster has, and whose token the nodes' files know.
const BuiltInAdmin = "admin"

// IsClusterWide is true of the roles that belong to no one exchange, which are those that a user may have.
func (r Role) IsClusterWide() bool {
	return r == RoleAdmin || r == RoleAuditor || r == RoleViewer || r == RoleBackup
}

// SeesUploads is true of the roles that get every site's uploads, and lists with nothing withheld.
func (r Role) SeesUploads() bool { return r == RoleAdmin || r == RoleAuditor }

// NewUser adds a user. Repeating the same request is harmless.
type NewUser struct {
	Name      string `json:"name"`
	Role      Role   `json:"role"`
	TokenHash Digest `json:"token_hash"`
	// Lifetime is 0 for a token that does not expire.
	Lifetime Duration `json:"lifetime,omitzero"`
}

// UserChange either revokes a user's token, or replaces it.
type UserChange struct {
	Revoke    bool   `json:"revoke,omitempty"`
	TokenHash Digest `json:"token_hash,omitzero"`
	// Lifetime is that of the new token. If it is nil, the new one lasts as long as the old one was given.
	Lifetime *Duration `json:"lifetime,omitempty"`
}

// States of a user.
const (
	UserActive  = "active"
	UserRevoked = "revoked"
	UserExpired = "expired"
	// UserNeedsToken says that only a restore has ended the token.
	UserNeedsToken = "needs_token"
)

// User describes a person or job that has a token of its own.
type User struct {
	Name    string    `json:"name"`
	Role    Role      `json:"role"`
	State   string    `json:"state"`
	Expires time.Time `json:"expires,omitzero"`
}

// Users lists a cluster's users. The built-in administrator is first.
type Users struct {
	Users []User `json:"users"`
}

// RecoveryPath is followed by the hash of the built-in administrator's new token.
const RecoveryPath = "/v1/admin/recovery/"

// RevokeAdminsQuery has a recovery also revoke every user who is an administrator.
const RevokeAdminsQuery = "revoke_admins=true"
