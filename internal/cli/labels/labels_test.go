package labels

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func read(t *testing.T, table string, classes ...string) (wire.AuditChange, error) {
	file := filepath.Join(t.TempDir(), "labels.csv")
	if err := os.WriteFile(file, []byte(table), 0o600); err != nil {
		t.Fatal(err)
	}
	labels, _, err := Set{Classes: classes, Numbered: 10}.Read(file)
	return labels, err
}

func TestEachClassGetsOnlyItsOwnColumn(t *testing.T) {
	const blank = wire.NotLabelled
	for table, want := range map[string][]byte{
		"item,rS\n3,1\n":                       {1, blank, blank, blank},
		"item,Rs,rS,q\n3,0,1,1\n":              {1, 0, blank, 1},
		"item,'-rs\n3,1\n":                     {blank, blank, 1, blank},
		"item,rS,Rs,Q\n3,1E+00,0.000e+00,1.\n": {1, 0, blank, 1},
	} {
		if got, err := read(t, table, "rS", "Rs", "-rs", "Q"); err != nil || !slices.Equal(got.Labels, want) {
			t.Errorf("%q gave %v, %v", table, got.Labels, err)
		}
	}
}

func TestATableThatCouldBeMisreadIsRefused(t *testing.T) {
	for table, want := range map[string]string{
		"item,RS\n3,1\n":                       "could mean any of",
		"item,rS,rS\n3,1,0\n":                  "could be the column",
		"item,rS\n3,1E+01\n":                   "is not 1, 0",
		"Item #,file,rS\n1,a.png,1\n2,b.png,0": "--manifest",
		"item,image,rS\n7,a.png,1":             "--manifest",
		"Item #,scan,rS\n1,a.png,1\n2,b.png,0": "counts the rows",
	} {
		if _, err := read(t, table, "rS", "Rs"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", table, err)
		}
	}
}
