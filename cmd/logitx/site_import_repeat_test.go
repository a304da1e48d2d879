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

func TestAnImportForASecondExchangeKeepsTheFirstOnesFiles(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.run("exchange create xray --classes a --shards 1 --items-per-shard 1")
	d.run("exchange create ecg --classes a --shards 1 --items-per-shard 1")
	ensure(os.WriteFile(d.file("sites.csv"), []byte("name,kind,region\nann,clinic,north\n"), 0o600))
	ensure(os.WriteFile(d.file("more.csv"), []byte("name,kind,region\nbob,clinic,north\n"), 0o600))
	for file, rest := range map[string]string{"ann.txt": "sites.csv --invite 14d", "bob.json": "more.csv"} {
		d.run("site import --exchange xray --out-dir out " + rest)
		first := d.read("out/" + file)
		d.run("site import --exchange ecg --out-dir out "+rest, "1 site is", " in out/ecg")
		if d.read("out/"+file) != first || must(holderOf(d.file("out/ecg/%s", file))).exchange != "ecg" {
			t.Errorf("the files %s are not one for each exchange", file)
		}
		ensure(os.Remove(d.file("out/%s", file)))
		d.run("site import --exchange ecg --out-dir out "+rest, "are in out/ecg")
	}
}

func TestReissuingReplacesTheCodesOfSitesThatHaveNotJoined(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.run("exchange create x --classes a --shards 1 --items-per-shard 1")
	d.run("site add bob --exchange x --region north --out bob.json")
	ensure(os.WriteFile(d.file("sites.csv"), []byte("name,kind,region\nann,clinic,north\nbob,clinic,north\n"), 0o600))
	const command = "site import sites.csv --exchange x --out-dir codes"
	d.run(command+" --invite 14d", "1 site is invited")
	first := d.read("codes/ann.txt")
	d.run(command+" --invite 14d", "0 sites are invited", "--reissue")
	d.fails(command+" --reissue", "needs --invite")
	d.run(command+" --invite 14d --reissue", "1 site is invited", "1 more keeps")
	if d.read("codes/ann.txt") == first {
		t.Error("the code is the same")
	}
	d.run("audit-log", "site ann: ")
}

func TestNoCommandReplacesTheSecretOfAnotherCluster(t *testing.T) {
	d, other := newDesk(t), anotherDesk(t)
	for _, each := range []desk{d, other} {
		each.dev("--nodes 1")
		each.run("exchange create x --classes a --shards 1 --items-per-shard 1")
		each.run("site add bob --exchange x --out bob.json")
		ensure(os.WriteFile(each.file("sites.csv"), []byte("name,kind,region\nann,clinic,north\n"), 0o600))
	}
	d.run("site import sites.csv --exchange x --out-dir codes --invite 14d")
	before := d.read("codes/ann.txt") + d.read("bob.json")
	other.fails("site import sites.csv --exchange x --invite 14d --out-dir "+d.file("codes"), "ann.txt exists")
	other.fails("site rotate bob --exchange x --out "+d.file("bob.json"), "bob.json exists")
	if d.read("codes/ann.txt")+d.read("bob.json") != before {
		t.Error("a secret was replaced")
	}
}
