package machine

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// One exchange with a long window once made a restart keep the dead payloads of all for that long.
func TestARestartKeepsNoMoreThanItMust(t *testing.T) {
	m, payloads := newMachine(t)
	var founders []ledger.Member
	for i, name := range []string{"a", "b", "c", "d", "e", "f"} {
		founders = append(founders, ledger.Member{Name: name, Peer: name, Zone: []string{"x", "y", "z"}[i%3]})
	}
	members := roster.Found(founders) // a holds shard 0, and not shard 1
	var index uint64
	apply := func(c exchange.Command) {
		index++
		m.Apply([]ledger.Entry{{Index: index, Command: c.Encode(), Membership: members}},
			ledger.Mark{Index: index, Opaque: replica.Mark{Membership: members}.Encode()})
	}
	act := func(a exchange.Act) {
		m.View(func(s *exchange.State) { a.By, _ = s.Principal(wire.HashToken("admin")) })
		a.Nonce = index
		apply(exchange.Command{Act: &a})
	}
	apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin")}})
	act(exchange.Act{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 2, ItemsPerShard: 1, Window: wire.Duration(time.Hour)}}})
	act(exchange.Act{Exchange: "x", Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: "ann", TokenHash: wire.HashToken("ann")}}}})
	put := func(shard uint32, value byte, bytes int) wire.Digest {
		content := wire.NewContent(1, []byte{value}, make([]byte, bytes))
		must(0, payloads.Put([]payload.Item{{Digest: content.Digest(), Group: shard, Data: content}}, 0))
		return content.Digest()
	}
	replaced, live, handedOn, dead := put(0, 1, 1), put(0, 2, 1), put(1, 3, 1), put(0, 4, 4000)
	var all []uint64
	for _, member := range members.Members {
		all = append(all, member.Replica)
	}
	for i, d := range []wire.Digest{replaced, live} {
		apply(exchange.Command{Record: &exchange.Record{Epoch: members.Epoch, Holders: all, Uploads: []exchange.Upload{
			{Revision: uint64(i + 1), Generation: 1, Digest: d, Evidence: []byte{1}},
		}}})
	}
	if m.uses.counting.Wait(); payloads.Stats().LiveBytes == 0 {
		t.Fatal("the uploads did not count")
	}

	m.View(func(s *exchange.State) { m.uses.recount(s, index, members) })
	has := func(d wire.Digest) bool { return payloads.View(d, func([]byte) {}) == nil }
	for clockMs := uint64(0); has(dead); clockMs += exchange.MaxStepMs {
		if clockMs > 600_000 {
			t.Fatal("a dead payload is still there after ten minutes on the ledger's clock")
		}
		apply(exchange.Command{Step: &exchange.Step{FromMs: clockMs, StepMs: exchange.MaxStepMs}})
		time.Sleep(exchange.MaxStepMs * time.Millisecond / 50)
	}
	if !has(replaced) || !has(live) || !has(handedOn) {
		t.Errorf("kept: within its window %t, live %t, of a slice handed on %t", has(replaced), has(live), has(handedOn))
	}
}
