package node

import (
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestADetachedUploadStillSaysWhatItWasMadeFor(t *testing.T) {
	var u Upload
	want := wire.MadeFor{Identity: 1, Reference: 2, Fixed: true}
	u.SetOrigin(&Caller{For: want}, 0)
	if got := u.copyFor(nil).madeFor; got != want {
		t.Errorf("the copy is for %q", got)
	}
}
