package manifest

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func folder(t *testing.T, names ...string) string {
	t.Helper()
	root := t.TempDir()
	for _, name := range names {
		file := filepath.Join(root, name)
		if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(file, []byte(name), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return root
}

func TestTheDigestCoversEveryItemInOrder(t *testing.T) {
	root := folder(t, "b/1.png", "a.png", "b.png", "c d.png", ".hidden.png", ".git/x.png", "README")
	found, err := ListFolder(root, "*.png")
	items := found.Items
	if want := []string{"a.png", "b.png", "b/1.png", "c d.png"}; err != nil || !slices.Equal(items, want) {
		t.Fatalf("listed %q, %v; want %q", items, err, want)
	}
	built, err := Build(t.Context(), root, items, 2)
	if err != nil {
		t.Fatal(err)
	}
	row := func(content, name string) string {
		return fmt.Sprintf("%x  %s\n", sha256.Sum256([]byte(content)), name)
	}
	index := row(row("a.png", "a.png")+row("b.png", "b.png"), "logitx-manifest/0000000.sha256") +
		row(row("b/1.png", "b/1.png")+row("c d.png", "c d.png"), "logitx-manifest/0000001.sha256")
	want := Summary{sha256.Sum256([]byte(index)), 2, 2}
	if described, err := Describe(root); err != nil || built != want || described != want {
		t.Fatalf("built %v and described %v, %v; want %v", built, described, err, want)
	}

	if _, err := Build(t.Context(), root, items, 1); err == nil {
		t.Error("a manifest was overwritten")
	}
	if err := os.WriteFile(filepath.Join(root, partName(1)), nil, 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := Describe(root); err == nil {
		t.Error("a changed part went unnoticed")
	}
}

func TestBadListsLeaveNoManifest(t *testing.T) {
	for want, items := range map[string][]string{
		"at least one": {},
		"do not fill":  {"a", "b", "c"},
		"twice":        {"a", "a"},
		"not a path":   {"a", "../b"},
		"no such file": {"a", "z"},
	} {
		root := folder(t, "a", "b", "c")
		if _, err := Build(t.Context(), root, items, 2); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", items, err, want)
		}
		if _, err := Describe(root); err == nil {
			t.Errorf("%q left a manifest", items)
		}
	}
}

func TestListCSV(t *testing.T) {
	table := filepath.Join(t.TempDir(), "entries.csv")
	if err := os.WriteFile(table, []byte("\ufeffpath,age\n./z.png,3\n\"a,b.png\",4\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if items, err := ListCSV(table, "path"); err != nil || !slices.Equal(items, []string{"z.png", "a,b.png"}) {
		t.Errorf("got %q, %v", items, err)
	}
	if _, err := ListCSV(table, "file"); err == nil {
		t.Error("an unknown column was accepted")
	}
}

func TestARecordIsListedWithEveryFileThatItsHeadersName(t *testing.T) {
	root := folder(t)
	for name, content := range map[string]string{
		"night.hea":   "\ufeff# a layout, a gap, and one segment twice\r\nnight/5 2 125 40\r\nlayout 0\r\npart 10\r\n~ 10\r\npart 10\r\nlate 10\r\n",
		"layout.hea":  "layout 2 125 0\n~ 0 200/mV 16 0 0 0 0 I\n~ 0 200/mV 16 0 0 0 0 II\n",
		"part.hea":    "part 2 125 10\npart.dat 16\npart.dat 16\n",
		"late.hea":    "late 1 125 10\nd\xe9riv\xe9.dat 16\n",
		"nested.hea":  "nested/1 2 125 40\nnested 40\n",
		"outside.hea": "outside/1 2 125 40\n../part 40\n",
		"lacking.hea": "lacking/1 2 125 40\ngone 40\n",
	} {
		if err := os.WriteFile(filepath.Join(root, name), []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	want := []string{"dérivé.dat", "late.hea", "layout.hea", "part.dat", "part.hea"}
	if files, err := furtherFiles(root, "night.hea", nil); err != nil || !slices.Equal(files, want) {
		t.Errorf("got %q, %v; want %q", files, err, want)
	}
	for header, told := range map[string]string{"nested.hea": "has segments itself", "outside.hea": "not a path inside", "lacking.hea": "gone.hea"} {
		if _, err := furtherFiles(root, header, nil); err == nil || !strings.Contains(err.Error(), told) || !strings.Contains(err.Error(), header) {
			t.Errorf("%s: got %v, want %q", header, err, told)
		}
	}
}
