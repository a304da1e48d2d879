package roster

import "testing"

// checkFileEnds has a node whose clock is a day ahead take a change, which an override by a right clock then gives up.
// The machine that the change brought in is then revoked again, by a caller that has its file, or else only the authority's serial.
func checkFileEnds(t *testing.T, hasFile bool) {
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
	replaced := apply(first, Change{Verb: Replace, Node: Member{Name: "c", Peer: "c2"}, Second: now + day})
	addedAgain := apply(removed, Change{Verb: Add, Node: Member{Name: "c", Peer: "c2"}, Second: now + 60})
	for name, h := range map[string]struct {
		disk, givenUp *Membership
		verb          Verb
	}{
		"replaced, and removed":    {first, replaced, Remove},
		"replaced twice":           {first, replaced, Replace},
		"added again, and removed": {removed, addedAgain, Remove},
	} {
		certificate := h.givenUp.Retired["c"]
		end := Change{Verb: h.verb, Node: Member{Name: "c", Peer: "c3"}, EvenIfUnknown: true, Second: now + 3700}
		overridden := h.disk.Override("a", Remains{Incarnation: now + 3600}, Position{}, 1)
		if hasFile {
			end.Revokes = certificate
		} else {
			end = end.Against(overridden, certificate)
		}
		if m := apply(overridden, end); certificate >= m.Retired["c"] {
			t.Errorf("%s: the file still counts", name)
		}
	}
}

func TestARemovalAfterAnOverrideEndsAFileThatWasWrittenUnderAClockThatWasAhead(t *testing.T) {
	checkFileEnds(t, true)
}

func TestARemovalWithoutTheFileEndsOneThatWasWrittenUnderAClockThatWasAhead(t *testing.T) {
	checkFileEnds(t, false)
}
