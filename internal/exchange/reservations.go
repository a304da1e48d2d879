package exchange

import (
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/wire"
)

// A thief with an administrator's token can overtake every try to end a token. But the try that finally insists may arrive late,
// and must then end no token that was issued meanwhile. So from level 3, a command that insists first reserves its account:
// it is refused once more, and for GraceMs no other command issues a token there. A try that has seen the refusal's point
// then goes through, whatever else was decided. See journal/commands-that-insist.md.

// A Reservation says that no token has been issued for an account since a point, and that none will be until UntilMs.
type Reservation struct {
	Subject  string
	Commands uint64
	UntilMs  uint64
	// Request is the one that may still issue a token, and whose outcome ends the reservation.
	// It is 0 once a revocation has joined another's reservation, which then lasts its whole time.
	Request uint64 `json:",omitempty"`
	// ByAuthority is true of a recovery's.
	ByAuthority bool `json:",omitempty"`
}

func (a *AdminOp) issuesToken() bool {
	return a.AdminTokenHash != nil || a.AddUser != nil || a.Enrol != nil || a.Join != nil ||
		a.ChangeUser != nil && a.ChangeUser.TokenHash != wire.Digest{} ||
		a.Amend != nil && (a.Amend.TokenHash != wire.Digest{} || a.Amend.Invite != nil)
}

// checkOrder refuses an operation that has been overtaken, or that must wait for a reservation.
func (s *State) checkOrder(a *AdminOp) *wire.Refusal {
	subject, isRecovery := a.subject(), a.By.Name == Authority
	// No holder of a token can hold up a recovery.
	s.dropReservations(func(r Reservation) bool {
		return r.UntilMs < s.ClockMs || isRecovery && r.Subject == subject && !r.ByAuthority
	})
	isOthers := func(r Reservation) bool {
		return strings.HasPrefix(r.Subject, subject) && (r.Request == 0 || r.Request != a.Request)
	}
	if a.issuesToken() && slices.ContainsFunc(s.Reservations, isOthers) {
		return wire.Refuse(wire.Unavailable, "another command is about to end this token, and has up to %d s to do so", GraceMs/1000)
	}
	if !s.isOvertaken(a) {
		return nil
	}
	if !a.Insists || a.After.Incarnation != s.Incarnation || a.After.Commands > s.Decided || !s.wouldEndToken(a) || !s.hasAccountOf(a) {
		return s.RefuseOvertaken()
	}
	next := Reservation{Subject: subject, Commands: s.Decided, UntilMs: s.ClockMs + GraceMs, Request: a.Request, ByAuthority: isRecovery}
	i := slices.IndexFunc(s.Reservations, func(r Reservation) bool { return r.Subject == subject })
	switch {
	case i < 0:
		s.Reservations = append(slices.Clip(s.Reservations), next)
	case a.After.Commands >= s.Reservations[i].Commands:
		return nil
	case s.Reservations[i].Request != a.Request: // only a revocation comes this far
		next.Commands, next.Request = s.Reservations[i].Commands, 0
		s.Reservations = slices.Clone(s.Reservations) // Changes may share the old list
		s.Reservations[i] = next
	}
	return s.RefuseOvertaken()
}

// hasAccountOf keeps the reservations no more than the accounts.
func (s *State) hasAccountOf(a *AdminOp) bool {
	switch {
	case a.ChangeUser != nil:
		return slices.ContainsFunc(s.testedUsers(), func(u User) bool { return u.Name == a.ChangeUser.Name })
	case a.Amend != nil:
		e, unknown := s.Exchange(a.Exchange)
		if unknown != nil {
			return false
		}
		_, enrolled := e.member(a.Amend.Role, a.Amend.Name)
		return enrolled
	}
	return true
}

// endReservationOf follows the outcome of a request.
func (s *State) endReservationOf(a *AdminOp) {
	s.dropReservations(func(r Reservation) bool { return r.Request != 0 && r.Request == a.Request })
}

func (s *State) dropReservations(which func(Reservation) bool) {
	if slices.ContainsFunc(s.Reservations, which) {
		s.Reservations = slices.DeleteFunc(slices.Clone(s.Reservations), which)
	}
}
