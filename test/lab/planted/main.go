// Command planted shows that the tests can fail. It plants each bug of bugs.toml in turn, runs the tests that should
// catch it, and exits with 1 if any bug survives. Run it from the root of the repository:
//
//	go run ./test/lab/planted [-only REGEXP] [-parallel N]
//
// The working tree is never changed: the faulty file reaches the compiler through "go test -overlay".
package main

import (
	"bufio"
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/BurntSushi/toml"
	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/test/lab/virtual"
)

//go:embed bugs.toml
var bugsFile string

// bug is one deliberate mistake, and the tests that must notice it.
type bug struct {
	Name string
	// In File, the text Find occurs exactly once, and is changed to Replace.
	File, Find, Replace string
	// Tests is a pattern, as for "go test -run", for the tests of Package that catch the bug.
	Package, Tests string
}

func loadBugs() ([]bug, error) {
	var file struct{ Bug []bug }
	meta, err := toml.Decode(bugsFile, &file)
	if err != nil {
		return nil, fmt.Errorf("reading bugs.toml: %w", err)
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return nil, fmt.Errorf("bugs.toml has unknown keys: %v", unknown)
	}
	return file.Bug, nil
}

// plant returns the text of the bug's file, in the repository at root, with the bug in it.
func (b bug) plant(root string) ([]byte, error) {
	source, err := os.ReadFile(filepath.Join(root, b.File))
	if err != nil {
		return nil, err
	}
	if count := bytes.Count(source, []byte(b.Find)); count != 1 {
		return nil, fmt.Errorf("%s has %q %d times instead of once; bring test/lab/planted/bugs.toml up to date with the code", b.File, b.Find, count)
	}
	return bytes.Replace(source, []byte(b.Find), []byte(b.Replace), 1), nil
}

// try returns the name of a test that passes without the bug and fails with it.
func (b bug) try(ctx context.Context) (caughtBy string, err error) {
	failed, err := b.runTests(ctx, "")
	if err != nil {
		return "", err
	}
	if failed != "" {
		return "", fmt.Errorf("%s fails even without the bug", failed)
	}

	dir, err := os.MkdirTemp("", "planted")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	overlay, err := b.writeOverlay(dir)
	if err != nil {
		return "", err
	}
	failed, err = b.runTests(ctx, overlay)
	if err == nil && failed == "" {
		err = errors.New("the bug survived")
	}
	return failed, err
}

// writeOverlay puts the faulty file in dir, and returns the path to give to "go test -overlay".
func (b bug) writeOverlay(dir string) (string, error) {
	source, err := b.plant(".")
	if err != nil {
		return "", err
	}
	faultyPath := filepath.Join(dir, "faulty.go")
	if err := os.WriteFile(faultyPath, source, 0o600); err != nil {
		return "", err
	}
	path, err := filepath.Abs(b.File) // a test in virtual time is built again, from its own directory
	if err != nil {
		return "", err
	}
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: faultyPath}})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(dir, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}

// testEvent is a line of the output of "go test -json".
type testEvent struct{ Action, Test, Output string }

// runTests returns the name of the first test that fails, or "" if all pass.
// Code that does not compile is an error, since that would pass for a bug being caught.
func (b bug) runTests(ctx context.Context, overlay string) (failed string, err error) {
	args := []string{"test", "-json", "-failfast", "-vet=off", "-timeout=5m", "-run", b.Tests, "-overlay=" + overlay, "./" + b.Package}
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Env = append(os.Environ(), virtual.OverlayVariable+"="+overlay)
	output, runErr := cmd.Output()

	var lastStarted string
	var buildOutput strings.Builder
	lines := bufio.NewScanner(bytes.NewReader(output))
	lines.Buffer(nil, len(output)+1)
	for lines.Scan() {
		var event testEvent
		if err := json.Unmarshal(lines.Bytes(), &event); err != nil {
			return "", fmt.Errorf("reading the output of go test: %w", err)
		}
		switch {
		case event.Action == "build-output":
			buildOutput.WriteString(event.Output)
		case event.Action == "run":
			lastStarted = event.Test
		case event.Action == "fail" && event.Test != "":
			return event.Test, nil
		}
	}
	switch {
	case ctx.Err() != nil:
		return "", ctx.Err()
	case lastStarted == "":
		return "", fmt.Errorf("no test of %s that matches %q was run\n%s", b.Package, b.Tests, &buildOutput)
	case runErr != nil: // a panic outside the test's own goroutine, or a hang
		return lastStarted, nil
	}
	return "", nil
}

// coresPerBug allows for tests that start a cluster.
const coresPerBug = 4

func run() error {
	only := flag.String("only", "", "plant only the bugs whose names match this `pattern`")
	parallel := flag.Int("parallel", max(1, runtime.NumCPU()/coresPerBug), "how many bugs to try at once")
	flag.Parse()
	pattern, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	bugs, err := loadBugs()
	if err != nil {
		return err
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	var trials errgroup.Group
	trials.SetLimit(*parallel)
	var caught atomic.Int64
	var planted int64
	for _, b := range bugs {
		if !pattern.MatchString(b.Name) {
			continue
		}
		planted++
		trials.Go(func() error {
			began := time.Now()
			caughtBy, err := b.try(ctx)
			if err != nil {
				fmt.Printf("FAILED  %s: %v\n", b.Name, err)
				return errors.New("some bugs were not caught")
			}
			caught.Add(1)
			fmt.Printf("caught  %s: %s (%.0f s)\n", b.Name, caughtBy, time.Since(began).Seconds())
			return nil
		})
	}
	err = trials.Wait()
	if planted == 0 {
		return fmt.Errorf("no bug's name matches %q", *only)
	}
	fmt.Printf("%d of %d planted bugs were caught\n", caught.Load(), planted)
	return err
}

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "planted:", err)
		os.Exit(1)
	}
}
