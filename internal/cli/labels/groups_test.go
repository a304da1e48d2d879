package labels

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// groupsOf reads a table with one row for each of these cells, and describes its groups.
func groupsOf(t *testing.T, flag string, cells ...string) (string, error) {
	table := "File;a;Age \n"
	var files []string
	for i, cell := range cells {
		files = append(files, fmt.Sprint(i, ".png"))
		table += fmt.Sprintf("%d.png;%d;%s\n", i, i%2, cell)
	}
	file := filepath.Join(t.TempDir(), "labels.csv")
	if err := os.WriteFile(file, []byte(table), 0o600); err != nil {
		t.Fatal(err)
	}
	by, err := ParseGroupBy(strings.Split(flag, ","))
	if err != nil {
		return "", err
	}
	all, err := Set{Classes: []string{"a"}, Files: files}.ReadAll(file, by...)
	if err != nil {
		return "", err
	}
	return DescribeGroups(all.Groups[0]), nil
}

func TestGroupsAreReadAsPeopleTypeThem(t *testing.T) {
	for _, c := range []struct{ flag, cells, want string }{
		{"age", "Child|child | child|ADULT|n/a||-", `"ADULT" 1, "child" 3, in no group 3`},
		{"age", "18-64|5–17|5-17|65+|0-4", `"0-4" 1, "5-17" 2, "18-64" 1, "65+" 1`},
		{"age", "10|2|2.0|2,00|1.5|15", `"1.5" 1, "2" 3, "10" 1, "15" 1`},
		{"age", "1.1|1.10|1.2|1.20|1,2", `"1.1" 1, "1.10" 1, "1,2" 2, "1.20" 1`},
		{"age", "2E1|20|1E3|12345678901234567|12345678901234568", `"20" 1, "2E1" 1, "1E3" 1, "12345678901234567" 1, "12345678901234568" 1`},
		{"age:18:65", "058Y|030M|002W|400D|90+|>89|≥ 65", `"under 18" 3, "18 to under 65" 1, "65 and over" 3`},
		{"age:0:18", "-1|4", `"under 0" 1, "0 to under 18" 1`},
		{"age", "HIV-|HIV+|HIV", `"HIV" 1, "HIV+" 1, "HIV-" 1`},
		{"age:65:18", "17,9|18|64.9|65|0|NA", `"under 18" 2, "18 to under 65" 2, "65 and over" 1, in no group 1`},
	} {
		if got, err := groupsOf(t, c.flag, strings.Split(c.cells, "|")...); err != nil || got != "the validation items by age: "+c.want {
			t.Errorf("%s gave %q, %v", c.cells, got, err)
		}
	}
}

func TestGroupsThatCannotBeUsedNameTheCause(t *testing.T) {
	var ages, wards []string
	for age := range 90 {
		ages = append(ages, fmt.Sprint(age))
		wards = append(wards, fmt.Sprint("ward ", age))
	}
	for _, c := range []struct {
		flag  string
		cells []string
		want  string
	}{
		{"age", ages, `--groups "age:30:60"`},
		{"age", wards, "add a column that merges them"},
		{"age", []string{"", "NA"}, "is empty in every row"},
		{"age", []string{"adult", "#VALUE!"}, "line 3: \"#VALUE!\" is the error of a formula"},
		{"age", []string{"adult", "b\xe9b\xe9"}, "is not in UTF-8"},
		{"age", []string{"adult", "\x1b[2J"}, "control character"},
		{"age", []string{"adult\n0.png;0;child"}, `line 3: an earlier line has "adult"`},
		{"age:18", []string{"4", "6 months"}, `line 3: "6 months" under "Age" is no plain number`},
		{"age:18:95", []string{"90+"}, "may belong to several bands"},
		{"age:18", []string{"4", "-1", "70"}, `line 3: -1 is the only value below 0`},
		{"age:18", []string{"1,250"}, "is no plain number"},
		{"sex", []string{"4"}, `no column has that heading; the headings are ["File" "a" "Age"]`},
		{"age,AGE:18", []string{"4"}, "different columns"},
	} {
		if _, err := groupsOf(t, c.flag, c.cells...); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("--groups %s of %.60q gave %v", c.flag, c.cells, err)
		}
	}
}
