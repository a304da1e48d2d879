package fsm

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAFinalizationCountsOnlyForTheMembersThatWereJustAsked(t *testing.T) {
	r := newRig(t, alone(), wire.Settings{Shards: 1})
	r.apply(exchange.Command{Tick: &exchange.Tick{StepMs: 100}})
	expect := func(after string, level, logged wire.Level) {
		t.Helper()
		r.save()
		must(0, r.load())
		if r.state.Level != level || r.state.LoggedLevel() != logged {
			t.Fatalf("after %s the level is %d, and the log needs %d", after, r.state.Level, r.state.LoggedLevel())
		}
	}
	expect("no command", 0, 0)
	r.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: 1, Epoch: r.members.Epoch + 1, UntilMs: 100}})
	expect("one for other members", 0, 1)
	r.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: 1, Epoch: r.members.Epoch, UntilMs: 99}})
	expect("a late one", 0, 1)
	r.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: 1, Epoch: r.members.Epoch, UntilMs: 100}})
	expect("one in time", 1, 1)
	r.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: 1}})
	expect("an override", 1, 1)
}
