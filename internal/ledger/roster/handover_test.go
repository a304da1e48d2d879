package roster

import "testing"

func TestAHandoverToANodeThatNeverStartsCanBeCalledOff(t *testing.T) {
	m := zoned(3, 3)
	for _, c := range []Change{{Verb: Add, Node: node("node4", "c")}, {Verb: Remove, Node: Member{Name: "node3"}}, {Verb: Remove, Node: Member{Name: "node4"}}} {
		var err error
		if m, err = c.Apply(m); err != nil {
			t.Fatal(err)
		}
	}
	if staying, listed := m.Named("node3"); !listed || staying.Leaving {
		t.Errorf("zone c is left with %+v", staying)
	}
}
