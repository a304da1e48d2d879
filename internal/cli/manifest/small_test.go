package manifest

import (
	"image"
	"image/png"
	"strings"
	"testing"
)

func TestASmallCopyOfOtherItemsIsNotPinned(t *testing.T) {
	root := t.TempDir()
	build := func(side int) {
		var encoded strings.Builder
		if err := png.Encode(&encoded, image.NewGray(image.Rect(0, 0, side, side))); err != nil {
			t.Fatal(err)
		}
		put(t, root, "a.png", encoded.String())
		if _, err := Build(t.Context(), root, []string{"a.png"}, 1); err != nil {
			t.Fatal(err)
		}
	}
	shrinkAndPin := func() {
		if _, err := PackSmall(t.Context(), root, t.TempDir(), 2); err != nil {
			t.Fatal(err)
		}
		if pin, err := DescribeSmall(root, Validation{}); pin == nil {
			t.Fatal(err)
		}
	}
	build(4)
	shrinkAndPin()
	if err := Abandon(root); err != nil {
		t.Fatal(err)
	}
	build(5)
	if _, err := DescribeSmall(root, Validation{}); err == nil || !strings.Contains(err.Error(), "other items") {
		t.Errorf("the copy of the earlier item gave %v", err)
	}
	shrinkAndPin()
}
