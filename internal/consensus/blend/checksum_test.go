package blend

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/bitflip"
)

// Each number that the sums hold is corrupted in turn. They must then notice, or else go on giving the right labels.
func TestSumsInWhichABitHasFlippedGiveNoWrongLabels(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 3}, 4)
	var list []Upload
	for site := range uint32(13) {
		pool := uint8(1)
		if site < 3 {
			pool = wire.HospitalPool
		}
		list = append(list, w.upload(20+site%2, pool, uint8(site)))
		list[site].Site = site
	}
	kept := func() *Running {
		r := NewRunning(w.shape, w.halfLife, w.rule)
		if _, err := r.Become(list, w.fetch); err != nil {
			t.Fatal(err)
		}
		return r
	}
	// In the end every site has replaced its upload, and so each thing that was kept has been used.
	var lists [][]Upload
	var wanted []*Labels
	for site, last := 0, list; site < len(list); site++ {
		last = append([]Upload(nil), last...)
		last[site] = w.upload(22, last[site].Pool, last[site].Group)
		last[site].Site = uint32(site)
		lists, wanted = append(lists, last), append(wanted, w.naive(last).Labels)
	}
	for i := range bitflip.Places(kept()) {
		r := kept()
		place := bitflip.Places(r)[i]
		place.Flip()
		for site := range lists {
			got, err := r.Advance(nil, lists[site][site:site+1], w.fetch)
			if errors.Is(err, ErrChanged) {
				break
			}
			if err != nil || !bytes.Equal(got.Exact, wanted[site].Exact) || !bytes.Equal(got.Present, wanted[site].Present) {
				t.Fatalf("after a flip in %s, the labels are wrong or the error is %v", place.Path, err)
			}
		}
	}
}

// The memory of a voice is used again, and an upload does not overwrite the classes from which it abstains.
func TestSavedSumsHoldNoValuesOfAnUploadThatIsNotInThem(t *testing.T) {
	const items, bias = 32, 0x80
	shape := wire.Shape{Classes: 2, Items: items}
	var secret, asKept []byte
	for i := range byte(items) {
		secret = append(secret, i+1)
		asKept = append(asKept, i+1+bias)
	}
	keepsSecret := func(site uint32, positives, values []byte) bool {
		content := wire.NewContent(1, positives, values)
		upload := Upload{
			Site: site, Version: uint64(site), Digest: content.Digest(), Generation: 1,
			Pool: wire.HospitalPool, Positives: positives, Quality: []byte{128, 128},
		}
		sums := NewRunning(shape, 0, wire.NewestRule)
		defer sums.Release()
		_, err := sums.Become([]Upload{upload}, func(_ []wire.Digest, use func(int, ...wire.Content)) error {
			use(0, content)
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return bytes.Contains(sums.b.voices[0].values, asKept)
	}
	for range 20 { // pooled memory is not always used again
		if !keepsSecret(1, []byte{5, 5}, bytes.Repeat(secret, 2)) {
			t.Fatal("a hospital's values are not where this test looks for them")
		}
		// Another hospital, which abstains from the first class.
		if keepsSecret(2, []byte{0, 5}, make([]byte, shape.Values())) {
			t.Fatal("the sums of a list that has only the second hospital contain a whole class of the first one's predictions")
		}
	}
}

func TestAnUploadIsNoCopyOnceAnyOfItsFieldsHasChanged(t *testing.T) {
	fresh := func() Upload { return Upload{Positives: []byte{1, 2}, Quality: []byte{3, 4}} }
	u := fresh()
	for _, place := range bitflip.Places(&u) {
		place.Flip()
		if u.IsCopyOf(fresh()) {
			t.Errorf("a flip in %s is not noticed", place.Path)
		}
		place.Flip()
	}
	if !u.IsCopyOf(fresh()) {
		t.Error("an upload differs from its copy")
	}
	if u.Calibration = new(wire.Calibration); u.IsCopyOf(fresh()) {
		t.Error("another calibration is not noticed")
	}
}
