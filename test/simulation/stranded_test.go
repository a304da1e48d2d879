package simulation

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
)

// The last leader has the longest log, but cannot end its roll call: its log is torn, or nobody has vouched for it.
func TestAVoterThatCannotStandHoldsUpNoMajorityOfTrustedDisks(t *testing.T) {
	for _, trusts := range []bool{true, false} {
		eachSeed(t, 5, ms, func(w *world, leader *node, followers []*node) {
			dead, intact := followers[0], followers[1:]
			dead.powerCut()
			w.awaitAnswers(5*time.Second, intact...)
			for _, n := range intact {
				w.way(leader, n).losesEntries = true
			}
			leader.process.do(func() { leader.process.replica.Propose([]byte("filler")) })
			w.run(200 * ms)
			leader.powerCut()
			for _, n := range intact {
				n.powerCut()
				w.way(leader, n).losesEntries = false
			}
			w.trustsDisks = trusts
			leader.disk.notes.Torn = trusts
			w.rebootAll(without(w.nodes, dead))
			for _, n := range intact {
				if !trusts {
					n.awaitAdvice(replica.Vouch{}, "--confirm")
				}
			}
			w.awaitAnswers(10*time.Second, without(w.nodes, dead)...)
			w.checkPayloads()
		})
	}
}
