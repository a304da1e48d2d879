package compat

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// The sites keep the credentials that they had before, which name only the first three nodes.
func TestAnUpgradedClusterOfThreeGrowsIntoZonesWhileSitesUpload(t *testing.T) {
	r, oldestServed := needReleases(t, level0), needReleases(t, level2).oldPython
	t.Parallel()
	c := newCluster(t, r, 6)
	c.found(3, c.old, []string{"init"}, c.old)
	c.enrolPythonSites()
	c.expectReceipts(c.oldPython)
	setZones := strings.Fields("node set-zones node1@north node2@east node3@south --timeout 90s")
	for number := 1; number <= 3; number++ {
		c.install(number, c.new, restart)
	}
	c.expectRefusal("needs level 2", c.new, setZones...)
	c.expectUpgrade(0, true, true, wire.NewestLevel, wire.NewestLevel, wire.NewestLevel)
	c.run(c.new, "upgrade", "finalize")

	unsigned := must(client.New(c.admin(), client.Options{}))
	defer unsigned.Close()
	if err := unsigned.SetZones(bounded(t), map[string]string{"node1": "a", "node2": "b", "node3": "c"}); !wire.IsRefusal(err, wire.Forbidden) {
		t.Fatalf("without the authority: %v", err)
	}
	c.expectRefusal("would not survive the loss of zone a", c.new, strings.Fields("node set-zones node1@a node2@a node3@b --timeout 90s")...)

	c.whileSitesUpload(func() {
		c.stop(1, crash) // it misses the change, and the uploads on both sides of it
		c.run(c.new, setZones...)
		c.expectReceipts(oldestServed)
		c.awaitStatus(func(s wire.Status) bool { return s.Serving && s.Survives == 0 && s.Nodes[0].Zone == "north" })
		for i, zone := range []string{"north", "east", "south"} {
			c.run(c.new, "node", "add", fmt.Sprint("node", 4+i), c.hosts[3+i]+"@"+zone, "--dir", ".", "--data-dir", c.dataDirs(), "--timeout", "90s")
			c.start(4+i, c.new)
		}
		c.start(1, c.new)
		c.install(2, c.new, crash)
		c.run(c.new, setZones...)
		c.awaitStatus(func(s wire.Status) bool {
			return s.Survives == 1 && !slices.ContainsFunc(s.Nodes, func(n wire.NodeStatus) bool { return n.Share != 0.5 })
		})

		c.stop(3, crash)
		c.stop(6, crash)
		c.expectReceipts(oldestServed)
		c.run(c.new, "verify", "--exchange", "xray", "--timeout", "90s")
		c.start(3, c.new)
		c.start(6, c.new)
		c.awaitHealth()
	})
	c.expectReceipts(oldestServed)
	c.expectAgreement()
}

func (c *cluster) awaitStatus(want func(wire.Status) bool) {
	c.t.Helper()
	eventually(c.t, func() error {
		out, err := c.try(nil, c.new, "status", "--json")
		if err != nil {
			return err
		}
		var s wire.Status
		require(c.t, json.Unmarshal([]byte(out), &s))
		if !want(s) {
			return fmt.Errorf("status says %q", s.Summary)
		}
		return nil
	})
}
