package replica

import "github.com/lanternway/logitx/internal/health"

// ShareHealth gives what this node is to report of its speed from now on.
func (r *Replica) ShareHealth(own health.Report) {
	if own.Slow() != r.health.Slow() {
		r.reportSoon = true
	}
	r.health = own
}

// PeerHealth returns what the other members say of their speed, if they are ready and have not gone quiet.
func (r *Replica) PeerHealth() map[string]health.Report {
	peers := make(map[string]health.Report, len(r.known.Members))
	for _, member := range r.known.Members {
		if member.Name == r.Self.Name {
			continue
		}
		if report, ok := r.recent(member.Name); ok && report.Ready && !r.peer(member.Name).hungUp {
			peers[member.Name] = report.Health
		}
	}
	return peers
}
