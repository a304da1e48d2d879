package machine

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/wire"
)

// The machine is a's. With b and c it keeps shard 0 for its zone, and d, e and f keep shard 1.
func TestAMachineInAZone(t *testing.T) {
	m, payloads := newMachine(t)
	var founders []ledger.Member
	for i, name := range []string{"a", "b", "c", "d", "e", "f"} {
		founders = append(founders, ledger.Member{Name: name, Peer: name, Zone: []string{"x", "y", "z"}[i%3]})
	}
	members := roster.Found(founders)
	var index uint64
	apply := func(c exchange.Command) exchange.Outcome {
		index++
		entries := []ledger.Entry{{Index: index, Command: c.Encode(), Membership: members}}
		m.Apply(entries, ledger.Mark{Index: index, Opaque: replica.Mark{Membership: members}.Encode()})
		m.uses.counting.Wait()
		return entries[0].Result.(exchange.Outcome)
	}
	act := func(a exchange.Act) {
		m.View(func(s *exchange.State) { a.By, _ = s.Principal(wire.HashToken("admin")) })
		a.Nonce = index
		apply(exchange.Command{Act: &a})
	}
	apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin")}})
	act(exchange.Act{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 2, ItemsPerShard: 1}}})
	act(exchange.Act{Exchange: "x", Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: "ann", TokenHash: wire.HashToken("ann")}}}})
	digests := []wire.Digest{{1}, {2}}
	for holders, counts := range map[string]bool{"abc": false, "abcd": false, "adef": false, "acde": true} {
		record := &exchange.Record{Epoch: members.Epoch}
		for shard, digest := range digests {
			record.Uploads = append(record.Uploads, exchange.Upload{Shard: uint32(shard), Revision: 1, Generation: 1, Digest: digest, Evidence: []byte{1}})
		}
		for _, name := range holders {
			member, _ := members.Named(string(name))
			record.Holders = append(record.Holders, member.Replica)
		}
		if got := apply(exchange.Command{Record: record}).Verdicts != nil; got != counts {
			t.Errorf("a record of both shards on %s counts: %t", holders, got)
		}
	}
	wants := func(when string, first, second bool) {
		t.Helper()
		apply(exchange.Command{Step: &exchange.Step{}})
		if payloads.IsMissing(digests[0]) != first || payloads.IsMissing(digests[1]) != second || m.Whole(index-1) != (!first && !second) {
			t.Errorf("%s it misses %d payloads, and whole is %t", when, payloads.Stats().Missing, m.Whole(index-1))
		}
	}
	wants("at first", true, false)
	members = must(ledger.Change{Verb: ledger.Remove, Node: ledger.Member{Name: "d"}}.Apply(members))
	wants("once d is leaving", true, true)
	members = must(ledger.Change{Verb: ledger.Add, Node: ledger.Member{Name: "g", Peer: "g", Zone: "x"}}.Apply(members))
	members = must(ledger.Change{Verb: ledger.Remove, Node: ledger.Member{Name: "a"}}.Apply(members))
	members = members.Move(func(ledger.Member) bool { return true })
	wants("while it hands over", true, true)
	members = members.Move(func(ledger.Member) bool { return true })
	wants("in the end", false, false)
}
