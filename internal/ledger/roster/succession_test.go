package roster

import "testing"

// The node that took a change had a clock that was a day ahead. The override's is right.
func TestARemovalAfterAnOverrideEndsAFileThatWasWrittenUnderAClockThatWasAhead(t *testing.T) {
	const now, day = 30_000_000, 86400
	apply := func(m *Membership, c Change) *Membership {
		if c.Done(m) {
			return m
		}
		next, err := c.Apply(m)
		if err != nil {
			t.Fatal(err)
		}
		return next
	}
	first := Found([]Member{{Name: "a", Peer: "a"}, {Name: "b", Peer: "b"}, {Name: "c", Peer: "c"}})
	removed := apply(first, Change{Verb: Remove, Node: Member{Name: "c"}, Second: now + day})
	for name, h := range map[string]struct{ disk, givenUp *Membership }{
		"replaced":    {first, apply(first, Change{Verb: Replace, Node: Member{Name: "c", Peer: "c2"}, Second: now + day})},
		"added again": {removed, apply(removed, Change{Verb: Add, Node: Member{Name: "c", Peer: "c2"}, Second: now + 60})},
	} {
		certificate := h.givenUp.Retired["c"]
		m := h.disk.Override("a", Remains{History: now + 3600}, Position{}, 1)
		m = apply(m, Change{Verb: Remove, Node: Member{Name: "c"}, EvenIfUnknown: true, Second: now + 3700, Ends: certificate})
		if certificate >= m.Retired["c"] {
			t.Errorf("%s: the file still counts after node remove", name)
		}
	}
}
