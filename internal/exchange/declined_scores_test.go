package exchange_test

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// The site is told after the first copy that its model inherits, and that nothing was recorded.
func TestAScoreThatWasDeclinedIsNotRecordedByASecondCopy(t *testing.T) {
	h := newHarness(t)
	settings := wire.Settings{
		Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1,
		ParticipationPercent: new(uint32(0)), GenerationPeriod: wire.Duration(time.Second),
	}
	h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: settings, ValidationLabels: []byte{0, 1}}}))
	h.apply(h.adminOp("x", exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: "ann", TokenHash: digestOf(0)}}}}))
	by, _ := h.state.Principal(digestOf(0))
	current := func() *exchange.Exchange { return h.state.Exchanges[0] }
	fit := func(revision uint64) exchange.Command {
		return exchange.Command{RecordScore: &exchange.RecordScore{
			ScoreRequest: exchange.ScoreRequest{By: by, ValidationSerial: current().Validation.Serial, Revision: revision, Generation: 1},
			Declined:     current().Sites[by.ID].Declined,
			Scale:        []uint8{wire.IdentityScale}, Offset: []int8{0}, Losses: []uint32{900},
		}}
	}
	const last = exchange.ScoresPerGeneration + 1
	tooMany := fit(last)
	for revision := range uint64(exchange.ScoresPerGeneration) {
		h.apply(fit(revision + 1))
	}
	h.apply(tooMany)
	if current().NewestScore(by.ID).Revision == last {
		t.Fatal("one score too many was recorded")
	}

	h.submit(h.state.ClockMs, exchange.Upload{Site: by.ID, Serial: by.Serial, Revision: 1, Generation: 1, Positives: []byte{1}})
	for current().Generation == 1 {
		h.step(500)
	}
	h.restart()
	if h.apply(tooMany); current().NewestScore(by.ID).Revision == last {
		t.Error("the second copy recorded the score that the first had declined")
	}
	if h.apply(fit(last)); current().NewestScore(by.ID).Revision != last {
		t.Error("the same request was not scored in the next generation")
	}
}
