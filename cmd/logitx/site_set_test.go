package main

import (
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAWrongEnrolmentIsCorrectedWithoutNewCredentials(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.run(smallExchange)
	d.write("sites.csv", "Name;Type;District\r\nmercy;Clinic;North\r\nhill;clinic;NORTH\r\nlake;clinic;South\r\n;;\r\n")
	d.run("site import sites.csv --exchange x --dry-run", `"NORTH" was taken for "North"`, "0 hospitals and 3 clinics: 3 new", "nothing was changed")
	d.run("site import sites.csv --exchange x --out-dir kits", "3 new", "3 sites are enrolled")
	d.run("site add river --exchange x --region south --out kits/river.json")
	if region := listedSite(d, "river").Region; region != "South" {
		t.Errorf("river is in %q", region)
	}

	pools := func(revision uint64) map[string]uint8 {
		listed := map[string]uint8{}
		for _, name := range []string{"mercy", "hill", "lake"} {
			c := d.client("kits/" + name + ".json")
			d.upload(c, 0, 0, revision)
			v, err := insist(d, func() (*wire.Version, error) { return c.Version(t.Context(), "x", client.Query{List: true}) })
			if err != nil {
				t.Fatal(err)
			}
			for _, receipt := range v.List {
				if receipt.Site == name {
					listed[name] = receipt.Pool
				}
			}
		}
		return listed
	}
	if p := pools(1); p["mercy"] != 1 || p["hill"] != 1 || p["lake"] != 2 {
		t.Errorf("the pools are %v", p)
	}

	d.run("site set hill --exchange x --region SOUTH", `region "South"`)
	d.fails("site set hill --exchange x --kind surgery", "neither clinic nor hospital")
	d.write("sites.csv", "name,kind,region\nmercy,hospital,North\nhill,clinic,South\n")
	d.fails("site import sites.csv --exchange x --out-dir elsewhere", "line 2: mercy", "--update")
	d.run("site import sites.csv --exchange x --out-dir elsewhere --update", "1 to change", "keep their credentials")
	if p := pools(2); p["mercy"] != wire.HospitalPool || p["hill"] != 2 || p["lake"] != 2 {
		t.Errorf("the pools are %v", p)
	}
	d.run("audit-log", `site mercy: changed from a clinic in region "North" to a hospital`)
}
