package main

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/lanternway/logitx/internal/cli/export"
	"github.com/lanternway/logitx/internal/config"
)

// One cut checks the versions that are still the newest, and the others are asked for one by one.
func TestVerifyFindsAForgeryWhetherOrNotItsShardHasMovedOn(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 3")
	passers, stop := d.passers()
	stop()
	const moved, unmoved = 2, 4
	forged := map[string]int{"moved": moved, "unmoved": unmoved}
	for dir := range forged {
		d.run("export --exchange x " + dir)
	}
	must(d.uploadAt(passers[0].site, 0, moved, uint64(passers[0].last.Load())))
	for dir, shard := range forged {
		d.run("verify "+dir, "6 versions", "18 uploads")
		name, shardBytes := dir+"/"+export.ProbabilitiesFile, 4*passItems*3
		labels := []byte(d.read(name))
		labels[len(labels)-(passShards+1-shard)*shardBytes] ^= 1
		d.write(name, string(labels))
		m := must(export.ReadManifest(d.file("%s", dir)))
		m.SHA256[export.ProbabilitiesFile] = sha256.Sum256(labels)
		ensure(config.WriteJSON(d.file("%s/%s", dir, export.ManifestFile), m))
		d.contains("verify", d.fails("verify "+dir), fmt.Sprint("shard ", shard), "do not follow", "5 versions")
	}
}
