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
	items, err := ListFolder(root, "*.png")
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
	const table = "\ufeffpath,age\n./z.png,3\n\"a,b.png\",4\n"
	if items, err := ListCSV(strings.NewReader(table), "path"); err != nil || !slices.Equal(items, []string{"z.png", "a,b.png"}) {
		t.Errorf("got %q, %v", items, err)
	}
	if _, err := ListCSV(strings.NewReader(table), "file"); err == nil {
		t.Error("an unknown column was accepted")
	}
}
