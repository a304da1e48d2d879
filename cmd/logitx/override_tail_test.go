package main

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// The leader logs a withdrawal that nobody else hears of. The others give its version number to an upload, and are then lost.
func TestAnOverrideGivesNoSecondMeaningToANumberOfTheOldHistory(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	nodes := d.foundThree()
	site, admin := d.client("site.json"), d.client("admin.json")
	d.upload(site, 0, 0, 1)
	leader := -1
	await(t, "a leader", func() bool {
		status, _ := admin.Status(t.Context())
		leader = slices.Index([]string{"node1", "node2", "node3"}, status.Leader)
		return leader >= 0
	})
	others := []int{(leader + 1) % 3, (leader + 2) % 3}
	for _, other := range others {
		end(nodes[other], syscall.SIGKILL)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_ = admin.CallAt(ctx, leader, http.MethodPatch, "/v1/exchanges/xray/sites/clinic-7", wire.Amendment{Withdraw: new(true)}, nil)
	end(nodes[leader], syscall.SIGKILL)

	for _, other := range others {
		nodes[other] = d.serve(other + 1)
	}
	receipt := d.upload(site, others[0], 0, 2)
	for _, other := range others {
		end(nodes[other], syscall.SIGKILL)
	}
	d.serve(leader + 1)
	d.overrideAt(leader + 1)
	v, err := insist(d, func() (*wire.Version, error) {
		return admin.VersionAt(t.Context(), leader, "xray", client.Query{Labels: wire.NoLabels, List: true}, new(bytes.Buffer))
	})
	ensure(err)
	if v.Number == receipt.Version && len(v.List) == 0 {
		t.Errorf("version %d has two meanings: it had the receipt %s, and now lists nothing", v.Number, receipt.ID)
	}
}
