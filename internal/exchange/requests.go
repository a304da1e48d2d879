package exchange

import (
	"slices"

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
	// Node names the node that the request was to add, replace or remove.
	Node string `json:",omitempty"`
	// Reason and Detail are set if it was refused.
	Reason wire.Reason `json:",omitempty"`
	Detail string      `json:",omitempty"`
}

// answerAgain gives the answer to a further copy of a request, if the request has been decided.
func (s *State) answerAgain(id uint64) (refusal *wire.Refusal, decided bool) {
	i := slices.IndexFunc(s.Requests, func(r Request) bool { return r.ID == id })
	if id == 0 || i < 0 {
		return nil, false
	}
	first := s.Requests[i]
	if first.Reason != "" {
		return wire.Refuse(first.Reason, "%s", first.Detail), true
	}
	// A change of nodes is made after its request has been noted, so a further copy goes on to make it.
	if first.Node != "" && slices.ContainsFunc(s.Requests[i+1:], func(r Request) bool { return r.Node == first.Node }) {
		return wire.Refuse(wire.Unsafe, "this change of %s has been refused already, or another has been asked for since", first.Node), true
	}
	return nil, true
}

// rememberRequest keeps a final refusal too, because what was refused may be possible by the time that a copy arrives.
func (s *State) rememberRequest(a *Act, refusal *wire.Refusal) {
	if a.Request == 0 && a.Node == "" || refusal != nil && !refusal.Final {
		return
	}
	request := Request{ID: a.Request, AtMs: s.ClockMs, Node: a.Node}
	if refusal != nil {
		request.Reason, request.Detail = refusal.Reason, refusal.Detail
	}
	kept := s.Requests[max(len(s.Requests)-maxRequests+1, 0):]
	s.Requests = append(slices.Clip(kept), request)
}

func (s *State) forgetOldRequests() {
	for len(s.Requests) > 0 && s.Requests[0].AtMs+requestsLastMs < s.ClockMs {
		s.Requests = s.Requests[1:]
	}
	if len(s.Requests) == 0 {
		s.Requests = nil
	}
}
