package main

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// longestGapBesideALargeImport enrols 20,000 sites with one command of about 3 MB, and times a site's receipts meanwhile.
// At 20 Mbit/s the command takes 1.3 s to reach each node. No node has a fault.
func longestGapBesideALargeImport(t *testing.T) (longest time.Duration) {
	d := anotherDesk(t)
	c := cluster.StartTest(t, cluster.Options{Nodes: 3, Plan: []cluster.Fault{{Do: cluster.Throttle}}})
	ensure(config.WriteJSON(d.file("admin.json"), c.Admin()))
	d.withSite()
	site, admin := d.client("site.json"), d.client("admin.json")
	d.upload(site, 0, 0, 1)
	must(c.Begin(t.Context(), cluster.Fault{Do: cluster.Throttle, Target: cluster.All, Kbit: 20_000}))
	sites := make([]wire.Enrolment, 20_000)
	for i := range sites {
		name := fmt.Sprint("clinic-number-", i)
		sites[i] = wire.Enrolment{Name: name, Kind: wire.Clinic, Region: "north", TokenHash: wire.HashToken(name)}
	}

	imported := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // as the command's default
		defer cancel()
		began := time.Now()
		_, err := admin.EnrolSites(ctx, "xray", sites)
		t.Log("the import took", time.Since(began))
		imported <- err
	}()
	last := time.Now()
	for began, revision := last, uint64(2); time.Since(began) < 35*time.Second; revision++ {
		_, err := d.uploadAt(site, int(revision%3), 0, revision)
		longest = max(longest, time.Since(last))
		if err == nil {
			last = time.Now()
		}
		time.Sleep(100 * time.Millisecond)
	}
	if err := <-imported; err != nil {
		t.Fatalf("the import ended with %v, and the longest gap was %v", err, longest)
	}
	return longest
}

func TestALargeImportOnModestLinksDoesNotStopTheCluster(t *testing.T) {
	longest := longestGapBesideALargeImport(t)
	t.Log("the longest gap was", longest)
	if longest > 3*time.Second {
		t.Errorf("receipts waited behind the import for %v", longest)
	}
}
