package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// docs/guides/operations.md, "A clean reboot": the process ends at most 3 s later than usual, and leaves its marker with another node.
func TestANodeThatIsTakingASnapshotStopsWhenItIsTold(t *testing.T) {
	d := anotherDesk(t)
	c := cluster.StartTest(t, cluster.Options{Nodes: 3, KeepLogBytes: 64 << 10, Plan: []cluster.Fault{{Do: cluster.Throttle}}})
	ensure(config.WriteJSON(d.file("admin.json"), c.Admin()))
	d.withSite()
	admin := d.client("admin.json")
	away := must(c.Begin(t.Context(), cluster.Fault{Do: cluster.Kill, Target: "3"}))
	var sites []wire.Enrolment
	for i := range 20_000 {
		name := fmt.Sprint("clinic-number-", i)
		sites = append(sites, wire.Enrolment{Name: name, Kind: wire.Clinic, Region: "north", TokenHash: wire.HashToken(name)})
	}
	must(admin.EnrolSites(t.Context(), "xray", sites))
	time.Sleep(5 * time.Second) // the others trim their logs
	must(c.Begin(t.Context(), cluster.Fault{Do: cluster.Throttle, Target: "3", Kbit: 1500}))
	ensure(away.End())

	receiving := func() bool { return len(must(filepath.Glob(filepath.Join(c.Dir(), "node3", "state", "db-*")))) > 1 }
	await(t, "node3 to begin a snapshot", receiving)
	time.Sleep(3 * time.Second) // in which the saving of rows comes to want the store. The snapshot takes ten times as long.
	// The machine waits 6 s for the node, and then kills it.
	reboot := must(c.Begin(t.Context(), cluster.Fault{Do: cluster.CleanReboot, Target: "3"}))
	if log := string(must(os.ReadFile(filepath.Join(c.Dir(), "node3.log")))); !strings.Contains(log, "left the rollback marker with another node") {
		t.Errorf("after %v the node had neither stopped nor left its marker with another", reboot.InForce.Sub(reboot.Began))
	}
}
