package replica

import "github.com/lanternway/logitx/internal/ledger/roster"

// Correction returns what to tell a machine that has been removed or replaced, unless its report shows that it knows.
// Anybody may have that machine's file by now, so the report changes nothing here.
func (r *Replica) Correction(m Message) (Message, bool) {
	if r.frozen > 0 || r.known.Epoch == 0 {
		return Message{}, false
	}
	queued := len(r.out.Messages)
	r.correct(roster.Address{}, m)
	if len(r.out.Messages) == queued {
		return Message{}, false
	}
	correction := r.out.Messages[queued].Message
	r.out.Messages = r.out.Messages[:queued] // the caller has the only way to that machine
	return correction, true
}
