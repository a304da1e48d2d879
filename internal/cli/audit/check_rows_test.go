package audit

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/cli/manifest"
	"github.com/lanternway/logitx/internal/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func tableOf(t *testing.T, r Reference, text string) *Table {
	file := filepath.Join(t.TempDir(), "audit.csv")
	must(0, os.WriteFile(file, []byte(text), 0o600))
	return must(r.ReadTable(file))
}

func TestCheckRowsAreSpreadOverTheWholeTable(t *testing.T) {
	r, check := reference(), wire.CheckRows{}
	r.Shards, r.ItemsPerShard = 100, 500
	for item := range uint64(100) {
		check.Items = append(check.Items, item)
	}
	rows := must(r.Draw(4, check))
	for half := range slices.Chunk(rows, 250) {
		checks := slices.DeleteFunc(slices.Clone(half), func(row Row) bool { return row < r.firstCheckRow() })
		if len(rows) != 500 || len(checks) < 20 || slices.IsSorted(checks) {
			t.Errorf("half of %d rows has the check rows %v", len(rows), checks)
		}
	}
}

func TestATableThatIsSortedByItsCheckRowsIsNoticed(t *testing.T) {
	r := reference()
	r.Shards, r.ItemsPerShard, r.ValidationSet, r.ValidationItems = 1, 400, "spring", 100
	var mixed, checks, others string
	for n := range 100 {
		check, four := fmt.Sprintf("validation spring %d,1\n", n), fmt.Sprintf("%d,0\n%d,0\n%d,0\n%d,0\n", n, n+100, n+200, n+300)
		mixed, checks, others = mixed+check+four, checks+check, others+four
	}
	for rows, want := range map[string]int{mixed: 0, others: 0, checks + others: 400, others + checks: 400} {
		if got := tableOf(t, r, "item,=mass\n"+rows).UntestedRows; got != want {
			t.Errorf("a table that begins with %.30q has %d untested rows, want %d", rows, got, want)
		}
	}
}

func TestANumberedCheckRowStaysOneWhenShardsAreAppendedOrItsSetIsReplaced(t *testing.T) {
	const text = "item,=mass\nvalidation spring 2,1\n3,0\nValidation spring 0,0\n"
	r := reference()
	r.ValidationSet, r.ValidationItems = "spring", 3
	for _, r.Shards = range []uint32{2, 9} {
		got := tableOf(t, r, text).Request
		if !slices.Equal(got.Items, []uint64{3}) || !slices.Equal(got.CheckRows.Items, []uint64{0, 2}) || !bytes.Equal(got.CheckRows.Labels, []byte{blank, blank, 0, 1}) {
			t.Errorf("got %v with %v", got, got.CheckRows)
		}
	}
	r.ValidationSet = "summer"
	table := tableOf(t, r, text)
	if err := table.CheckTestable("audit.csv"); !slices.Equal(table.Request.Items, []uint64{3}) || err == nil || !strings.Contains(err.Error(), "another validation set") {
		t.Errorf("got %v, %v", table.Request, err)
	}
}

func TestCopiesHideTheCheckRowsAndAreJoinedAgain(t *testing.T) {
	root := t.TempDir()
	files := func(folder, extension string, count int) (names []string) {
		must(0, os.MkdirAll(filepath.Join(root, folder), 0o700))
		for n := range count {
			names = append(names, fmt.Sprintf("%s/%d%s", folder, n, extension))
			must(0, os.WriteFile(filepath.Join(root, names[n]), []byte("\x00"+names[n]), 0o600))
		}
		return names
	}
	files("items", ".raw", 4)
	must(manifest.Build(t.Context(), root, files("items", ".mhd", 4), 2, ".raw"))
	must(manifest.BuildValidation(root, "spring", files("spring", ".nii.gz", 2)))
	x := reference().Exchange
	x.ValidationSet, x.ValidationItems = "spring", 2
	r, copies := must(NewReference(x, root)), filepath.Join(t.TempDir(), "copies")
	names := must(r.CopyItems([]Row{5, 1}, copies))
	for file, want := range map[string]string{names[0]: "spring/1.nii.gz", names[1] + "/1.mhd": "items/1.mhd", names[1] + "/1.raw": "items/1.raw"} {
		if got := must(os.ReadFile(filepath.Join(copies, file))); string(got[1:]) != want || !neutralNames.MatchString(file) {
			t.Errorf("%s has %q", file, got)
		}
	}

	text := fmt.Sprintf("file,=mass\n%s,0\ncopies\\%s,1\n", names[1], strings.ToUpper(names[0]))
	table := tableOf(t, r, text)
	if got := table.Request; !slices.Equal(got.Items, []uint64{1}) || !slices.Equal(got.CheckRows.Items, []uint64{1}) || !strings.HasSuffix(names[0], ".nii.gz") {
		t.Errorf("%v give %v with %v", names, got, got.CheckRows)
	}
	words := table.Explain([]wire.LeftOutColumn{{Class: "it's, $(x)", Reason: wire.ColumnDisagrees, Added: []uint64{1}}}).Error()
	if !strings.Contains(words, strings.ToUpper(names[0])) || !strings.HasSuffix(words, `--confirm-class '"it'\''s, $(x)"'`) {
		t.Error(words)
	}

	must(manifest.BuildValidation(root, "summer", files("summer", ".png", 2)))
	x.ValidationSet = "summer"
	if table := tableOf(t, must(NewReference(x, root)), text); !table.HasReplacedRows || table.Request.CheckRows != nil || len(table.Request.Items) != 1 {
		t.Errorf("after a replacement, the table is %+v", table)
	}
}
