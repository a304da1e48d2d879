package exchange

import (
	"strings"

	"github.com/lanternway/logitx/internal/base/checksum"
)

// An index is a map that is kept twice. A key in which a bit has flipped looks like one that never was there, and a checksum
// could tell them apart only by a walk through all the keys, which any stranger could then make a node take.
type index[K, V comparable] struct{ first, second map[K]V }

func newIndex[K, V comparable]() index[K, V] { return index[K, V]{map[K]V{}, map[K]V{}} }

// find notes a checksum mismatch in s if the two maps disagree.
func (x index[K, V]) find(s *State, key K) (V, bool) {
	value, found := x.first[key]
	if again, foundAgain := x.second[key]; again != value || foundAgain != found {
		s.expect(0, checksum.Sum(len(x.first)<<1|1))
		var none V
		return none, false
	}
	return value, found
}

func (x index[K, V]) set(key K, value V) {
	x.first[key] = value
	if text, isText := any(key).(string); isText { // or both keys would have the same bytes
		key = any(strings.Clone(text)).(K)
	}
	x.second[key] = value
}

func (x index[K, V]) delete(key K) {
	delete(x.first, key)
	delete(x.second, key)
}
