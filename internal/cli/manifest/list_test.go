package manifest

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestTheSegmentsAndSignalsOfARecordAreNoItems(t *testing.T) {
	root := folder(t, "d/r_1.dat", "d/s.dat")
	put(t, root, "d/r.hea", "r/2 1 500 500\nr_layout 0\nr_1 500\n")
	put(t, root, "d/r_layout.hea", "r_layout 1 500 0\n~ 0 1000/mV 16 0 0 0 0 II\n")
	put(t, root, "d/r_1.hea", "r_1 1 500 500\nr_1.dat 16\n")
	put(t, root, "d/s.hea", "s 1 500 500\ns.dat 16\n")
	for _, pattern := range []string{"*.hea", "*"} {
		if found, err := ListFolder(root, pattern); err != nil || !slices.Equal(found.Items, []string{"d/r.hea", "d/s.hea"}) {
			t.Errorf("%s gave %q, %v", pattern, found.Items, err)
		}
	}
}

func TestLitterIsNoItem(t *testing.T) {
	text, err := os.ReadFile("testdata/litter.txt")
	if err != nil {
		t.Fatal(err)
	}
	for name := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n") {
		root := folder(t, "d/a.png", "e/b.png", name)
		found, err := ListFolder(root, "*")
		isHidden := strings.Contains("/"+name, "/.")
		if err != nil || !slices.Equal(found.Items, []string{"d/a.png", "e/b.png"}) || len(found.Litter) != 1 && !isHidden {
			t.Errorf("beside %s it found %q, %v", name, found, err)
		}
		put(t, root, "list.csv", "path\nd/a.png\n"+name+"\ne/b.png\n")
		if _, err := ListCSV(filepath.Join(root, "list.csv"), "path"); err == nil || !strings.Contains(err.Error(), "line 3") {
			t.Errorf("a table with %s gave %v", name, err)
		}
	}
}

func TestATableMayListASnapshotOnPurpose(t *testing.T) {
	root := folder(t)
	put(t, root, "list.csv", "path\n.snapshot/monday/trash/a.png\n.snapshot/monday/thumbs/a.png\n")
	if items, err := ListCSV(filepath.Join(root, "list.csv"), "path"); err != nil || len(items) != 2 {
		t.Error(items, err)
	}
}

func TestThumbnailsAreToldFromThumbsAndLinksAreNamed(t *testing.T) {
	root := folder(t, "a.png", "a_thumb.png", "Previews/a.png.jpg", "Previews/gone.jpg", "Thumbnails/3fa8.jpg", "thumbs/b.png", "left_thumb.png", "Trash/c.png", "thumb/a.png")
	for _, full := range []string{"a.png", "thumb/a.png"} { // the second is an X-ray of a thumb
		if err := os.WriteFile(filepath.Join(root, full), make([]byte, 1000), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Symlink(folder(t, "d.png"), filepath.Join(root, "more")); err != nil {
		t.Fatal(err)
	}
	found, err := ListFolder(root, "*g")
	if err != nil || !slices.Equal(found.Items, []string{"a.png", "left_thumb.png", "thumb/a.png", "thumbs/b.png"}) ||
		!slices.Equal(found.Litter, []string{"Trash", "Previews", "Thumbnails", "a_thumb.png"}) || !slices.Equal(found.Links, []string{"more"}) {
		t.Errorf("%q, %v", found, err)
	}
}

func TestLitterThatAnEarlierReleaseListedIsFound(t *testing.T) {
	items := []string{"$RECYCLE.BIN/a.png", "b.png"}
	root := folder(t, items...)
	if _, err := Build(t.Context(), root, items, 2); err != nil {
		t.Fatal(err)
	}
	if listed, err := ListedLitter(root); err != nil || !slices.Equal(listed, items[:1]) {
		t.Error(listed, err)
	}
}
