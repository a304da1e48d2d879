package fsm

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/wire"
)

// The machine is a's. With b and c it keeps shard 0 for its zone, and d, e and f keep shard 1.
func TestAMachineInAZone(t *testing.T) {
	var founders []ledger.Member
	for i, name := range []string{"a", "b", "c", "d", "e", "f"} {
		founders = append(founders, ledger.Member{Name: name, Peer: name, Zone: []string{"x", "y", "z"}[i%3]})
	}
	m := newRig(t, roster.Found(founders), wire.Settings{Shards: 2})
	digests := []wire.Digest{{1}, {2}}
	for holders, counts := range map[string]bool{"abc": false, "abcd": false, "adef": false, "acde": true} {
		record := &exchange.Record{Epoch: m.members.Epoch}
		for shard, digest := range digests {
			record.Uploads = append(record.Uploads, exchange.Upload{Shard: uint32(shard), Revision: 1, Generation: 1, Digest: digest, Positives: []byte{1}})
		}
		for _, name := range holders {
			member, _ := m.members.Named(string(name))
			record.Holders = append(record.Holders, member.Replica)
		}
		if got := m.apply(exchange.Command{Record: record}).Verdicts != nil; got != counts {
			t.Errorf("a record of both shards on %s counts: %t", holders, got)
		}
	}
	wants := func(when string, first, second bool) {
		t.Helper()
		m.apply(exchange.Command{Tick: &exchange.Tick{}})
		if m.payloads.IsMissing(digests[0]) != first || m.payloads.IsMissing(digests[1]) != second || m.Whole(m.index-1) != (!first && !second) {
			t.Errorf("%s it misses %d payloads, and whole is %t", when, m.payloads.Stats().Missing, m.Whole(m.index-1))
		}
	}
	wants("at first", true, false)
	m.members = must(ledger.Change{Verb: ledger.Remove, Node: ledger.Member{Name: "d"}}.Apply(m.members))
	wants("once d is leaving", true, true)
	m.members = must(ledger.Change{Verb: ledger.Add, Node: ledger.Member{Name: "g", Peer: "g", Zone: "x"}}.Apply(m.members))
	m.members = must(ledger.Change{Verb: ledger.Remove, Node: ledger.Member{Name: "a"}}.Apply(m.members))
	m.members = m.members.Move(func(ledger.Member) bool { return true })
	wants("while it hands over", true, true)
	m.members = m.members.Move(func(ledger.Member) bool { return true })
	wants("in the end", false, false)
}
