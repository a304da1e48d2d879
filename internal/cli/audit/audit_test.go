package audit

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

const blank = wire.NotLabelled

func reference(files ...string) Reference {
	return Reference{Files: files, Exchange: wire.Exchange{Settings: wire.Settings{Classes: []string{"Pleural effusion", "=mass"}, Shards: 2, ItemsPerShard: 2}}}
}

func readText(t *testing.T, r Reference, text string) (wire.AuditChange, []string, error) {
	path := filepath.Join(t.TempDir(), "audit.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	table, err := r.ReadTable(path)
	if err != nil {
		return wire.AuditChange{}, nil, err
	}
	return table.Request.AuditChange, table.Ignored, nil
}

func TestADrawIsNewEachTimeAndItsFirstRowsCoverEveryShard(t *testing.T) {
	r := reference()
	r.Shards, r.ItemsPerShard = 51, 500
	items, err := r.Draw(r.UsualPerShard(), wire.CheckRows{})
	again, _ := r.Draw(r.UsualPerShard(), wire.CheckRows{})
	if err != nil || len(slices.Compact(slices.Sorted(slices.Values(items)))) != 8*51 || slices.Equal(items, again) {
		t.Fatalf("drew %v, %v", items, err)
	}
	shards := map[Row]bool{}
	for _, item := range items[:51] {
		shards[item/500] = true
	}
	if _, err := r.Draw(501, wire.CheckRows{}); len(shards) != 51 || err == nil {
		t.Errorf("the first rows cover %d shards, and too many items give %v", len(shards), err)
	}
}

func TestATableIsJoinedByName(t *testing.T) {
	named := reference("a/1.png", "a/\u00e9.png", "=b.png", "b/4.png")
	var drawn bytes.Buffer
	if err := named.WriteTable(&drawn, named.Names([]Row{2, 1})); err != nil || drawn.String() != "\uFEFFfile,Pleural effusion,'=mass\n./=b.png,,\na/\u00e9.png,,\n" {
		t.Fatalf("wrote %q, %v", drawn.String(), err)
	}
	for text, r := range map[string]Reference{
		"\uFEFFfile,Pleural effusion,'=mass\n./=b.png,0,\na/\u00e9.png,1,0\nb/4.png,,\n": named,
		"=mass;File;pleural_effusion\r\nno;a\\e\u0301.png;yes\r\n;=b.png;0\r\n":          named,
		"item,Pleural effusion,=mass\n2,0\n1.0,1,\n1,,0\n":                               reference(),
	} {
		got, ignored, err := readText(t, r, text)
		if err != nil || ignored != nil || !slices.Equal(got.Items, []uint64{1, 2}) || !bytes.Equal(got.Labels, []byte{1, 0, 0, blank}) {
			t.Errorf("%q gives %v, %v, %v", text, got, ignored, err)
		}
	}
}

func TestAFaultyTableIsRefusedWithItsCause(t *testing.T) {
	named, single := reference("1", "2", "3", "4"), reference()
	single.SingleLabel = true
	for _, c := range []struct {
		r          Reference
		text, want string
	}{
		{reference(), "file,=mass\n1,1\n", "--manifest"},
		{named, "file,=mass\n5,1\n", "line 2: the manifest has no item"},
		{named, "item,=mass\n4,1\n", "line 2: \"4\" is not the number"},
		{named, "item,=mass\n1,1\n1,0\n", "line 3: an earlier line"},
		{named, "item,=mass\n1,maybe\n", "line 2: \"maybe\""},
		{named, "item,nodule\n1,1\n", "no label under"},
		{single, "item,Pleural effusion,=mass\n1,1,1\n", "of 2 classes"},
	} {
		if _, _, err := readText(t, c.r, c.text); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q gives %v", c.text, err)
		}
	}
	got, ignored, err := readText(t, single, "item,=mass,reader\n1,1,x\n")
	if err != nil || !bytes.Equal(got.Labels, []byte{0, 1}) || !slices.Equal(ignored, []string{"reader"}) {
		t.Errorf("got %v, %v, %v", got, ignored, err)
	}
}
