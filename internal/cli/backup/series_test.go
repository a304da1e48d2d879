package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestPruningKeepsTheNewestAndTouchesNoOtherFile(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	day := func(n int) string { return NameInSeries(dir, now.AddDate(0, 0, n), n%2 == 0) }
	saved, abandoned := day(-9), day(-4)+".partial-1" // the clock has been set back
	stays := map[string]bool{
		saved: true, day(-3): false, day(-2): false, day(-1): true, day(0): true,
		abandoned: false, day(1) + ".partial-2": true, day(-5) + ".keep": true, filepath.Join(dir, "logitx-2027-01-04"): true,
	}
	for path := range stays {
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Chtimes(abandoned, now, now.AddDate(0, 0, -4)); err != nil {
		t.Fatal(err)
	}
	if err := Prune(saved, 3); err != nil {
		t.Fatal(err)
	}
	for path, want := range stays {
		if _, err := os.Stat(path); (err == nil) != want {
			t.Errorf("%s: %v", path, err)
		}
	}
}
