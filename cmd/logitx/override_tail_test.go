package main

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/wire"
)

// loseLeaderWith has the leader log a request that nobody else hears of, and the others go on without it.
func (d desk) loseLeaderWith(nodes []*local.Process, method, path string, body any) (leader int, others []int) {
	t, admin := d.T, d.client("admin.json")
	await(t, "a leader", func() bool {
		status, _ := admin.Status(t.Context())
		leader = slices.Index([]string{"node1", "node2", "node3"}, status.Leader)
		return leader >= 0
	})
	others = []int{(leader + 1) % 3, (leader + 2) % 3}
	for _, other := range others {
		end(nodes[other], syscall.SIGKILL)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_ = admin.CallAt(ctx, leader, method, path, body, nil)
	end(nodes[leader], syscall.SIGKILL)

	for _, other := range others {
		nodes[other] = d.serve(other + 1)
	}
	return leader, others
}

// The others give the version number of the leader's withdrawal to an upload, and are then lost.
func TestAnOverrideGivesNoSecondMeaningToANumberOfTheOldHistory(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	nodes := d.foundThree()
	site, admin := d.client("site.json"), d.client("admin.json")
	d.upload(site, 0, 0, 1)
	leader, others := d.loseLeaderWith(nodes, http.MethodPatch, "/v1/exchanges/xray/sites/clinic-7", wire.Amendment{Withdraw: new(true)})
	receipt := d.upload(site, others[0], 0, 2)
	for _, other := range others {
		end(nodes[other], syscall.SIGKILL)
	}
	d.serve(leader + 1)
	d.overrideAndStayClosedAt(leader + 1)
	v, err := insist(d, func() (*wire.Version, error) {
		return admin.VersionAt(t.Context(), leader, "xray", client.Query{Labels: wire.NoLabels, List: true}, new(bytes.Buffer))
	})
	ensure(err)
	d.run("status --timeout 2m", "logitx open")
	if v.Number == receipt.Version && len(v.List) == 0 {
		t.Errorf("version %d has two meanings: it had the receipt %s, and now lists nothing", v.Number, receipt.ID)
	}
}

func TestAnOverrideAppliesItsListThoughTheLogEndsInAnActThatNeverCounted(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	nodes := d.foundThree()
	d.upload(d.client("site.json"), 0, 0, 1)
	ecg := wire.NewExchange{Settings: wire.Settings{Name: "ecg", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}}
	leader, others := d.loseLeaderWith(nodes, http.MethodPost, "/v1/exchanges", ecg)
	d.run("site withdraw clinic-7 --exchange xray --erase --timeout 2m")
	d.run("revocations --out list.json --timeout 2m")
	for _, other := range others {
		end(nodes[other], syscall.SIGKILL)
	}
	d.serve(leader + 1)
	override := fmt.Sprintf("node override node%d --revocations list.json", leader+1)
	await(t, "the dry run", func() bool { _, _, err := d.try(override + " --timeout 3s"); return err == nil })
	d.run(override + " --confirm --timeout 2m")
	sites := must(insist(d, func() ([]wire.Site, error) { return d.client("admin.json").Sites(t.Context(), "xray") }))
	if !sites[0].Withdrawn {
		t.Error("the withdrawal is undone")
	}
}
