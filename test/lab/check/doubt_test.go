package check

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
	plain "github.com/lanternway/logitx/test/crosscheck/rule"
)

func TestOnlyAClassThatFailsItsLabelsMayGoUnscaled(t *testing.T) {
	shape := wire.Shape{Classes: 2, Items: 400}
	truth := bytes.Repeat([]byte{0, 1}, shape.Items)
	// The first class is unrelated to its labels. The second is right three times in four, and far too sure.
	values := slices.Concat(bytes.Repeat([]byte{0, 0, 60, 60}, 100), bytes.Repeat([]byte{0, 100, 0, 100, 0, 100, 100, 0}, 50))
	f := fit(wire.NewContent(1, []byte{1, 1}, values), truth, shape)
	if theirs := plain.Doubted(f.calibration, values, truth); !bytes.Equal(f.doubted, theirs) || f.doubted[0] != identityScale || f.doubted[1] >= doubtedBelowScale {
		t.Fatalf("%v is doubted as %v and as %v", f.calibration, f.doubted, theirs)
	}
	bothUnscaled := slices.Clone(f.doubted)
	bothUnscaled[1] = identityScale
	if c := new(run); !c.gives(f, f.calibration) || !c.gives(f, f.doubted) || c.gives(f, bothUnscaled) || c.gives(f, identityMap(2)) {
		t.Error("other calibrations are allowed than the fitted one and the doubted one")
	}
}
