package main

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/export"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/wire"
)

func TestABackupUnderLoadRestoresAsANewHistory(t *testing.T) {
	old := newDesk(t)
	hosts := ""
	for _, a := range must(local.Addresses(3)) {
		hosts += " " + a.Public + "," + a.Peer
	}
	old.run("init --dir . --data-dir {name}" + hosts)
	for node := range 3 {
		old.run(fmt.Sprintf("create --config node%d.json", node+1))
	}
	nodes := old.serveAll()
	passers, stop := old.passers()
	site := passers[0]
	before := site.last.Load()
	old.run("backup monday", "18 live uploads")
	old.fails("backup monday", "exists")
	old.awaitPasses(passers, 2)
	old.run("backup tuesday")
	stop()
	shard, revision := upload(site.last.Load())
	ids := map[string]bool{old.upload(site.site, 0, shard, revision).ID: true}
	endAll(nodes)

	whole := old.read("monday")
	old.write("damaged", whole[:len(whole)-100]+string([]byte{whole[len(whole)-100] ^ 1})+whole[len(whole)-99:])
	old.run("verify monday", "whole")
	old.fails("verify damaged", "checksum")

	var first map[string]int64
	var lastIncarnation uint32
	for round := range 2 {
		d := anotherDesk(t)
		restore := fmt.Sprintf("restore --dir . --data-dir {name} --authority %s %s --backup ", old.file("authority.json"), hosts)
		d.fails(restore+old.file("damaged"), "damaged")
		d.run(restore+old.file("monday"), "history")
		d.fails("create --config node1.json", "--backup")
		d.fails("create --config node1.json --backup "+old.file("damaged"), "damaged")
		d.fails("create --config node1.json --backup "+old.file("tuesday"), "declared for")
		for node := range 3 {
			d.run(fmt.Sprintf("create --config node%d.json --backup %s", node+1, old.file("monday")))
		}
		nodes := d.serveAll()
		d.run("verify", "7 versions", "18 uploads") // the shard with no upload has an empty one
		d.run("audit-log", "began a backup", "restored from backup")
		d.run("open --timeout 2m")
		d.run("export --exchange x cut")
		counts, m := d.counts("cut"), must(export.ReadManifest(d.file("cut")))
		if round == 0 {
			first = counts
		}
		if counts[site.name] < before || !maps.Equal(counts, first) || m.Exchange.Incarnation <= lastIncarnation {
			t.Fatalf("history %d follows %d with uploads %v; a site had %d before the backup", m.Exchange.Incarnation, lastIncarnation, counts, before)
		}
		lastIncarnation = m.Exchange.Incarnation
		for shard, number := range m.Versions {
			if number != uint64(lastIncarnation)<<22 {
				t.Errorf("shard %d has version %d, which is not the first of history %d", shard, number, lastIncarnation)
			}
		}

		// The site's old credentials work. What the backup has keeps its receipt, and what came later gets a new one.
		keptShard, keptRevision := upload(counts[site.name])
		if kept := d.upload(site.site, 0, keptShard, keptRevision); kept.Version > m.Versions[keptShard] {
			t.Errorf("%s was counted again", kept.ID)
		}
		if again := d.upload(site.site, 1, shard, revision); ids[again.ID] || again.Version <= uint64(lastIncarnation)<<22 {
			t.Errorf("history %d issued %s, after %v", lastIncarnation, again.ID, ids)
		} else {
			ids[again.ID] = true
		}
		if _, err := site.site.Version(t.Context(), "x", client.Query{Number: 1, Labels: wire.ExactLabels}); !refused(err, wire.TooOld) {
			t.Errorf("labels whose uploads the backup left out: %v", err)
		}

		if round == 0 {
			// The restored state is in no entry of the log, yet a node that loses its disk must get it.
			end(nodes[2], syscall.SIGKILL)
			ensure(os.RemoveAll(d.file("node3")))
			nodes[2] = d.serve(3)
			d.run("status --wait --timeout 2m")
			v := must(insist(d, func() (*wire.Version, error) {
				return site.site.VersionAt(t.Context(), 2, "x", client.Query{Shard: keptShard, Labels: wire.ExactLabels}, new(bytes.Buffer))
			}))
			if v.Receipts != len(passers) {
				t.Errorf("the wiped node lists %d receipts", v.Receipts)
			}
		} else {
			// A survivor of the old cluster has the same name, address and authority, and a longer log.
			end(nodes[2], syscall.SIGKILL)
			nodes[2] = old.serve(3)
			await(t, "the survivor to be turned away", func() bool {
				stdout, _, _ := d.try("status")
				return strings.Contains(stdout, "application protocol")
			})
			d.run("verify", "7 versions")
		}
		endAll(nodes)
	}
}

func refused(err error, reason wire.Reason) bool {
	refusal := wire.AsRefusal(err)
	return refusal != nil && refusal.Reason == reason
}

func (d desk) serveAll() []*local.Process {
	nodes := []*local.Process{d.serve(1), d.serve(2), d.serve(3)}
	d.run("status --wait --timeout 2m")
	return nodes
}

func endAll(nodes []*local.Process) {
	for _, p := range nodes {
		end(p, syscall.SIGKILL)
	}
}
