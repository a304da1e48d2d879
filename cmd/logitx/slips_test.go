package main

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAnOperatorsSlipsAreRefusedOrReported(t *testing.T) {
	d := newDesk(t)
	nodes, free := d.foundThree(), must(local.Addresses(1))[0]
	file, admin := must(config.Load(d.file("node3.json"))), d.client("admin.json")

	d.fails(fmt.Sprintf("node add node4 %s,%s --dir .", file.Self().Public, free.Peer))
	d.fails(fmt.Sprintf("node replace node2 %s,%s --dir . --data-dir new --marker-dir new/marker", free.Public, free.Peer), "outside data_dir")
	if log := d.run("audit-log"); strings.Contains(log, "asked to") {
		t.Errorf("a refused command has changed the nodes:\n%s", log)
	}

	d.run("exchange create x --classes a --shards 1 --items-per-shard 1")
	d.fails("site add ann --exchange x --out ann.json --region n\x1b[2K", "control character")
	if _, err := admin.ChangeExchange(t.Context(), "x", wire.ExchangeChange{AddClasses: []string{"b\nc"}}); !wire.IsRefusal(err, wire.Malformed) {
		t.Errorf("a class of two lines gave %v", err)
	}

	end(nodes[2], syscall.SIGTERM)
	file.PublicListen = free.Peer
	ensure(file.Save(d.file("node3.json")))
	d.serve(3)
	await(t, "status to miss node3's public address", func() bool {
		seen, _ := statusAt(t, admin, 1)
		s := parse[wire.Status](d.run("status --json"))
		return seen.Healthy && !s.Healthy && s.Survives == 0 && strings.Contains(strings.Join(s.Summary, " "), "public address of node3")
	})
}
