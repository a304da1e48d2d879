package exchange

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/wire"
)

// MaxUsers bounds Meta, which every check hashes. Beyond it, a new user takes the place of one whose token has ended.
const MaxUsers = 200

// User is a person or job with a token of its own. Its Principal's ID is its place in Meta.Users, counted from 1,
// because 0 is the built-in administrator.
type User struct {
	Account
	Role wire.Role
	// Lifetime is 0 if the token does not expire. Otherwise the token ends at the earlier of two deadlines: ExpiresMs on
	// the ledger's clock, which nobody can set back, and ExpiresUnixS on a node's, which does not stop in an outage.
	Lifetime     wire.Duration `json:",omitzero"`
	ExpiresMs    uint64        `json:",omitempty"`
	ExpiresUnixS int64         `json:",omitempty"`
	// Expired says that it was the ledger's clock that revoked the token.
	Expired bool `json:",omitempty"`
	// NeedsToken, from level 2, says that it was a restore or an override.
	NeedsToken bool `json:",omitempty"`
}

// ChangeUser revokes or replaces a user's token.
type ChangeUser struct {
	Name string
	wire.UserChange
}

// The users have a checksum of their own, since that of Meta is tested for every upload and read.
// It also covers the ended tokens and the ancestors.
func (s *State) usersChecksum() checksum.Sum {
	return metaLayout.Of(0, &Meta{Users: s.Users, EndedTokens: s.EndedTokens, Ancestors: s.Ancestors})
}

func (s *State) updateUsersChecksum() { s.storedUsersChecksum = s.usersChecksum() }

func (s *State) testUsers() { s.expect(s.storedUsersChecksum, s.usersChecksum()) }

func (s *State) testedUsers() []User {
	s.testUsers()
	return s.Users
}

// IsUser is false for a site, a reader and the built-in administrator.
func (p Principal) IsUser() bool { return p.ID != 0 && p.Role.IsClusterWide() }

func (s *State) userPrincipal(i int) Principal {
	return Principal{Role: s.Users[i].Role, ID: uint32(i + 1)}
}

func (s *State) userAccount(p Principal) *Account {
	if users := s.testedUsers(); int(p.ID) <= len(users) {
		return &users[p.ID-1].Account
	}
	return nil
}

func (s *State) loadUsers() {
	for i := range s.Users {
		s.register(s.userPrincipal(i), &s.Users[i].Account)
	}
	s.updateUsersChecksum()
}

// putUser is the only way to change a user. It ends the token that place i had, and so the requests that are under way with it.
func (s *State) putUser(i int, u User) {
	s.Users = slices.Clone(s.testedUsers()) // the old list may be on its way to the disk
	if i == len(s.Users) {
		s.Users = append(s.Users, User{})
	} else if !s.Users[i].Revoked {
		s.tokens.delete(s.Users[i].TokenHash)
	}
	if old := s.Users[i].TokenHash; old != u.TokenHash && old != (wire.Digest{}) {
		s.endToken(wire.MarkOf(old))
	}
	if u.Revoked {
		s.rememberEnded(u.TokenHash)
	}
	u.Serial = max(s.Users[i].Serial+1, s.Incarnation) // as in enrol, since an override can give up a change
	s.Users[i] = u
	s.register(s.userPrincipal(i), &s.Users[i].Account)
	s.updateUsersChecksum()
}

func (s *State) addUser(n *wire.NewUser, now time.Time) (string, *wire.Refusal) {
	if refusal := wire.CheckName("user", n.Name); refusal != nil {
		return "", refusal
	}
	if !n.Role.IsClusterWide() {
		return "", wire.Refuse(wire.Malformed, "a user's role is admin, auditor, viewer or backup, not %.40q", n.Role)
	}
	// Names that differ only in case would pass for one person in the audit log.
	users := s.testedUsers()
	i := slices.IndexFunc(users, func(u User) bool { return strings.EqualFold(u.Name, n.Name) })
	switch {
	case i >= 0 && users[i].Name == n.Name && users[i].Role == n.Role && users[i].TokenHash == n.TokenHash && users[i].Lifetime == n.Lifetime:
		return "", nil
	case strings.EqualFold(n.Name, wire.BuiltInAdmin), i >= 0 && (!users[i].Revoked || users[i].TokenHash == n.TokenHash):
		refusal := wire.Refuse(wire.Exists, "there is a user %s already", n.Name)
		refusal.Next = `"logitx user rotate" gives a user a new token. For another role, revoke the user and add it again, with a new file`
		return "", refusal
	case i < 0 && len(users) < MaxUsers:
		i = len(users)
	case i < 0:
		i = slices.IndexFunc(users, func(u User) bool { return u.Revoked })
	}
	if i < 0 {
		return "", wire.Refuse(wire.TooLarge, "a cluster has at most %d users; revoke one first", MaxUsers).With("limit", MaxUsers)
	}
	until, refusal := s.issueToken(i, User{Account: Account{Name: n.Name, TokenHash: n.TokenHash}, Role: n.Role, Lifetime: n.Lifetime}, now)
	return fmt.Sprintf("added user %s as %s%s", n.Name, n.Role, until), refusal
}

// issueToken starts u's lifetime, and puts u in place i. It gives the expiry in words, if there is one.
func (s *State) issueToken(i int, u User, now time.Time) (until string, _ *wire.Refusal) {
	if _, used := s.tokens.find(s, u.TokenHash); used || u.TokenHash == (wire.Digest{}) {
		return "", wire.Refuse(wire.Malformed, "a user needs the hash of an unused token")
	}
	if refusal := s.refuseEndedToken(u.Name, u.TokenHash); refusal != nil {
		return "", refusal
	}
	if lifetime := time.Duration(u.Lifetime); lifetime >= time.Second {
		expires := now.Add(lifetime)
		u.ExpiresMs = s.ClockMs + ms(u.Lifetime)
		u.ExpiresUnixS = expires.Unix()
		until = ", until " + expires.UTC().Format(time.RFC3339)
	} else if lifetime != 0 {
		return "", wire.Refuse(wire.Malformed, "a token's lifetime is at least 1s, or 0 if it does not expire")
	}
	s.putUser(i, u)
	return until, nil
}

func (s *State) changeUser(c *ChangeUser, now time.Time) (string, *wire.Refusal) {
	i := slices.IndexFunc(s.testedUsers(), func(u User) bool { return u.Name == c.Name })
	switch {
	case c.Name == wire.BuiltInAdmin:
		refusal := wire.Refuse(wire.Forbidden, "no user can end the token of the built-in administrator")
		refusal.Next = `use "logitx admin rotate" with that token, or "logitx admin recover" with the set-up directory`
		return "", refusal
	case i < 0:
		return "", wire.Refuse(wire.NotFound, "there is no user %.80q", c.Name)
	case c.Revoke == (c.TokenHash != wire.Digest{}), c.Revoke && c.Lifetime != nil:
		return "", wire.Refuse(wire.Malformed, "either revoke a user's token, or give a new one; only a new one takes a lifetime")
	}
	u := s.Users[i]
	if c.Revoke && u.Revoked && !u.NeedsToken || c.TokenHash == u.TokenHash {
		return "", nil
	}
	if c.Revoke {
		u.Revoked, u.NeedsToken = true, false
		s.putUser(i, u)
		return fmt.Sprintf("user %s: revoked the token", u.Name), nil
	}
	renewed := User{Account: Account{Name: u.Name, TokenHash: c.TokenHash}, Role: u.Role, Lifetime: u.Lifetime}
	if c.Lifetime != nil {
		renewed.Lifetime = *c.Lifetime
	}
	until, refusal := s.issueToken(i, renewed, now)
	return fmt.Sprintf("user %s: replaced the token%s", u.Name, until), refusal
}

// replaceOwnToken is for an administrator whom Recognise has passed. A user's token expires when the old one would have.
func (s *State) replaceOwnToken(p Principal, hash wire.Digest) (string, *wire.Refusal) {
	if !p.IsUser() {
		return s.setToken(Principal{Role: wire.RoleAdmin}, hash, false)
	}
	if _, used := s.tokens.find(s, hash); used {
		return "", wire.Refuse(wire.Malformed, "a new token must be unused")
	}
	u := s.testedUsers()[p.ID-1]
	if refusal := s.refuseEndedToken(u.Name, hash); refusal != nil {
		return "", refusal
	}
	u.TokenHash = hash
	s.putUser(int(p.ID-1), u)
	return fmt.Sprintf("user %s: replaced the token", u.Name), nil
}

// expireUsers ends the tokens whose deadline the ledger's clock has reached.
func (s *State) expireUsers() {
	for i, u := range s.testedUsers() {
		if u.Revoked || u.Lifetime == 0 || s.ClockMs < u.ExpiresMs {
			continue
		}
		u.Revoked, u.Expired = true, true
		s.putUser(i, u)
		s.log(&AdminOp{Time: u.expires(), By: Principal{Name: "the cluster"}}, fmt.Sprintf("user %s: the token expired", u.Name))
	}
}

func (s *State) userAccess() (list []wire.UserAccess) {
	for _, u := range s.testedUsers() {
		list = append(list, wire.UserAccess{NewUser: wire.NewUser{Name: u.Name, Role: u.Role, TokenHash: u.TokenHash, Lifetime: u.Lifetime}, Revoked: u.Revoked && !u.NeedsToken})
	}
	return list
}

// restoreUsers ends every user's token, because no file can know who has been revoked since, and that may be an administrator.
// It keeps only the listed users who were not revoked, so that giving everyone a new token brings back nobody who was dismissed.
// With spareListed, a token that is in force both here and in the list stays, as at an override.
func (s *State) restoreUsers(list []wire.UserAccess, spareListed bool) {
	spared := map[wire.Digest]User{}
	for i, u := range s.testedUsers() {
		if spareListed && !u.Revoked && slices.ContainsFunc(list, func(l wire.UserAccess) bool { return l.TokenHash == u.TokenHash && !l.Revoked }) {
			spared[u.TokenHash] = u
		} else {
			s.putUser(i, User{Account: Account{Revoked: true}})
		}
	}
	s.Users = nil
	s.updateUsersChecksum()
	for _, u := range list {
		if own, found := spared[u.TokenHash]; found {
			s.putUser(len(s.Users), own)
			continue
		}
		s.endToken(wire.MarkOf(u.TokenHash))
		if !u.Revoked {
			account := Account{Name: u.Name, TokenHash: u.TokenHash, Revoked: true}
			s.putUser(len(s.Users), User{Account: account, Role: u.Role, Lifetime: u.Lifetime, NeedsToken: s.Level >= wire.Level2})
		}
	}
}

// expires is zero if the token does not, or if a restore has ended it and kept only the lifetime for the next one.
func (u *User) expires() time.Time {
	if u.ExpiresUnixS == 0 {
		return time.Time{}
	}
	return time.Unix(u.ExpiresUnixS, 0).UTC()
}

func (u *User) isOverdue(now time.Time) bool { return u.Lifetime != 0 && !now.Before(u.expires()) }

// CheckExpiry refuses a user whose token has expired by a node's clock. That changes no state, so a clock that
// is ahead does no lasting harm.
func (s *State) CheckExpiry(p Principal, clock func() time.Time) *wire.Refusal {
	if !p.IsUser() || s.userAccount(p) == nil {
		return nil
	}
	if u, now := &s.Users[p.ID-1], clock(); u.isOverdue(now) {
		return wire.Refuse(wire.BadToken, "the token expired at %s, and this node's clock says %s", u.expires().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}

// DescribeUsers lists the built-in administrator, and then the users.
func (s *State) DescribeUsers(now time.Time) []wire.User {
	list := []wire.User{{Name: s.Admin.Name, Role: wire.RoleAdmin, State: wire.UserActive}}
	for _, u := range s.testedUsers() {
		state := wire.UserActive
		if u.NeedsToken {
			state = wire.UserNeedsToken
		} else if u.Revoked && !u.Expired {
			state = wire.UserRevoked
		} else if u.Expired || u.isOverdue(now) {
			state = wire.UserExpired
		}
		list = append(list, wire.User{Name: u.Name, Role: u.Role, State: state, Expires: u.expires()})
	}
	return list
}
