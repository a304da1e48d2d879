package sheet

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/text/encoding/unicode"
)

func open(t *testing.T, text string) (*Table, error) {
	path := filepath.Join(t.TempDir(), "table.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Open(path, "name")
}

func TestATableAsPeopleSaveItIsReadLikeACleanOne(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("Name\tnote\tRegion\r\na\t\tKédougou\r\nb\tx\t\r\n")
	for name, text := range map[string]string{
		"clean":                      "name,note,region\na,,Kédougou\nb,x,\n",
		"Excel":                      "\ufeffName;Note;Region\r\na;;Kédougou\r\nb;1,5;\r\n;;\r\n;;\r\n",
		"Unicode text":               utf16,
		"old Macintosh":              "name,note,region\ra,,Kédougou\rb,x",
		"titles":                     "sep=,\nSites of the \"north\", 2027\n,,\nNAME,NOTE,REGION\na,,Kédougou\n   \nb,x,\n",
		"spaces":                     " name , note , region ,,\n a\u00a0, \"x, y\", Kédougou\u200b ,,\nb,x,,,\n",
		"joined":                     "name,note,region\na,,Kédougou\n\ufeffname,note,region\nb,x,\n",
		"an index and a long note":   ",name,note,region\n0,a,\"two\nlines\",Kédougou\n1,b,x,\n",
		"Latin-1 in an unused place": "name,note,region\na,caf\xe9,Kédougou\nb,x,\n",
	} {
		table, err := open(t, text)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		var got []string
		for _, row := range table.Rows {
			got = append(got, table.Text(row, table.Column("name")), table.Text(row, table.Column("region")))
		}
		if diff := cmp.Diff([]string{"a", "Kédougou", "b", ""}, got); diff != "" || table.Err() != nil {
			t.Errorf("%s: %v\n%s", name, table.Err(), diff)
		}
	}
}

func TestEveryFaultIsListedWithItsLine(t *testing.T) {
	table, err := open(t, "name,district,county,sick\na,North, East,x,1\nb,K\xe9dougou,x,1\nc,North,x,maybe\nd,\"North,x,1\ne,South,x,0\n")
	if err != nil {
		t.Fatal(err)
	}
	region := table.Column("region", "district", "county")
	for _, row := range table.Rows {
		table.Text(row, region)
		table.Label(row, 3)
	}
	lines := strings.Split(table.Err().Error(), "\n")[1:]
	want := []string{`line 1: both "district" and "county"`, "line 2: \"1\" has no heading", "line 3: \"K\ufffddougou\" is not in UTF-8", `line 4: "maybe"`, "line 5: "}
	if len(lines) != len(want) {
		t.Fatal(table.Err())
	}
	for i := range want {
		if !strings.Contains(lines[i], want[i]) {
			t.Errorf("%q lacks %q", lines[i], want[i])
		}
	}
}

func TestAFileWithoutTheHeadingsIsRefused(t *testing.T) {
	for _, text := range []string{"", "a,clinic,North\n", "PK\x03\x04\x14\x00"} {
		if _, err := open(t, text); err == nil || !strings.Contains(err.Error(), `no column "name"`) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestFoldJoinsOnlySpellingsOfOneName(t *testing.T) {
	seen := map[string]bool{}
	for _, spellings := range [][]string{
		{"North-East", "north east", "NORTHEAST", "North  East."}, {"Kédougou", "Ke\u0301dougou", "KEDOUGOU"},
		{"zone 1.1", "Zone 1-1"}, {"zone 11", "Zone-11"}, {"कमल"}, {"कमाल"}, {"CD4+"}, {"CD4"},
	} {
		key := Fold(spellings[0])
		for _, spelling := range spellings {
			if Fold(spelling) != key || seen[key] {
				t.Errorf("%q is folded to %q, and %q to %q", spelling, Fold(spelling), spellings[0], key)
			}
		}
		seen[key] = true
	}
}

func TestAFindingsAbsenceIsNotItsColumn(t *testing.T) {
	table, err := open(t, "name,TB-,TB (\u2013),!TB,TB+,T-B\na,0,0,0,1,1\n")
	if err != nil {
		t.Fatal(err)
	}
	if got := table.Columns([]string{"tb"}); got[0] != 5 || table.Err() != nil {
		t.Errorf("tb is read from column %d: %v", got[0], table.Err())
	}
}

func TestStrayQuotesThatCloseEachOtherAreAFault(t *testing.T) {
	for name, text := range map[string]string{
		"far apart":        "name,kind,note\na,clinic,\"annex\nb,clinic,\nc,clinic,17\"\n",
		"in the middle":    "name,note,kind\na,\"annex,clinic\nb,17\",hospital\n",
		"ditto marks":      "name;kind;note\na;clinic;\"\nb;hospital;\"\n",
		"a short row":      "name,kind,region,note\na,clinic,North,\"annex\nb,clinic,South\"\n",
		"in the headings":  "name,kind,\"note\na,clinic,17\"\nb,clinic,\n",
		"in the only cell": "name\n\"a\nb\"\nc\n",
	} {
		if table, err := open(t, text); err != nil || table.Err() == nil || !strings.Contains(table.Err().Error(), "closed only in a later line") {
			t.Errorf("%s: %v, %+v", name, err, table)
		}
	}
}

func TestARemarkMayHaveSeveralLinesAndCommas(t *testing.T) {
	for _, text := range []string{
		"name,kind,note\na,clinic,\"1 High Street, Old Town, North\nring first, please\"\nb,clinic,\n",
		"name,note,x,y\na,\"two\nlines\",1,0\nb,,0,1\n",
		"note,name,x\n\"two\nlines\",a,1\n,b,1\n",
		"name,\"kind\n(of site)\",note\na,clinic,\nb,clinic,\"ends in a break\n\"\n",
	} {
		if table, err := open(t, text); err != nil || table.Err() != nil || len(table.Rows) != 2 {
			t.Errorf("%q: %v, %+v", text, err, table)
		}
	}
}

func TestStrayQuotesThatJoinTheCellsOfARowAreAFault(t *testing.T) {
	for text, isFault := range map[string]bool{
		"name,note,x,screen,y\na,\"annex,1,17\",0\nb,,1,,0\n": true,
		"name,note,x\na,\"one, two\"\nb\n":                    false,
	} {
		if table, err := open(t, text); err != nil || (table.Err() != nil) != isFault {
			t.Errorf("%q: %v, %+v", text, err, table)
		}
	}
}

// The agent's tests read the same tables.
func TestQuotesAreStrayOnlyIfTheTextBetweenThemLooksLikeCells(t *testing.T) {
	content, err := os.ReadFile("testdata/quotes.json")
	if err != nil {
		t.Fatal(err)
	}
	var tables struct{ Stray, Sound map[string]string }
	if err := json.Unmarshal(content, &tables); err != nil {
		t.Fatal(err)
	}
	for name, text := range tables.Stray {
		if table, err := open(t, text); err != nil || table.Err() == nil || !strings.Contains(table.Err().Error(), "quote") {
			t.Errorf("stray quotes %s: %v, %+v", name, err, table)
		}
	}
	for name, text := range tables.Sound {
		if table, err := open(t, text); err != nil || table.Err() != nil || len(table.Rows) != 2 {
			t.Errorf("%s: %v, %+v", name, err, table)
		}
	}
}
