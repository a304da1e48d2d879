package exchange

import (
	"strings"

	"github.com/lanternway/logitx/internal/wire"
)

// replaceAllAdmins leaves the built-in administrator's new token as the only one that can give commands.
// Revoked one by one, administrators could add others, or bring each other back, without end.
func (s *State) replaceAllAdmins(a *AdminOp) (string, *wire.Refusal) {
	what, refusal := s.replaceOwnToken(a.By, *a.AdminTokenHash)
	if refusal != nil {
		return "", refusal
	}
	for _, u := range s.testedUsers() {
		awaitsToken := u.NeedsToken && s.Level >= wire.Level4 // after a restore, the operator would give it a new one
		if u.Role == wire.RoleAdmin && (!u.Revoked || awaitsToken) {
			revoked, _ := s.changeUser(&ChangeUser{Name: u.Name, UserChange: wire.UserChange{Revoke: true}}, a.Time) // it refuses only an unknown user
			what += "; " + revoked
		}
	}
	return strings.TrimPrefix(what, "; "), nil
}
