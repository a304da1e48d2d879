package exchange_test

import (
	"fmt"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/wire"
)

// lossRig has one exchange, with sites 0 to 2 and shards 0 and 1.
type lossRig struct{ *harness }

func newLossRig(t *testing.T) lossRig {
	h, enrol := newHarness(t), &exchange.Enrol{Role: wire.RoleSite}
	for site := range 3 {
		name := fmt.Sprint("s", site)
		enrol.List = append(enrol.List, wire.Enrolment{Name: name, TokenHash: wire.HashToken(name)})
	}
	h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 2, ItemsPerShard: 1}}}))
	h.apply(h.adminOp("x", exchange.AdminOp{Enrol: enrol}))
	return lossRig{h}
}

func (r lossRig) upload(site, shard uint32, revision uint64, content string) uint64 {
	r.t.Helper()
	u := exchange.Upload{
		Site: site, Serial: r.state.Exchanges[0].Sites[site].Serial, Shard: shard, Revision: revision, Generation: 1,
		Digest: digestOf(content), Positives: []byte{1},
	}
	v, _ := r.submit(r.state.ClockMs, u)
	if v.Version == 0 {
		r.t.Fatal(v.Refusal)
	}
	return v.Version
}

func digestsOf(contents []string) (digests []wire.Digest) {
	for _, content := range contents {
		digests = append(digests, digestOf(content))
	}
	return digests
}

func (r lossRig) open(by string, contents ...string) uint64 {
	return r.apply(exchange.Command{OpenInquiry: &exchange.OpenInquiry{By: by, Payloads: digestsOf(contents)}}).Inquiry
}

func (r lossRig) declare(inquiry uint64, want string, contents ...string) {
	r.t.Helper()
	o := r.apply(exchange.Command{DeclareLost: &exchange.DeclareLost{Inquiry: inquiry, Payloads: digestsOf(contents)}})
	if got := fmt.Sprint(o.Lost); got != want {
		r.t.Fatalf("lost %s, and not %s", got, want)
	}
	r.restart()
}

func TestEveryUseOfALostPayloadEnds(t *testing.T) {
	r := newLossRig(t)
	r.upload(0, 0, 1, "gone")
	r.upload(1, 0, 1, "gone")
	r.upload(2, 0, 1, "kept")
	r.upload(0, 1, 1, "gone")
	r.upload(1, 1, 1, "gone and replaced")
	r.upload(1, 1, 2, "kept and replaced")
	r.upload(1, 1, 3, "kept too")
	r.restart() // so that the window has rows to be rewritten

	inquiry := r.open("node1", "gone", "gone and replaced")
	r.restart()
	r.declare(inquiry, "[x:0:1:s0 x:0:2:s1 x:1:1:s0]", "gone", "gone and replaced")
	r.declare(inquiry, "[]", "gone", "gone and replaced") // the ledger may repeat a command
	if len(r.uses) != 3 || r.uses[digestOf("kept and replaced")] != 1 {
		t.Errorf("%d payloads are in use", len(r.uses))
	}
	e := r.state.Exchanges[0]
	if v, _ := r.version(e, 0, 0); v.Number != 4 || len(v.List) != 1 || v.List[0].Site != "s2" {
		t.Errorf("the newest version is %+v", v)
	}
	if v, _ := r.version(e, 0, 3); len(v.List) != 3 || !v.PastPayloadRetention {
		t.Errorf("the version before is %+v", v)
	}
	if wording.SiteStatus(e, 0).LostReceipts != 2 || len(e.LostSlots(0)) != 2 || r.state.LostReceipts != 3 {
		t.Errorf("site 0 is told of %+v", e.LostSlots(0))
	}

	if r.upload(0, 0, 1, "gone") != 1 || len(e.LostSlots(0)) != 2 || r.uses[digestOf("gone")] != 0 {
		t.Error("a retry did not get its receipt, or changed something")
	}
	if r.upload(0, 0, 2, "gone") != 5 || len(e.LostSlots(0)) != 1 {
		t.Error("a new revision did not make up for the loss")
	}
	r.restart()
}

func TestTheSameBytesStrikeAPayloadOffEveryInquiry(t *testing.T) {
	r := newLossRig(t)
	r.upload(0, 0, 1, "retried")
	r.upload(1, 0, 1, "sent by another")
	r.upload(2, 0, 1, "gone")
	all := []string{"retried", "sent by another", "gone"}
	first, second := r.open("node1", all...), r.open("node2", all...)
	r.upload(0, 0, 1, "retried")
	r.upload(2, 1, 1, "sent by another")
	r.declare(second, "[x:0:3:s2]", all...)
	r.declare(first, "[]", all...)
}

// BenchmarkDeclareLost times the pause of the ledger for the largest round, at the full size of the network.
func BenchmarkDeclareLost(b *testing.B) {
	const sites, shards, lost = 634, 4000, 8192
	s := exchange.New()
	s.Found(exchange.Genesis{})
	admin, _ := s.Principal(wire.Digest{})
	enrol := &exchange.Enrol{Role: wire.RoleSite}
	for site := range sites {
		name := fmt.Sprint("s", site)
		enrol.List = append(enrol.List, wire.Enrolment{Name: name, TokenHash: wire.HashToken(name)})
	}
	settings := wire.Settings{Name: "x", Classes: []string{"a"}, Shards: shards, ItemsPerShard: 1}
	s.Administer(&exchange.AdminOp{By: admin, Create: &wire.NewExchange{Settings: settings}})
	s.Administer(&exchange.AdminOp{By: admin, AdminOpID: exchange.AdminOpID{Nonce: 1}, Exchange: "x", Enrol: enrol})
	var digests []wire.Digest
	for i := range uint32(sites * shards) {
		site := i / shards
		u := exchange.Upload{
			Site: site, Serial: s.Exchanges[0].Sites[site].Serial, Shard: i % shards, Revision: 1, Generation: 1,
			Digest: digestOf(i), Positives: []byte{1},
		}
		s.Submit(0, []exchange.Upload{u})
		digests = append(digests, u.Digest)
	}
	for b.Loop() {
		gone := digests[:lost]
		digests = digests[lost:]
		opened := s.Apply(exchange.Command{OpenInquiry: &exchange.OpenInquiry{Payloads: gone}})
		declared := s.Apply(exchange.Command{DeclareLost: &exchange.DeclareLost{Inquiry: opened.Inquiry, Payloads: gone}})
		if len(declared.Lost) != lost {
			b.Fatalf("%d receipts were lost", len(declared.Lost))
		}
	}
}

func TestOnlyAnOpenInquiryCanBeConcluded(t *testing.T) {
	r := newLossRig(t)
	r.upload(0, 0, 1, "a")
	r.declare(0, "[]", "a")
	r.declare(r.open("node1", "b"), "[]", "a")

	// A late repeat of the opening must not undo a repair.
	inquiry := r.open("node1", "a")
	r.upload(0, 0, 1, "a")
	r.open("node1", "a")
	r.declare(inquiry, "[]", "a")

	inquiry = r.open("node1", "a")
	for range 61 {
		r.step(exchange.MaxStepMs)
	}
	r.declare(inquiry, "[]", "a")
}
