package exchange

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/lanternway/logitx/internal/wire"
)

// A name keeps its labels for as long as the cluster remembers it, but a restore can undo a set and free its name.
// So from level 3 a set also has a mark, which a site saves with its predictions. It is a MAC under the exchange's key.
// A backup has that key, so labels that are given again get the same mark. A site has not, so it cannot test guesses by it.

// A mark's low bits are the MAC's. The 20 above them tell which key made it, so it is below 2^53, as a proof is.
const setMACBits = 32

// markOfSet is 0 below level 3. Appended classes are blank, and change no mark, whether they came before the set or after.
func (e *Exchange) markOfSet(labels []byte) uint64 {
	if e.state.Level < wire.Level3 {
		return 0
	}
	mac := hmac.New(sha256.New, e.Key[:])
	mac.Write(binary.LittleEndian.AppendUint64(nil, uint64(len(labels)/len(e.Classes))))
	for len(labels) > 0 && labels[len(labels)-1] == wire.NotLabelled {
		labels = labels[:len(labels)-1]
	}
	mac.Write(labels)
	ofKey := uint64(e.markOfKey())%(1<<20-1) + 1
	return ofKey<<setMACBits | uint64(binary.LittleEndian.Uint32(mac.Sum(nil)))
}

// CheckMark refuses predictions that were made when the set's name had other labels. Marks can be compared only if both
// are there, and are of one key: an exchange that a list has created again has another.
func (v *ValidationSet) CheckMark(mark uint64) *wire.Refusal {
	if mark == v.Mark || mark>>setMACBits != v.Mark>>setMACBits || v.Mark == 0 {
		return nil
	}
	return wire.Refuse(wire.WrongValidationSet, "the predictions are for a validation set %s that a restore has undone, and that name now has other labels", v.Name)
}
