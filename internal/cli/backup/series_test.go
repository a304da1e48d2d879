package backup

import (
	"os"
	"path/filepath"
	"slices"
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
		if path != saved {
			touch(t, path)
		}
	}
	if err := os.Chtimes(abandoned, now, now.AddDate(0, 0, -4)); err != nil {
		t.Fatal(err)
	}
	series := seriesIn(t, dir)
	touch(t, saved)
	if err := series.Prune(3); err != nil {
		t.Fatal(err)
	}
	for path, want := range stays {
		if _, err := os.Stat(path); (err == nil) != want {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestTwoRunsWithNoLockDoNotDeleteEachOthersBackups(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	name := func(second time.Duration) string { return NameInSeries(dir, now.Add(second*time.Second), false) }
	touch(t, name(0))
	runs := []Series{seriesIn(t, dir), seriesIn(t, dir)}
	touch(t, name(1))
	touch(t, name(2))
	for _, series := range runs {
		if err := series.Prune(1); err != nil {
			t.Error(err)
		}
	}
	if left, _ := filepath.Glob(filepath.Join(dir, "*")); !slices.Equal(left, []string{name(1), name(2)}) {
		t.Errorf("the folder has %q", left)
	}
}

func TestWhatAKilledRunHasLeftGoesBeforeTheNextNeedsItsRoom(t *testing.T) {
	dir := t.TempDir()
	partial := NameInSeries(dir, time.Now(), true) + ".partial-1"
	touch(t, partial)
	if _, err := BeginInSeries(dir, true); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(partial); err == nil {
		t.Error("it is still there")
	}
}

func TestALeftoverThatCannotBeDeletedStopsNoBackup(t *testing.T) {
	dir := t.TempDir()
	touch(t, NameInSeries(dir, time.Now(), true)+".partial-1")
	unlink = func(string) error { return os.ErrPermission }
	defer func() { unlink = os.Remove }()
	if series, err := BeginInSeries(dir, true); err != nil || series.Leftovers == nil {
		t.Errorf("the backup gets the error %v, and the warning %v", err, series.Leftovers)
	}
}

func touch(t *testing.T, path string) {
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
}

func seriesIn(t *testing.T, dir string) Series {
	series, err := BeginInSeries(dir, false)
	if err != nil {
		t.Fatal(err)
	}
	return series
}
