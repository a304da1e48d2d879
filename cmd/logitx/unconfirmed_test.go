package main

import (
	"fmt"
	"os"
	"testing"
)

func TestAPinThatAppendsAfterARestoreSaysThatSitesWait(t *testing.T) {
	old := newDesk(t)
	host := old.backedUpAndGone()
	d := anotherDesk(t)
	d.run(fmt.Sprintf("restore --dir . --data-dir {name} --authority %s --backup %s %s", old.file("authority.json"), old.file("monday"), host))
	d.run("create --config node1.json --backup " + old.file("monday"))
	d.serve(1)
	d.run("status --wait --timeout 2m")
	d.run("open")
	x := must(d.client("admin.json").Exchange(t.Context(), "xray"))
	ensure(os.Mkdir(d.file("items"), 0o700))
	addItems := func(shards uint32) {
		for item := range shards * x.ItemsPerShard {
			d.write(fmt.Sprintf("items/%06d.bin", item), fmt.Sprint(item))
		}
	}
	const pin = "manifest pin items --exchange xray"
	addItems(x.Shards)
	d.run(fmt.Sprint("manifest build items --match *.bin --items-per-shard ", x.ItemsPerShard))
	d.run(pin)
	addItems(x.Shards + 1)
	d.run("manifest append items --match *.bin")
	_, warning, err := d.try(pin)
	ensure(err)
	d.contains("the warning", warning, "--confirm-repeated")
}
