package manifest

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestAValidationSetCannotHaveTheItemsOfShards(t *testing.T) {
	root := folder(t, "r/a.png", "r/b.png", "v/c.png", "v/d.png")
	if _, err := Build(t.Context(), root, []string{"r/a.png", "r/b.png"}, 1); err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(filepath.Join(root, "copied"), os.DirFS(filepath.Join(root, "r"))); err != nil {
		t.Fatal(err)
	}
	for items, want := range map[string]string{
		"v/c.png r/b.png":                   `"r/b.png" is also in shard 1`,
		"v/c.png copied/a.png copied/b.png": "2 of the 3 validation items are copies",
	} {
		if _, err := BuildValidation(root, "spring", strings.Fields(items)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", items, err)
		}
		if _, err := DescribeValidation(root, "spring"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s has left a part behind: %v", items, err)
		}
	}
	if _, err := BuildValidation(root, "spring", []string{"v/c.png", "v/d.png", "copied/a.png"}); err != nil {
		t.Errorf("one stray duplicate gave %v", err)
	}
}

func TestAppendedShardsCannotHaveTheItemsOfAValidationSet(t *testing.T) {
	root := folder(t, "r/a.png", "r/b.png", "v/c.png", "v/d.png", "new/e.png", "new/f.png")
	built, err := Build(t.Context(), root, []string{"r/a.png", "r/b.png"}, 1)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := BuildValidation(root, "spring", []string{"v/c.png", "v/d.png"}); err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(filepath.Join(root, "copied"), os.DirFS(filepath.Join(root, "v"))); err != nil {
		t.Fatal(err)
	}
	appendItems := func(items ...string) error {
		_, err := Append(t.Context(), root, items, 1)
		return err
	}
	if err := appendItems("new/e.png", "copied/c.png", "copied/d.png"); err == nil || !strings.Contains(err.Error(), "2 of the 2 validation items are copies") {
		t.Errorf("two copies gave %v", err)
	}
	if top, err := hashIndex(root); err != nil || top.digest != built.Digest {
		t.Errorf("the refused shards have changed the manifest: %v", err)
	}
	if err := appendItems("new/e.png", "copied/c.png"); err != nil {
		t.Errorf("one stray duplicate gave %v", err)
	}
	if err := appendItems("copied/d.png"); err == nil {
		t.Error("a second duplicate passed in an append of its own")
	}
	if err := appendItems("new/f.png"); err != nil {
		t.Errorf("an item that is no copy gave %v", err)
	}
}

func TestARenamedRecordIsTheSameItem(t *testing.T) {
	items := wholeItems([]line{
		{path: "a.hea", digest: wire.Digest{1}}, {path: "a.dat", digest: wire.Digest{9}, further: true},
		{path: "b.hea", digest: wire.Digest{2}}, {path: "b.dat", digest: wire.Digest{9}, further: true},
		{path: "c.hea", digest: wire.Digest{1}}, {path: "c.dat", digest: wire.Digest{8}, further: true},
	})
	if len(items) != 3 || items[0].digest != items[1].digest || items[0].digest == items[2].digest {
		t.Errorf("the items are %v, want just the first two alike", items)
	}
}
