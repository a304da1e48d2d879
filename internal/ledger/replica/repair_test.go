package replica

import "testing"

// Such a node would seem to confirm the peer's state, and so settle the doubt by itself.
func TestANodeThatIsInDoubtTakesNoPeersState(t *testing.T) {
	for _, inDoubt := range []bool{false, true} {
		var d Divergence
		if inDoubt {
			d.ContestedAt = 1
		}
		r := startWith("a", 3, d, commandAt(2, 3, 7))
		mark := Mark{At: at(2, 3), Membership: trio, LogHash: r.log.hashAt(3)}
		if r.HasCommitted(mark) == inDoubt {
			t.Errorf("in doubt: %v; takes a state at its own last entry: %[1]v", inDoubt)
		}
	}
}
