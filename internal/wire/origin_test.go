package wire_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestTheHeadersOfAnOrigin(t *testing.T) {
	const header = "id=00000000002a,ref=ba7816bf8f01,fixed"
	want := wire.MadeFor{Identity: 42, Reference: wire.MarkOf(wire.Content("abc").Digest()), Fixed: true}
	if got, err := wire.ParseMadeFor(header); err != nil || got != want || want.String() != header {
		t.Errorf("got %+v and %q: %v", got, want, err)
	}
	for _, bad := range []string{"id=2a", "id=00000000002g", "ref", "fixed=false", "parent=1"} {
		if _, err := wire.ParseMadeFor(bad); !wire.IsRefusal(err, wire.Malformed) {
			t.Errorf("%q got %v", bad, err)
		}
	}
	for _, bad := range []string{"8", "8.", ".1", "4294967296.1", "8.-1"} {
		if _, err := wire.ParseSeen(bad); !wire.IsRefusal(err, wire.Malformed) {
			t.Errorf("%q got %v", bad, err)
		}
	}
}
