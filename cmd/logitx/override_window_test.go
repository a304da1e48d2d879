package main

import (
	"os"
	"strings"
	"testing"
)

func TestAnOverrideThatLosesNothingKeepsTheWindow(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 3")
	site := d.senders()[0].site
	first := d.upload(site, 0, 0, 1)
	d.upload(site, 0, 0, 2)
	if first.Version != 1 {
		t.Fatalf("the first upload made version %d", first.Version)
	}
	d.survives(1)
	d.kill(d.pid(2), d.pid(3))
	for node := 2; node <= 3; node++ {
		ensure(os.RemoveAll(d.file("node%d", node)))
		d.serve(node)
	}
	await(t, "an override to be possible", func() bool {
		plan, _, _ := d.try("node override node1")
		return strings.Contains(plan, "Nothing has been done")
	})
	d.run("node override node1 --confirm", "Done")
	d.survives(1)
	d.kill(d.pid(1))
	d.run("verify --exchange xray --shard 0 --version 1")
}
