package fsm

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// One exchange with a long payload retention once made a restart keep the dead payloads of all for that long.
func TestARestartKeepsWhatItsLogNeedsAndNoMore(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	m := newRig(t, alone(), wire.Settings{Shards: 1, PayloadRetention: wire.Duration(time.Hour)})
	payloads := m.payloads
	var revision uint64
	put := func(value byte, bytes int) wire.Digest {
		content := wire.NewContent(1, []byte{value}, make([]byte, bytes))
		must(0, payloads.Put([]payload.Item{{Digest: content.Digest(), Data: content}}, 0))
		return content.Digest()
	}
	record := func(d wire.Digest) {
		revision++
		m.apply(exchange.Command{Record: &exchange.Record{Epoch: 1, StampMs: m.Clock().Ms, Holders: []uint64{1}, Uploads: []exchange.Upload{
			{Revision: revision, Generation: 1, Digest: d, Positives: []byte{1}},
		}}})
	}
	step := func() {
		m.apply(exchange.Command{Tick: &exchange.Tick{FromMs: m.Clock().Ms, StepMs: exchange.MaxStepMs}})
		time.Sleep(20 * time.Millisecond)
	}
	replaced, live, usedLater, dead := put(1, 1), put(2, 1), put(3, 1), put(4, 4000)
	record(replaced)
	record(live)

	// The restart has a long log to replay, whose last entry uses a copy with an old stamp.
	const steps = 250 // which outlast timeToPinAgain
	m.View(func(s *exchange.State) { m.uses.recount(s, m.index, m.members) })
	m.Replaying(m.index + steps + 1)
	for range steps {
		step()
	}
	record(usedLater)
	for payloads.Has(dead) {
		if step(); m.Clock().Ms > 1800_000 {
			t.Fatal("a dead payload is still there after half of the window")
		}
	}
	if !payloads.Has(replaced) || !payloads.Has(live) || !payloads.Has(usedLater) {
		t.Errorf("kept: replaced %t, live %t, used later %t", payloads.Has(replaced), payloads.Has(live), payloads.Has(usedLater))
	}
}

func TestAResetMachineFreesNothingUntilItHasCaughtUpWithALeader(t *testing.T) {
	m := newRig(t, alone(), wire.Settings{Shards: 1})
	must(0, m.Reset())
	m.uses.collectAfter = time.Time{}
	content := wire.NewContent(1, []byte{1}, []byte{7})
	must(0, m.payloads.Put([]payload.Item{{Digest: content.Digest(), Data: content}}, 0))
	if m.uses.collectFrom != ledger.UnknownEnd {
		t.Fatalf("it collects from entry %d on, before it has heard a leader", m.uses.collectFrom)
	}
	m.ReplayEndsAt(2)
	for index, deadline := uint64(2), time.Now().Add(time.Minute); m.payloads.Has(content.Digest()); index++ {
		if time.Now().After(deadline) {
			t.Fatal("a dead payload is still there after the replay")
		}
		m.uses.countAt(usesAt{first: index, last: index, cutoffMs: index * 60_000})
		time.Sleep(20 * time.Millisecond)
	}
}

// Up to its last entry, this replay is the same as the one below. So a machine cannot tell by itself that the copy is dead.
func TestAReplayKeepsAnErasedPayloadThatALaterEntryUsesAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	m, erased := replayPastAnErasure(t)
	m.payloads.Hold(erased, 0, 1000)
	if !m.payloads.Has(erased) {
		t.Error("the copy that the last entry uses has been freed")
	}
}

func replayPastAnErasure(t *testing.T) (m *rig, erased wire.Digest) {
	m = newRig(t, alone(), wire.Settings{Shards: 1})
	m.Replaying(ledger.UnknownEnd)
	m.uses.collectAfter = time.Time{}
	m.ReplayEndsAt(1000)
	content := wire.NewContent(1, []byte{1}, []byte{7})
	must(0, m.payloads.Put([]payload.Item{{Digest: content.Digest(), Data: content}}, 0))
	m.payloads.Hold(content.Digest(), 0, 1)
	m.payloads.Discard(content.Digest(), 1)
	for index := uint64(2); index < 150 && m.payloads.Has(content.Digest()); index++ {
		m.uses.countAt(usesAt{first: index, last: index, cutoffMs: index * 60_000})
		time.Sleep(20 * time.Millisecond)
	}
	return m, content.Digest()
}
