package quality

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTheLooksThatAreKeptAreThoseThatARoundWouldTakeFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, sites := range []uint32{0, 1, mostLooks, 2 * mostLooks, 2*mostLooks + 1, 5000} {
		for name, second := range map[string]func(site uint32) uint32{
			"alike":     func(uint32) uint32 { return 0 },
			"falling":   func(site uint32) uint32 { return (sites - site) / 3 },
			"at random": func(uint32) uint32 { return random.Uint32N(50) },
		} {
			var kept firstDue
			var all []dueLook
			for site := range sites {
				all = append(all, dueLook{at: time.Unix(int64(second(site)), 0), site: site})
				kept.add(all[site])
			}
			slices.SortStableFunc(all, func(a, b dueLook) int { return a.at.Compare(b.at) })
			if !slices.Equal(kept.inOrder(), all[:min(sites, mostLooks)]) {
				t.Errorf("of %d looks that are due %s, others are kept", sites, name)
			}
		}
	}
}
