package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/logitx/test/lab/history"
)

// A zone moves its vote only once the voter has been out for a minute, while another of its nodes was not. Time for which the voter is
// back counts against that. The record does not show a move, so from then on any node of the zone may be its voter.
// The seconds that are short of a minute allow for a fault that took hold before it was certainly in force.
const voteMayMoveAfter = 55 * time.Second

// slowsOnly has the faults under which a node keeps a share of its zone, and so its vote.
var slowsOnly = []string{"slow", "skew", "throttle", "starve", "steal", history.Membership}

// A vote is that of a node or, with zones, of a zone.
type vote struct {
	// nodes are those that can come to have it. The first has it at the start.
	nodes       []uint16
	mayMoveFrom time.Duration
}

// votesOf takes the times at which each node is certainly unable to vote.
func votesOf(r *history.Record, out map[uint16][]span) []vote {
	votes := make([]vote, cmp.Or(r.Zones, r.Nodes))
	for node := range max(r.Nodes, r.Zones) { // nodes are dealt into zones in turn
		v := &votes[node%len(votes)]
		v.nodes = append(v.nodes, uint16(node+1))
	}
	for i := range votes {
		votes[i].mayMoveFrom = votes[i].earliestMove(r.Faults, out)
	}
	return votes
}

func (v *vote) earliestMove(faults []history.Fault, out map[uint16][]span) time.Duration {
	if len(v.nodes) < 2 {
		return never
	}
	var troubles []span
	for _, f := range faults {
		if f.Node == v.nodes[0] && !slices.Contains(slowsOnly, f.Do) {
			troubles = append(troubles, span{f.From, f.To})
		}
	}
	spans := slices.Clone(troubles)
	for _, node := range v.nodes[1:] {
		spans = append(spans, out[node]...)
	}
	var evidence time.Duration
	for _, between := range piecesOf(spans) {
		lasts := between.Done - between.Sent
		switch {
		case !covered(troubles, &between) || areOut(v.nodes[1:], out, &between):
			evidence = max(evidence-lasts, 0)
		case lasts >= voteMayMoveAfter-evidence:
			return between.Sent + voteMayMoveAfter - evidence
		default:
			evidence += lasts
		}
	}
	return never
}

// isOut takes a time that does not span mayMoveFrom.
func (v *vote) isOut(out map[uint16][]span, during *history.Call) bool {
	if during.Done <= v.mayMoveFrom {
		return areOut(v.nodes[:1], out, during)
	}
	return areOut(v.nodes, out, during)
}

func areOut(nodes []uint16, out map[uint16][]span, during *history.Call) bool {
	return !slices.ContainsFunc(nodes, func(node uint16) bool { return !covered(out[node], during) })
}

// piecesOf cuts the time from the first span to the last wherever one begins or ends.
func piecesOf(spans []span) (pieces []history.Call) {
	var edges []time.Duration
	for _, s := range spans {
		edges = append(edges, s.from, s.to)
	}
	slices.Sort(edges)
	for i := 1; i < len(edges); i++ {
		pieces = append(pieces, history.Call{Sent: edges[i-1], Done: edges[i]})
	}
	return pieces
}
