package main

import (
	"testing"

	"github.com/lanternway/logitx/test/knownbug"
)

// Only one node of three has lost synced writes, but its marker went back with its disk, as in a snapshot of a whole machine.
func TestAReceiptSurvivesOneNodeThatIsRestoredWithItsMarker(t *testing.T) {
	if knownbug.Expect(t, "KNOWN-B5", "is forgotten") {
		return
	}
	f := newFork(t)
	f.restoreBWithItsMarker()
	if again := f.upload(f.site, f.a-1, 0, 2).ID; again != f.forgotten[0] {
		t.Errorf("the receipt %s is forgotten, and its retry got %s", f.forgotten[0], again)
	}
}
