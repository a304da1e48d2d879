package activity

import (
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/wire"
)

func TestAFleetHasFewLabelsWhateverItsSitesReport(t *testing.T) {
	here, there := NewLog("a"), NewLog("b")
	sites := []string{"silent", "ann", "bob"}
	here.Reported("x", "ann", wire.Report{Release: "0.4.0", Problem: "disk"})
	there.Reported("x", "bob", wire.Report{Release: "0.4.0", Problem: "of a later release"})
	here.Reported("x", "revoked", wire.Report{Release: "0.4.0", Problem: "disk"})
	here.Reported("y", "silent", wire.Report{Release: "0.4.0", Problem: "disk"})
	for n := range 100 {
		sites = append(sites, fmt.Sprint("odd", n))
		here.Reported("x", fmt.Sprint("odd", n), wire.Report{Release: fmt.Sprint("9.", n)})
	}
	hear(t, here, there)

	fleet := here.Fleet("x", sites)
	if r := fleet.Releases; len(r) != mostReleases+2 || r["0.4.0"] != 2 || r[UnknownRelease] != 1 || r[OtherRelease] != 101-mostReleases {
		t.Errorf("the releases are %v", r)
	}
	want := map[string]int{"disk": 1, "items": 0, "model": 0, "cases": 0, "training": 0, "uploads": 0, "stale_model": 0, "approval": 0, "other": 1}
	if diff := cmp.Diff(want, fleet.Problems); diff != "" {
		t.Error(diff)
	}
}
