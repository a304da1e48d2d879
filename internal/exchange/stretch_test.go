package exchange

import "testing"

func TestStretchesHaveEachSiteOnce(t *testing.T) {
	for _, sites := range []int{0, 1, stretchSites, stretchSites + 1, 3 * stretchSites} {
		e, next := &Exchange{Sites: make([]*Site, sites)}, 0
		InStretches(func(s Stretch) int {
			for id := range e.SitesIn(s) {
				if id != next || id-s.From >= stretchSites {
					t.Fatalf("of %d sites, %v has site %d in place of %d", sites, s, id, next)
				}
				next++
			}
			return len(e.Sites)
		})
		if next != sites {
			t.Errorf("%d sites of %d were read", next, sites)
		}
	}
}
