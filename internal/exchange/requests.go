package exchange

import (
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	// requestsLastMs is well beyond the time for which a node waits for a request on a silent connection.
	requestsLastMs = 15 * 60_000
	// maxRequests bounds Meta, which every check hashes, however fast a script sends commands.
	maxRequests = 2048
)

// Request remembers an administrator's request that has been decided. A caller sends a request to a second node if
// the first is silent, and the first copy may arrive much later. It must then undo nothing that was done meanwhile.
type Request struct {
	ID   uint64
	AtMs uint64
	// Subject is that of its operation.
	Subject string `json:",omitempty"`
	// Node names the node that the request was to add, replace or remove, and NodeChange is that of its operation.
	Node       string `json:",omitempty"`
	NodeChange string `json:",omitempty"`
	// Reason and Detail are set if it was refused.
	Reason wire.Reason `json:",omitempty"`
	Detail string      `json:",omitempty"`
}

// subject is the path of what an operation is about. Two operations can be contrary only if one's path begins with the other's.
// It is empty for a mere note.
func (a *AdminOp) subject() string {
	// The names have not been checked yet, and the path is kept even if the operation is refused.
	path := func(names ...string) (path string) {
		for _, name := range names {
			if wire.CheckName("", name) != nil {
				name = "?"
			}
			path += name + "/"
		}
		return path
	}
	switch {
	case a.Node != "":
		return path("nodes")
	case a.Note != "", a.BackedUp != nil, a.Open != nil:
		return ""
	case a.StopLogBackup != nil:
		return path("log-backup")
	case a.AddUser != nil:
		return path("users", a.AddUser.Name)
	case a.ChangeUser != nil:
		return path("users", a.ChangeUser.Name)
	case a.AdminTokenHash != nil && a.By.IsUser():
		return path("users", a.By.Name)
	case a.AdminTokenHash != nil:
		return path("admin")
	case a.Create != nil:
		return path("exchanges", a.Create.Name)
	case a.Delete != nil:
		return path("exchanges", a.Exchange)
	case a.Amend != nil:
		return path("exchanges", a.Exchange, string(a.Amend.Role), a.Amend.Name)
	case a.Join != nil:
		return path("exchanges", a.Exchange, string(wire.RoleSite), a.Join.Name)
	case a.Enrol != nil && len(a.Enrol.List) == 1:
		return path("exchanges", a.Exchange, string(a.Enrol.Role), a.Enrol.List[0].Name)
	case a.Enrol != nil:
		return path("exchanges", a.Exchange, string(a.Enrol.Role))
	}
	return path("exchanges", a.Exchange, "settings")
}

// Point is how far the administrator's commands have come.
func (s *State) Point() wire.CommandPoint {
	return wire.CommandPoint{Incarnation: s.Incarnation, Commands: s.Decided}
}

// isOvertaken is true if a request about the operation's subject has been decided since the point that its sender had seen,
// or if that can no longer be told. A sender that still waits will send it again. One that has given up will not.
func (s *State) isOvertaken(a *AdminOp) bool {
	subject := a.subject()
	if a.After == nil || subject == "" {
		return false
	}
	if a.After.Incarnation != s.Incarnation || a.After.Commands > s.Decided || s.Decided-a.After.Commands > uint64(len(s.Requests)) {
		return true
	}
	since := s.Requests[len(s.Requests)-int(s.Decided-a.After.Commands):]
	return slices.ContainsFunc(since, func(r Request) bool {
		return r.ID != a.Request && r.Subject != "" && (strings.HasPrefix(subject, r.Subject) || strings.HasPrefix(r.Subject, subject))
	})
}

// Insist keeps an operation that ends a token from being overtaken, if its sender was still waiting at sinceMs.
// A node calls this before it proposes. From level 3 the rules decide: see Reservation.
// Below that, the operation is stamped with that time, so the rules refuse it once GraceMs have passed.
func (s *State) Insist(a *AdminOp, sinceMs uint64) {
	if s.Level >= wire.Level3 {
		a.Insists = sinceMs >= s.CutoffMs()
	} else if a.After != nil && a.After.Incarnation == s.Incarnation && sinceMs >= s.CutoffMs() && s.wouldEndToken(a) {
		a.After = nil
		a.StampMs = min(a.StampMs, sinceMs)
	}
}

// wouldEndToken is false of a new token for an account that is revoked, so a late copy of that cannot undo the revocation.
func (s *State) wouldEndToken(a *AdminOp) bool {
	switch {
	case a.ChangeUser != nil:
		return a.ChangeUser.Revoke || slices.ContainsFunc(s.testedUsers(), func(u User) bool { return u.Name == a.ChangeUser.Name && !u.Revoked })
	case a.Amend != nil && a.Amend.TokenHash != wire.Digest{}:
		e, refusal := s.Exchange(a.Exchange)
		if refusal != nil {
			return false
		}
		p, enrolled := e.member(a.Amend.Role, a.Amend.Name)
		return enrolled && !s.account(p).Revoked
	}
	return a.AdminTokenHash != nil || a.Amend != nil && a.Amend.Revoke
}

// RefuseOvertaken tells a sender the point after which to send its command again.
func (s *State) RefuseOvertaken() *wire.Refusal {
	return wire.Refuse(wire.Overtaken, "another command about the same thing may have been decided since this one was sent").
		With("history", uint64(s.Incarnation)).With("commands", s.Decided)
}

// LatestRequestAbout gives the latest request that is remembered to change a node, or else the zero value.
func (s *State) LatestRequestAbout(node string) Request {
	s.testRequests()
	for _, r := range slices.Backward(s.Requests) {
		if r.Node == node {
			return r
		}
	}
	return Request{}
}

// answerAgain gives the answer to a further copy of a request, if the request has been decided.
func (s *State) answerAgain(a *AdminOp) (refusal *wire.Refusal, decided bool) {
	id := a.Request
	i := slices.IndexFunc(s.Requests, func(r Request) bool { return r.ID == id })
	if id == 0 || i < 0 {
		return nil, false
	}
	first := s.Requests[i]
	if first.Reason != "" {
		return wire.Refuse(first.Reason, "%s", first.Detail), true
	}
	// A change of nodes is made after its request has been noted, so a further copy goes on to make it.
	if first.Node == "" {
		return nil, true
	}
	if s.LatestRequestAbout(first.Node).ID != id {
		return wire.Refuse(wire.Unsafe, "this change of %s has been refused already, or another has been asked for since", first.Node), true
	}
	if s.isOvertaken(a) {
		return s.RefuseOvertaken(), true
	}
	s.Requests = slices.Clone(s.Requests)
	s.Requests[i].AtMs = s.ClockMs
	return nil, true
}

// rememberRequest keeps a final refusal too, because what was refused may be possible by the time that a copy arrives.
func (s *State) rememberRequest(a *AdminOp, refusal *wire.Refusal) {
	if a.Request == 0 || refusal != nil && !refusal.Final {
		return
	}
	request := Request{ID: a.Request, AtMs: s.ClockMs, Subject: a.subject(), Node: a.Node, NodeChange: a.NodeChange}
	if refusal != nil {
		request.Reason, request.Detail = refusal.Reason, refusal.Detail
	}
	kept := s.Requests[max(len(s.Requests)-maxRequests+1, 0):]
	s.Requests = append(slices.Clip(kept), request)
	s.Decided++
}

func (s *State) forgetOldRequests() {
	s.testRequests()
	defer s.updateRequestsChecksum()
	for len(s.Requests) > 0 && s.Requests[0].AtMs+requestsLastMs < s.ClockMs {
		s.Requests = s.Requests[1:]
	}
	if len(s.Requests) == 0 {
		s.Requests = nil
	}
}
