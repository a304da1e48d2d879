package compat

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// releases has the programs of the last release of an earlier level, and of this one.
type releases struct {
	old, new string
	// oldPython is the folder with the old package.
	oldPython string
	oldLevel  wire.Level
}

// programs is a directory for this run's build.
var programs string

func TestMain(m *testing.M) {
	programs = must(os.MkdirTemp("", "logitx-compat-"))
	defer os.RemoveAll(programs)
	m.Run()
}

func needReleases(t *testing.T, commit string) releases {
	t.Helper()
	if testing.Short() {
		t.Skip("it builds two releases, and runs clusters of them")
	}
	old, err := buildEarlier[commit]()
	require(t, err)
	require(t, buildThis())
	return releases{
		old: filepath.Join(old, "logitx"), oldPython: filepath.Join(old, "python/src"), oldLevel: levelOf[commit],
		new: filepath.Join(programs, "logitx"),
	}
}

var buildEarlier = map[string]func() (string, error){
	level0: sync.OnceValues(func() (string, error) { return cachedRelease(level0) }),
	level1: sync.OnceValues(func() (string, error) { return cachedRelease(level1) }),
	level2: sync.OnceValues(func() (string, error) { return cachedRelease(level2) }),
	level3: sync.OnceValues(func() (string, error) { return cachedRelease(level3) }),
}

var buildThis = sync.OnceValue(func() error {
	return runIn(root, "go", "build", "-o", filepath.Join(programs, "logitx"), "./cmd/logitx")
})

// cachedRelease gives a directory with a commit's source and its program. All clones share it, and it appears whole or not at all.
func cachedRelease(commit string) (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(cache, "logitx/releases", commit)
	if _, err := os.Stat(filepath.Join(dir, "logitx")); err == nil {
		return dir, nil
	}
	if err := runIn(root, "git", "cat-file", "-e", commit+"^{commit}"); err != nil {
		return "", fmt.Errorf("this test builds the release before from commit %s, which this copy of the repository lacks\n"+
			"Next: use a full clone, or run \"git fetch --unshallow\"\n%w", commit, err)
	}
	if err := os.MkdirAll(filepath.Dir(dir), 0o755); err != nil {
		return "", err
	}
	partial := must(os.MkdirTemp(filepath.Dir(dir), "partial-"))
	defer os.RemoveAll(partial)
	for _, step := range [][]string{
		{"git", "-C", root, "archive", "--output", filepath.Join(partial, "source.tar"), commit, "go.mod", "go.sum", "cmd", "internal", "python/src"},
		{"tar", "-xf", "source.tar"},
		{"go", "build", "-buildvcs=false", "-o", "logitx", "./cmd/logitx"},
	} {
		if err := runIn(partial, step[0], step[1:]...); err != nil {
			return "", err
		}
	}
	_ = os.Rename(partial, dir) // another run may have been first
	_, err = os.Stat(filepath.Join(dir, "logitx"))
	return dir, err
}

func runIn(dir, program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", cmd, err, out)
	}
	return nil
}
