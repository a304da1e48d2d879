package sitelist

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func read(t *testing.T, text string, options Options, enrolled ...wire.Site) (string, error) {
	path := filepath.Join(t.TempDir(), "sites.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	plan, err := Read(path, enrolled, options)
	var sites []string
	for _, s := range plan.Sites {
		sites = append(sites, fmt.Sprintf("%s %s %s", s.Name, s.Kind, s.Region))
	}
	return strings.Join(sites, "; "), err
}

func TestASheetAsPeopleSaveItEnrolsTheSameNetwork(t *testing.T) {
	const want = "general hospital ; a clinic North East; b clinic North East"
	for text, options := range map[string]Options{
		"name,kind,region\ngeneral,hospital,\na,clinic,North East\nb,clinic,North East\n":                             {},
		"Name,Type,District\ngeneral,HOSPITAL,-\na,Clinic,North  East\nb,clinic,NORTH-EAST\n,,\n":                     {},
		"\ufeffRegion;Phone;Site name;Kind\r\n;555;general;Hospital\r\nNorth East;; a ;clinic\r\nnortheast;;b;clinic": {},
		"name,kind,district,region\ngeneral,hospital,x,N/A\na,,y,North East\nb,,z,North East\n":                       {Kind: "clinic"},
	} {
		if got, err := read(t, text, options); got != want || err != nil {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
}

func TestColumnsMayBeLeftOutWhenNothingElseCouldBeThem(t *testing.T) {
	for text, want := range map[string]string{
		"name\nmercy\n": "mercy hospital North", "name,region\nmercy,x\n": "mercy hospital x", "name,kind\nmercy,clinic\n": "mercy clinic North",
	} {
		if got, err := read(t, text, Options{Update: true}, wire.Site{Name: "mercy", Kind: wire.Hospital, Region: "North"}); got != want || err != nil {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
	if got, err := read(t, "name,beds\na,4\n", Options{Kind: "Hospital", Region: new("x")}); got != "a hospital x" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestASheetThatCouldMeanAnotherNetworkIsRefusedWithEveryFault(t *testing.T) {
	enrolled := wire.Site{Name: "mercy", Kind: wire.Clinic, Region: "North"}
	for text, wants := range map[string][]string{
		"general,hospital\n":                                 {`no column "name"`},
		"name,district\na,North\n":                           {"line 2: a has no kind"},
		"name,kind,region\na,clinic,#REF!\nb,clinic,Err:502": {`line 2: "#REF!" is`, `line 3: "Err:502" is`},
		"name\n":                               {"no sites"},
		"Name,Category,Area\na,hospital,North": {`headed "kind"`, `headed "region"`, `["Category" "Area"]`},
		"name\na\n../b\nA\nTotal\n":            {"line 3: site name", "line 4: A is also on line 2", `line 5: "Total" is a sum`},
		"name,kind,region\na,hospital,North\nb,,\nc,surgery,x\nd,clinic,\ne,clinic,n/a": {
			"line 3: b has no kind", `line 4: kind "surgery"`, "line 5: clinic d has no region", "line 6: clinic e has no region",
		},
		"name,kind,region\nmercy,hospital,north\n": {`line 2: mercy is enrolled as a clinic in region "North"; pass --update to make it a hospital in region "North"`},
		"name,kind,region\nMercy,clinic,north\n":   {"only in case"},
	} {
		_, err := read(t, text, Options{}, enrolled)
		for _, want := range wants {
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%q: got %v, want %q", text, err, want)
			}
		}
	}
}

func TestATablePastTheLimitOfSitesIsRefusedBeforeAnythingIsWritten(t *testing.T) {
	enrolled := make([]wire.Site, 65_535)
	if _, err := read(t, "name,kind\na,clinic\n", Options{}, enrolled...); err != nil {
		t.Error(err)
	}
	if _, err := read(t, "name,kind\na,clinic\nb,clinic\n", Options{}, enrolled...); err == nil || !strings.Contains(err.Error(), "limit of 65536") {
		t.Errorf("one site too many gives %v", err)
	}
}

func TestNoRegionIsGuessedOrTakenForAGap(t *testing.T) {
	mercy := wire.Site{Name: "mercy", Kind: wire.Clinic, Region: "NA"}
	for _, text := range []string{"name,kind\na,clinic", "name,kind,region\na,clinic,", "name,region\nmercy,#N/A", "name,kind,region\na,clinic,NaN", "name,region\nmercy,[NULL]",
		"name,region\nmercy,\\N", "name,region\nmercy,#NV", "name,region\nmercy,#¡REF!", "name,region\nmercy,(blank)"} {
		if got, err := read(t, text, Options{Update: true}, mercy); err == nil || !strings.Contains(err.Error(), "has no region") {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
	if got, err := read(t, "name,kind\na,clinic", Options{}); got != "a clinic " || err != nil {
		t.Errorf("in an exchange with no regions: %q, %v", got, err)
	}
	got, err := read(t, "name,kind,province\na,clinic,Nan\nb,clinic,NA\nc,clinic,nan", Options{Region: new("Lampang")}, mercy)
	if got != "a clinic Nan; b clinic NA; c clinic Lampang" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}
