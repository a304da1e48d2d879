package manifest

import (
	"archive/zip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func members(t *testing.T, archive string) (names []string) {
	t.Helper()
	r, err := zip.OpenReader(archive)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	for _, f := range r.File {
		names = append(names, f.Name)
	}
	return names
}

func TestAnArchiveHasEveryFileOfItsItems(t *testing.T) {
	root, out := folder(t, "r/a.dat", "r/a.atr", "r/b-limbs.dat", "r/b-chest.dat", "r/b.atr", "v/c.png"), t.TempDir()
	headers := map[string]string{
		"r/a.hea": "# a comment\na 2 100\na.dat 16\na.dat 16\n",
		"r/b.hea": "b 2 100\r\nb-limbs.dat 16\r\nb-chest.dat 16\r\n\r\n# age: 50\r\n",
	}
	for name, text := range headers {
		if err := os.WriteFile(filepath.Join(root, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	built, err := Build(t.Context(), root, []string{"r/a.hea", "r/b.hea"}, 1, "atr")
	if described, _ := Describe(root); err != nil || described != built {
		t.Fatalf("built %v, %v, and described %v", built, err, described)
	}
	validation, err := BuildValidation(root, "spring", []string{"v/c.png"})
	if described, _ := DescribeValidation(root, "spring"); err != nil || described != validation {
		t.Fatalf("built %v, %v, and described %v", validation, err, described)
	}
	check := exec.Command("sha256sum", "--check", "--strict", partName(1))
	check.Dir = root
	if said, err := check.CombinedOutput(); err != nil || strings.Count(string(said), ": OK") != 4 {
		t.Errorf("sha256sum: %v\n%s", err, said)
	}

	if packed, err := Pack(t.Context(), root, out); err != nil || packed.Archives != 4 {
		t.Fatalf("packed %v, %v", packed, err)
	}
	for name, want := range map[string][]string{
		"index.zip":             {indexName},
		"0000000.zip":           {partName(0), "r/a.hea", "r/a.atr", "r/a.dat"},
		"0000001.zip":           {partName(1), "r/b.hea", "r/b-chest.dat", "r/b-limbs.dat", "r/b.atr"},
		"validation-spring.zip": {validationName("spring"), "v/c.png"},
	} {
		if got := members(t, filepath.Join(out, name)); !slices.Equal(got, want) {
			t.Errorf("%s has %q; want %q", name, got, want)
		}
	}
}

func TestPackingNoticesAChangedItemAndReplacesAnotherManifestsArchives(t *testing.T) {
	out := t.TempDir()
	for _, item := range []string{"a", "b"} {
		root := folder(t, item)
		if _, err := Build(t.Context(), root, []string{item}, 1); err != nil {
			t.Fatal(err)
		}
		if _, err := Pack(t.Context(), root, out); err != nil {
			t.Fatal(err)
		}
		if got := members(t, filepath.Join(out, "0000000.zip")); got[1] != item {
			t.Errorf("the archive of %s has %q", item, got)
		}
		if err := os.WriteFile(filepath.Join(root, item), nil, 0o644); err != nil {
			t.Fatal(err)
		}
		elsewhere := t.TempDir()
		_, err := Pack(t.Context(), root, elsewhere)
		if left, _ := os.ReadDir(elsewhere); err == nil || !strings.Contains(err.Error(), "has changed") || len(left) > 0 {
			t.Errorf("packing a changed item gave %v, and left %v", err, left)
		}
	}
}

func TestPackingWritesNothingIntoTheReferenceFolder(t *testing.T) {
	root, out := folder(t, "a.dat", "b.dat"), t.TempDir()
	for name, text := range map[string]string{"a.hea": "a 1 100\na.dat 16\n", "b.hea": "b 1 200\nb.dat 16\n"} {
		if err := os.WriteFile(filepath.Join(root, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := Build(t.Context(), root, []string{"a.hea", "b.hea"}, 1); err != nil {
		t.Fatal(err)
	}
	if err := os.Remove(filepath.Join(root, formsName)); err != nil { // as in a manifest of release 0.2
		t.Fatal(err)
	}
	if _, err := Pack(t.Context(), root, out); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(filepath.Join(root, formsName)); err == nil {
		t.Errorf("packing wrote %s, and the folder may be read-only", formsName)
	}
	if got := members(t, filepath.Join(out, "index.zip")); !slices.Equal(got, []string{indexName, formsName}) {
		t.Errorf("index.zip has %q", got)
	}
}
