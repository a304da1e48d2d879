package probe

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/logitx/test/crosscheck/api"
)

// number gives the revisions, with a ! after each that is known. A model is its id, revision and generation.
func (t *trial) number(site *api.Client, above int, models ...[3]int) string {
	var asked []api.Model
	for _, m := range models {
		asked = append(asked, api.Model{ID: m[0], Revision: m[1], Generation: m[2]})
	}
	var n api.Numbering
	if err := t.call(func(node int) (err error) { n, err = site.Number(node, t.name, above, asked...); return err }); err != nil {
		return reason(err)
	}
	var revisions []string
	for _, m := range n.Models {
		revisions = append(revisions, fmt.Sprint(m.Revision)+map[bool]string{true: "!"}[m.Known])
	}
	return strings.Join(revisions, " ")
}

func numbering(t *trial) {
	t.create(nil)
	type m = [3]int
	t.want("two models", t.number(t.a, 0, m{1, 1000007, 1}, m{2, 2000005, 1}), "1000007 2000005")
	t.want("an image with the first, and new work", t.number(t.a, 0, m{1, 1000007, 1}, m{3, 2000001, 1}), "1000007! 3000001")
	t.want("the same again", t.number(t.a, 0, m{1, 1000007, 1}, m{3, 2000001, 1}), "1000007! 3000001!")
	t.want("an upload under the site's own revision", t.send(t.a, frame(0, 7000009, 1)), "0:1:a")
	t.want("above a revision that was used", t.number(t.a, 0, m{4, 4000002, 1}), "8000002")
	t.want("above an earlier model, and each other", t.number(t.a, 20000000, m{5, 3, 1}, m{6, 2, 1}), "21000003 22000002")
	t.want("another site with the same id", t.number(t.b, 0, m{3, 2000001, 1}), "2000001")
	t.want("a reader", t.number(t.reader, 0, m{7, 1, 1}), "forbidden")
	t.want("revision 0", t.number(t.a, 0, m{7, 0, 1}), "malformed")
	t.want("too many", t.number(t.a, 0, slices.Repeat([]m{{8, 1, 1}}, 129)...), "malformed", "too_large")
	for batch := range 9 {
		var models []m
		for i := range 128 {
			n := 100 + batch*128 + i
			models = append(models, m{n, n * 1e6, 1})
		}
		t.want("many more", strings.Contains(t.number(t.a, 0, models...), "!"), false)
	}
	t.want("a forgotten model", t.number(t.a, 0, m{2, 2000005, 1}), "2000005!")
	t.want("a raised one, after 1,024 others", t.number(t.a, 0, m{4, 4000002, 1}), "8000002!")
	t.want("a revision that cannot be raised", t.number(t.b, 1<<53-1, m{9, 1, 1}), "malformed")
}

func advice(t *trial) {
	t.create(api.Object{"shards": 500})
	var shards, holders []string
	for range t.admin.Addresses {
		var plan struct{ Shards []int }
		t.want("assignments", t.ask(t.a, "POST", "/assignments", api.Object{"shards": 20}, &plan), "yes")
		t.want("their number", len(plan.Shards), 20)
		shards = append(shards, fmt.Sprint(slices.Sorted(slices.Values(plan.Shards))))
	}
	for range t.admin.Addresses {
		var placement api.Object
		t.want("the placement", t.ask(t.a, "GET", "/placement", nil, &placement), "yes")
		holders = append(holders, fmt.Sprint(placement))
	}
	t.want("different assignments", len(slices.Compact(shards)), 1)
	t.want("different placements", len(slices.Compact(holders)), 1)
}

func madeFor(t *trial) {
	t.create(nil)
	var described struct{ Identity string }
	t.want("the description", t.ask(t.a, "GET", "", nil, &described), "yes")
	t.want("a pin", t.ask(t.admin, "PUT", "/manifest", api.Object{"digest": strings.Repeat("ab", 32)}, nil), "yes")
	t.want("a ban", t.ask(t.admin, "PATCH", "", api.Object{"forbid_fixed_models": true}, nil), "yes")
	for header, want := range map[string]string{
		"id=0123456789ab": "wrong_exchange", "ref=0123456789ab": "wrong_exchange", "fixed": "fixed_model",
	} {
		t.a.For = header
		t.want("an upload for "+header, t.send(t.a, frame(0, 1, 1)), want)
		t.want("a lookup for "+header, t.lookUp(t.a, frame(0, 1, 1)), want)
	}
	t.a.For = "id=" + described.Identity + ",ref=abababababab"
	t.want("an upload for this exchange", t.send(t.a, frame(0, 2, 1)), "0:1:a")
}
