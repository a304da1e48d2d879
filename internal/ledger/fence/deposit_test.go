package fence

import (
	"testing"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

func TestWhatAVoterConfirms(t *testing.T) {
	const atDeposit, earlierProcess, asker = 11, 22, 33
	first := roster.Found([]roster.Member{{Name: "a", Peer: "a:1"}, {Name: "b", Peer: "b:1"}, {Name: "c", Peer: "c:1"}})
	readmit := func(m *roster.Membership, name string, ticket uint64) *roster.Membership {
		return m.Readmit(map[string]uint64{name: ticket})
	}
	since := readmit(first, "a", atDeposit)
	beenBack := readmit(since, "a", earlierProcess)
	remove := func(m *roster.Membership, name string) *roster.Membership {
		smaller, err := roster.Change{Verb: roster.Remove, Node: roster.Member{Name: name}}.Apply(m)
		if err != nil {
			t.Fatal(err)
		}
		return smaller
	}
	smaller := remove(since, "c")
	claim := &Claim{Since: since, Claimant: since.Members[0].Replica, Holder: since.Members[1].Replica}
	for name, c := range map[string]struct {
		// log has the committed membership, and then those that are pending.
		log      []*roster.Membership
		confirms bool
	}{
		"nothing has changed":                      {[]*roster.Membership{since}, true},
		"the voter lags":                           {[]*roster.Membership{first}, true},
		"another node was readmitted":              {[]*roster.Membership{readmit(since, "b", 44)}, true},
		"the asker's own ticket is pending":        {[]*roster.Membership{since, readmit(since, "a", asker)}, true},
		"an earlier process was readmitted":        {[]*roster.Membership{beenBack}, false},
		"an earlier process's ticket is pending":   {[]*roster.Membership{since, beenBack}, false},
		"the asker's ticket may hide an older one": {[]*roster.Membership{readmit(beenBack, "a", asker)}, false},
		"a change of voters is pending":            {[]*roster.Membership{since, smaller}, true},
		"the asker's removal is pending":           {[]*roster.Membership{since, remove(since, "a")}, true},
		"the holder's removal is pending":          {[]*roster.Membership{since, remove(since, "b")}, false},
		"a change of voters is committed":          {[]*roster.Membership{smaller}, false},
		"another step follows a change of voters":  {[]*roster.Membership{since, smaller, readmit(smaller, "b", 44)}, false},
	} {
		if got := New(Trusted, 1).Confirms(claim, asker, c.log[0], c.log[1:]); got != c.confirms {
			t.Errorf("%s: confirms is %v", name, got)
		}
		if New(Doubtful, 1).Confirms(claim, asker, c.log[0], c.log[1:]) {
			t.Errorf("%s: a node that cannot show its own disk confirms", name)
		}
	}
}

func TestAfterAChangeOfVotersTheNewOnesMustConfirm(t *testing.T) {
	var founders []roster.Member
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		founders = append(founders, roster.Member{Name: name, Peer: name + ":1"})
	}
	five := roster.Found(founders)
	self, holder, other := five.Members[0], five.Members[1], five.Members[2]
	remove := func(m *roster.Membership, member roster.Member) *roster.Membership {
		smaller, err := roster.Change{Verb: roster.Remove, Node: roster.Member{Name: member.Name}}.Apply(m)
		if err != nil {
			t.Fatal(err)
		}
		return smaller
	}
	four := remove(five, five.Members[4])
	for name, c := range map[string]struct {
		committed *roster.Membership
		lifted    bool
	}{
		"a bystander was removed":           {four, true},
		"the holder was removed":            {remove(five, holder), false},
		"an earlier process was readmitted": {four.Readmit(map[string]uint64{self.Name: 22}), false},
	} {
		f := New(Doubtful, 1)
		f.Returned(&Deposit{Membership: five, Holder: holder.Replica}, self.Replica)
		f.Confirm(five.Members[3].Name, five.Epoch)
		f.Reclaim(c.committed)
		if f.Confirm(holder.Name, c.committed.Epoch) {
			t.Errorf("%s: a confirmation of the earlier claim has counted", name)
		}
		if lifted := f.Confirm(other.Name, c.committed.Epoch); lifted != c.lifted {
			t.Errorf("%s: lifted is %v", name, lifted)
		}
	}
}

// The first process may have taken part in Raft with the marker even if none of its later reports has arrived.
// The marker is then out of date, and would vouch for an image of the disk from before that.
func TestAHolderReturnsADepositOnlyToTheFirstProcessThatItHears(t *testing.T) {
	const firstTicket, secondTicket = 1, 2
	deposit := &Deposit{Stamp: 7, Membership: five}
	var custody Custody
	custody.Hear(deposit, 0)

	for range 2 { // the answer to the first report may be lost
		custody.Hear(nil, firstTicket)
		if custody.Claimed() != deposit {
			t.Fatal("the first process after the reboot did not get the deposit")
		}
	}
	custody.Hear(nil, secondTicket)
	if custody.Claimed() != nil {
		t.Error("a second process got the deposit")
	}
}
