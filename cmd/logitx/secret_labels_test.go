package main

import (
	"fmt"
	"os"
	"testing"
)

func TestLabelsStayOutOfTheItemsAndTiedToThem(t *testing.T) {
	d := newDesk(t)
	d.dev("")
	ensure(os.MkdirAll(d.file("reference/validation"), 0o700))
	d.write("reference/item", "an image")
	table := "file,a\n"
	for n := range 20 {
		d.write(fmt.Sprintf("reference/validation/%02d", n), fmt.Sprint(n))
		table += fmt.Sprintf("%02d,%d\n", n, n%2)
	}
	const build = "manifest build reference --items-per-shard 1 --validation validation"
	d.write("reference/validation/labels.csv", table)
	d.fails(build, "validation/labels.csv", "every site would be given it")
	ensure(os.Rename(d.file("reference/validation/labels.csv"), d.file("labels.csv")))
	d.run(build)

	const create = "exchange create x --classes a --shards 1 --items-per-shard 1 --manifest reference --validation-labels "
	d.write("reference/copy.csv", table)
	ensure(os.Symlink("reference", d.file("link")))
	d.fails(create+"reference/copy.csv", "the folder that the sites are given")
	d.run(create + "labels.csv")
	d.fails("exchange audit load x link/copy.csv", "the folder that the sites are given")
	d.fails("exchange audit draw x --out link/validation/drawn.csv", "the folder that the sites are given")

	ensure(os.Rename(d.file("reference/validation/00"), d.file("reference/validation/20")))
	d.run("manifest add-validation reference validation --set initial")
	d.fails("manifest pin reference --exchange x", "is not the one that the labels")
	ensure(os.Rename(d.file("reference/validation/20"), d.file("reference/validation/00")))
	d.run("manifest add-validation reference validation --set initial")
	d.run("manifest pin reference --exchange x")

	d.run("manifest add-validation reference validation --set spring")
	d.run("exchange replace-validation x --set spring --validation-labels labels.csv --manifest reference")
	d.write("reference/validation/00", "another image")
	d.run("manifest add-validation reference validation --set spring")
	d.fails("manifest pin reference --exchange x", "is not the one that the labels")
}
