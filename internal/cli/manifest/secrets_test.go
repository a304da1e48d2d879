package manifest

import (
	"archive/zip"
	"compress/gzip"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

func put(t *testing.T, root, name, content string) {
	t.Helper()
	if err := writeFile(filepath.Join(root, name), []byte(content)); err != nil {
		t.Fatal(err)
	}
}

func array(values string) string {
	const header = "{'descr': '|u1', 'fortran_order': False, 'shape': (2, 2), }\n"
	return "\x93NUMPY\x01\x00" + string([]byte{byte(len(header)), 0}) + header + values
}

func TestLabelsAreNeitherListedNorPacked(t *testing.T) {
	for name, content := range map[string]string{
		"table.csv":          "file,nodule\na,1\n",
		"no-headings.CSV":    "a,1\nb,0\n",
		"other.CSV":          "ecg_id,AF\na,1\nb,0\n",
		"vector.npy":         strings.Replace(array("\x00\x02\x01\x02"), "(2, 2)", "(4,)  ", 1),
		"table.csv~":         "Spring\r\n\r\nImage Index;nodule\r\na;1\r\n",
		"unicode.txt":        "\xff\xfei\x00t\x00e\x00m\x00\t\x00n\x00\n\x00",
		"sheet.csv":          "id,finding\na,nodule\nb,No Finding\n",
		"sheet.json":         `{"a": "nodule", "b": ""}`,
		"sheet.csv.gz":       gzipped("file,nodule\na,1\n"),
		"y.npz":              zipped("arr_0.npy", array("\x00\x01\x01\x00")),
		"val_labels.parquet": "PAR1\x00",
		"table.xlsx":         "PK",
		"table.npy":          array("\x00\x01\x01\x00"),
	} {
		root := folder(t, "a", "b")
		put(t, root, name, content)
		items := []string{"a", "b", name}
		expectRefused := func(what string, err error) {
			if err == nil || !strings.Contains(err.Error(), name+`" is listed with the items`) {
				t.Errorf("%s with %s: %v", what, name, err)
			}
		}
		_, err := Build(t.Context(), root, items, 3)
		expectRefused("a shard", err)
		_, err = BuildValidation(root, "spring", items)
		expectRefused("a validation set", err)

		var part []line // as an earlier release wrote it
		for _, item := range items {
			l, _ := hash(root, item)
			part = append(part, l)
		}
		listing, _ := write(root, partName(0), part)
		if _, err := write(root, indexName, []line{listing}); err != nil {
			t.Fatal(err)
		}
		_, err = Pack(t.Context(), root, t.TempDir())
		expectRefused("an archive", err)
	}
}

func TestItemsMayBeTablesOrArrays(t *testing.T) {
	for extension, content := range map[string]string{".csv": "I,II\n0.1,0.2\n", ".npy": array("\x00\x01\x01\x00")} {
		root := t.TempDir()
		put(t, root, "a"+extension, content)
		put(t, root, "b"+extension, content)
		if _, err := Build(t.Context(), root, []string{"a" + extension, "b" + extension}, 2); err != nil {
			t.Error(err)
		}
	}
}

func TestAMixedSetBuildsAndAnOddItemCanBeCleared(t *testing.T) {
	root, items := t.TempDir(), []string{"a.csv", "b.npy", "c.npy", "d.npy"}
	for i, content := range []string{"I,II\n0.1,0.2\n0.3,0.4\n", array("\x00\x07\x01\x00"), array("\x00\x00\x00\x00"), array("\x00\x01\x01\x00")} {
		put(t, root, items[i], content)
	}
	if _, err := BuildValidation(root, "spring", items[:3]); err != nil {
		t.Error(err)
	}
	if _, err := Build(t.Context(), root, items, 4); err == nil || !strings.Contains(err.Error(), notLabelsName) {
		t.Errorf("an item like labels gave %v", err)
	}
	put(t, root, notLabelsName, "d.npy\r\n")
	if _, err := Build(t.Context(), root, items, 4); err != nil {
		t.Error(err)
	}
}

func gzipped(content string) string {
	var file strings.Builder
	w := gzip.NewWriter(&file)
	fmt.Fprint(w, content)
	w.Close()
	return file.String()
}

func zipped(name, content string) string {
	var file strings.Builder
	w := zip.NewWriter(&file)
	member, _ := w.Create(name)
	fmt.Fprint(member, content)
	w.Close()
	return file.String()
}

func TestItemsMayNotCarryTheirValidationLabels(t *testing.T) {
	for _, c := range []struct {
		path, comment    [2]string // of a negative item and a positive one
		byLabels, byName bool
	}{
		{path: [2]string{"healthy/%d", "Nodule/%d"}, byLabels: true, byName: true},
		{path: [2]string{"IM-%d", "person%d_virus"}, byLabels: true},
		{path: [2]string{"%d", "%d"}, comment: [2]string{"# Dx: 426783006", "# Dx: 59118001,164889003"}, byLabels: true},
		{path: [2]string{"nodule-study/%d", "nodule-study/%d"}, comment: [2]string{"# Age: 61", "# Age: 61"}},
	} {
		root, items, secret := t.TempDir(), make([]string, 40), make([]byte, 40)
		for i := range items {
			items[i], secret[i] = fmt.Sprintf(c.path[i%2], i)+".hea", byte(i%2)
			put(t, root, items[i], "r 0 500 10\n"+c.comment[i%2]+"\n")
		}
		if _, err := BuildValidation(root, "spring", items); err != nil {
			t.Fatal(err)
		}
		byLabels, byName := CheckUnlabelled(root, "spring", []string{"nodule"}, secret), CheckUnlabelled(root, "spring", []string{"nodule"}, nil)
		if (byLabels != nil) != c.byLabels || (byName != nil) != c.byName {
			t.Errorf("%+v: with the labels, %v; without, %v", c, byLabels, byName)
		}
	}
}

// checkDICOMs checks a set of 40 files, of which the first 20 are positive and have this description.
func checkDICOMs(t *testing.T, description string) error {
	root, items, secret := t.TempDir(), make([]string, 40), make([]byte, 40)
	for i := range items {
		items[i] = fmt.Sprintf("%02d.dcm", i)
		own := "CHEST"
		if i < 20 {
			own, secret[i] = description, 1
		}
		put(t, root, items[i], fmt.Sprintf("%sDICM\x08\x00\x30\x10LO\x10\x00%-16s\xe0\x7f\x10\x00%d", make([]byte, 128), own, i))
	}
	if _, err := BuildValidation(root, "spring", items); err != nil {
		t.Fatal(err)
	}
	if err := CheckUnlabelled(root, "spring", []string{"mass"}, nil); err != nil {
		t.Fatalf("with no labels, a word in a tag shows nothing: %v", err)
	}
	return CheckUnlabelled(root, "spring", []string{"nodule"}, secret)
}

func TestDICOMTagsMayNotCarryValidationLabels(t *testing.T) {
	if err := checkDICOMs(t, "CHEST MASS"); err == nil || !strings.Contains(err.Error(), `"mass"`) {
		t.Errorf("got %v", err)
	}
}

func TestTheOrderOfItemsMayNotCarryValidationLabels(t *testing.T) {
	if checkDICOMs(t, "CHEST") == nil {
		t.Error("a set that is sorted by its labels is accepted")
	}
}

// This is a limit (FILE-43). Pixels show findings by their nature, and under ten cases can share a word by luck.
func TestLabelsInPixelsOrInTheWordsOfUnderTenCasesAreNotSeen(t *testing.T) {
	for _, c := range []struct {
		cases        int
		word, pixels string // of a case
		isSeen       bool
	}{{10, "-virus", "", true}, {9, "-virus", "", false}, {10, "", "\xff\xff\xff\xff", false}} {
		root, items, secret := t.TempDir(), make([]string, 40), make([]byte, 40)
		for i := range items {
			word, pixels := "", ""
			if i%4 == 0 && i/4 < c.cases {
				word, pixels, secret[i] = c.word, c.pixels, 1
			}
			items[i] = fmt.Sprintf("%02d%s.raw", i, word)
			put(t, root, items[i], fmt.Sprint("\x00", pixels, i))
		}
		if _, err := BuildValidation(root, "spring", items); err != nil {
			t.Fatal(err)
		}
		if err := CheckUnlabelled(root, "spring", []string{"nodule"}, secret); (err != nil) != c.isSeen {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
