package exchange

import (
	"iter"
	"math/bits"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/wire"
)

// Few of a country's sites are hospitals or have had a mute, and a request about those must not visit all the others.

// A siteSet has a bit for each site.
type siteSet struct {
	words          []uint64
	storedChecksum checksum.Sum
}

func (s *siteSet) has(site uint32) bool {
	return int(site/64) < len(s.words) && s.words[site/64]>>(site%64)&1 != 0
}

func (e *Exchange) testedSet(s *siteSet) *siteSet {
	e.state.expect(s.storedChecksum, checksum.Of(0, s.words))
	return s
}

// include leaves the set alone if it agrees already. A bit that has flipped so as to agree still fails the next test.
func (e *Exchange) include(s *siteSet, id uint32, is bool) {
	if s.has(id) == is {
		return
	}
	e.testedSet(s)
	for int(id/64) >= len(s.words) {
		s.words = append(s.words, 0)
	}
	s.words[id/64] ^= 1 << (id % 64)
	s.storedChecksum = checksum.Of(0, s.words)
}

// noteInSets must follow each change of a site's kind or mutes.
func (e *Exchange) noteInSets(id uint32) {
	e.include(&e.hospitals, id, e.Sites[id].Kind == wire.Hospital)
	e.include(&e.everMuted, id, len(e.Sites[id].Mutes) > 0)
}

// membersOf yields the sites of a set with their IDs, in order. It has not tested them.
func (e *Exchange) membersOf(s *siteSet) iter.Seq2[uint32, *Site] {
	return func(yield func(uint32, *Site) bool) {
		for i, word := range e.testedSet(s).words {
			for ; word != 0; word &= word - 1 {
				if id := 64*i + bits.TrailingZeros64(word); id < len(e.Sites) && !yield(uint32(id), e.Sites[id]) {
					return
				}
			}
		}
	}
}

// Hospitals yields them with their IDs, in order, whether or not they are active. It has not tested them.
func (e *Exchange) Hospitals() iter.Seq2[uint32, *Site] { return e.membersOf(&e.hospitals) }

// EverMuted is like Hospitals, for the sites that have Mutes.
func (e *Exchange) EverMuted() iter.Seq2[uint32, *Site] { return e.membersOf(&e.everMuted) }
