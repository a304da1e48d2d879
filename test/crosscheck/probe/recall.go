package probe

import (
	"context"
	"fmt"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

// A Recall is an exchange whose generation moves on after the backups have been taken, and whose sites keep its proof.
// It is checked by "The generation after a restore" in docs/reference/api.md.
type Recall struct {
	t    *trial
	seen struct {
		Generation int
		Proof      uint64 `json:"generation_proof"`
	}
}

const recallBound = 2

// NewRecall makes one, before any backup. What goes wrong in that is reported by Check.
func NewRecall(ctx context.Context, admin *api.Client) *Recall {
	r := &Recall{t: newTrial(ctx, admin)}
	r.t.run(func(t *trial) { t.create(api.Object{"generation_period": "200ms", "staleness_bound": recallBound}) })
	return r
}

// MoveOn ends generations until the first is stale. Call it after the last backup.
func (r *Recall) MoveOn() {
	r.t.run(func(t *trial) {
		for range recallBound + 2 {
			t.advance()
		}
		t.want("the proof", t.ask(t.a, "GET", "/generation", nil, &r.seen), "yes")
	})
}

// Check adds an operation to the record: whether a new incarnation goes to the proved generation, and to no other.
func (r *Recall) Check(ctx context.Context, admin *api.Client, to *record.Record) {
	r.t.ctx, r.t.admin = ctx, admin
	r.t.report(to, "a true proof, and no other, recalls its generation", func(t *trial) {
		show := func(site *api.Client, generation int, proof uint64) int {
			site.Seen = fmt.Sprint(generation, ".", proof)
			var out struct{ Generation int }
			t.want("showing "+site.Seen, t.ask(site, "GET", "/generation", nil, &out), "yes")
			return out.Generation
		}
		kept, seen := t.generation(), r.seen.Generation
		t.want("the generation after a false proof", show(t.a, seen, r.seen.Proof^1), kept)
		t.want("the generation after another's proof", show(t.a, seen-1, r.seen.Proof), kept)
		t.want("the generation after its proof", show(t.a, seen, r.seen.Proof), seen)
		t.want("the generation for a caller with no proof", t.generation(), seen)
		t.want("the generation once every site has called", show(t.b, seen, r.seen.Proof), seen)
		t.want("what was stale before", t.send(t.a, frame(0, 1, seen-recallBound-1)), "stale")
		t.want("one ahead", t.send(t.a, frame(0, 2, seen+1)), "future_generation")
		t.want("exactly the bound", t.send(t.a, frame(0, 3, seen-recallBound)) != "stale", true)
		t.want("the receipts", len(t.newest(0).List), 1)
	})
}
