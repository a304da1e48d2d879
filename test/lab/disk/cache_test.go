package disk

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyReadsThatMissTheCacheTakeAnOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const megabyte = 1 << 20
		speed := &Speed{BytesPerS: 1e12, OperationsPerS: 1, Cache: NewCache(megabyte)}
		fs := Troubled{FS: vfs.NewMem(), Root: "file", Trouble: new(Trouble), Speed: speed}
		f, err := fs.Create("file", vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = f.WriteAt(make([]byte, 2*megabyte), 0)
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, read := range []struct {
			what   string
			offset int64
			want   time.Duration
		}{
			{"what was written last", 2*megabyte - 5000, 0},
			{"what has been pushed out", 50_000, time.Second},
			{"the same again", 50_000, 0},
			{"what follows it", 55_000, time.Second},
			{"what was read ahead", 100_000, 0},
			{"what those have pushed out", megabyte, time.Second},
		} {
			began := time.Now()
			if _, err := f.ReadAt(make([]byte, 5000), read.offset); err != nil || time.Since(began) != read.want {
				t.Errorf("reading %s took %v, error %v", read.what, time.Since(began), err)
			}
		}
	})
}

func TestACacheThatShrinksKeepsItsNewestPagesAndCanGrowAgain(t *testing.T) {
	const page = cachePageBytes
	c := NewCache(4 * page)
	c.use("a", 0, 4*page)
	c.Resize(2 * page)
	if missed := c.use("a", 2*page, 2*page); missed != 0 {
		t.Errorf("%d bytes of the newest pages have gone", missed)
	}
	c.Resize(100 * page)
	if missed := c.use("a", 0, 4*page); missed != 2*page {
		t.Errorf("%d bytes had gone", missed)
	}
	if missed := c.use("a", 0, 5*page) + c.use("a", 0, page); missed != 2*page {
		t.Errorf("%d bytes were missed by a cache that should have four pages again", missed)
	}
}
