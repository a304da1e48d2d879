package main

import (
	"os"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// The first run fails at its last file here, which leaves what an interruption leaves.
func TestARepeatedImportKeepsTheCodesThatAnUnfinishedOneMayHaveSent(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.run("exchange create x --classes a --shards 1 --items-per-shard 1")
	ensure(os.WriteFile(d.file("sites.csv"), []byte("name,kind,region\nann,clinic,north\nbob,clinic,north\n"), 0o600))
	ensure(os.MkdirAll(d.file("codes/bob.txt"), 0o700))
	const command = "site import sites.csv --exchange x --out-dir codes --invite 14d"
	d.fails(command, "bob.txt")
	first := d.read("codes/ann.txt")
	ensure(os.Remove(d.file("codes/bob.txt")))
	d.run(command, "2 sites are invited")
	if d.read("codes/ann.txt") != first {
		t.Error("the repeat has replaced a code")
	}
	if files := must(os.ReadDir(d.file("codes"))); len(files) != 2 {
		t.Errorf("the folder has %v", files)
	}
}

func TestAnImportCanBeRepeatedOnceASiteHasAnotherToken(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.run("exchange create x --classes a --shards 1 --items-per-shard 1")
	const command, table = "site import sites.csv --exchange x --out-dir out", "name,kind,region\nann,clinic,north\nbob,clinic,north\n"
	ensure(os.WriteFile(d.file("sites.csv"), []byte(table), 0o600))
	d.run(command)
	ensure(d.client("admin.json").AmendSite(t.Context(), "x", "bob", wire.Amendment{TokenHash: wire.HashToken("another")}))
	ensure(os.WriteFile(d.file("sites.csv"), []byte(table+"cat,clinic,south\n"), 0o600))
	d.run(command, "2 sites are enrolled", "bob.json is out of date")
	d.run("site list --exchange x", "cat")
}
