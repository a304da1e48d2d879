package probe

import (
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/api"
)

// withheldLists holds each role's list against the administrator's, by "What a list withholds" in docs/reference/api.md.
func withheldLists(t *trial) {
	t.create(nil)
	t.send(t.a, frame(0, 1, 1))
	t.send(t.b, frame(0, 1, 1))
	whole := t.newest(0)
	t.want("the receipts", len(whole.List), 2)
	for name, caller := range map[string]*api.Client{"a": t.a, "b": t.b, "reader": t.reader} {
		want := slices.Clone(whole.List)
		for i, e := range want {
			if e.Site != name {
				e.Pool, e.Group = 255, 0
				e.Positives, e.Quality = make([]byte, classes), make([]byte, classes)
				want[i] = e
			}
		}
		v := t.newestFor(caller, 0)
		t.want("the list for "+name, v.List, want)
		t.want("the labels for "+name, v.Labels, whole.Labels)
		t.want("the list for "+name+" beside the administrator", t.newestFor(caller.Beside(t.admin), 0).List, whole.List)
	}
}
