package status

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// An override leaves an exchange waiting just as a restore does, and the operator who made it has restored nothing.
func TestTheNotesOnWhatWasUndoneNameAnOverrideToo(t *testing.T) {
	s := exchange.New()
	s.Found(exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Level: wire.NewestLevel})
	admin, _ := s.Principal(wire.HashToken("admin"))
	created := (&qualitytest.Task{Classes: 1, Shards: 1, Items: 1}).Exchange("x")
	if refusal := s.Apply(exchange.Command{AdminOp: &exchange.AdminOp{By: admin, Create: &created}}).Refusal; refusal != nil {
		t.Fatal(refusal)
	}
	e := s.Exchanges[0]
	e.Resumed.Generation, e.Unsettled.From, e.Awaited = 5, 1, &exchange.AwaitedSet{Name: "spring"}
	notes := strings.Join(append(RestoreNotes(s), AttentionNotes(s, exchange.AllTotals{e.ID: {}}, time.Time{})...), "\n")
	for _, want := range []string{"has put exchange x back to generation 1", "has undone the validation set spring"} {
		if !strings.Contains(notes, "A restore or an override "+want) {
			t.Errorf("the notes lack %q:\n%s", want, notes)
		}
	}
}
