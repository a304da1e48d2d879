// Package virtual runs a test in virtual time, with whole nodes and their clients in one process.
//
// The clock moves only when every goroutine waits, as in testing/synctest, on which this is built. So computing takes no
// time, and neither a busy host nor a paused one changes what the test measures. In addition:
//
//   - net.Listen and net.Dial reach a network in memory, so that servers and clients run as they are;
//   - a wait for a mutex lets time pass;
//   - a Process is a set of goroutines that can be paused and killed, and that os.Exit ends;
//   - files are real, but a sync does nothing. Package disk models its time, and what a power cut loses.
//
// Those need a dozen lines in Go's own library, so Test builds the test binary again with them: see build.go.
// The order of goroutines is not fixed, so two runs of one seed can differ. journal/virtual-time.md has the reasons.
package virtual

import (
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/test/rerun"
)

// patchedRuntime is what the patch adds to package runtime.
type patchedRuntime struct {
	active        func() bool
	newGoroutines func(*Process) goroutines
	// current is nil for the test's own goroutines.
	current func() *Process
}

// patched is nil in an ordinary binary.
var patched *patchedRuntime

// Active says whether the calling goroutine runs in virtual time.
func Active() bool { return patched != nil && patched.active() }

// realTimeVariable makes Test run its body as any other test, on real processes and sockets. That shows whether a
// failure is the model's.
const realTimeVariable = "LOGITX_REAL_TIME"

// longestTest ends a test that waits for ever, while the timers of its nodes keep the clock going.
const longestTest = time.Hour

// Test runs body in virtual time, in a process of its own that keeps about one core busy.
//
// Call it at most once in a test or subtest. What comes before the call is done in both processes. As with
// synctest.Test, body must not call t.Run or t.Parallel. Under -short the test is skipped.
func Test(t *testing.T, body func(*testing.T)) {
	t.Helper()
	switch {
	case testing.Short():
		t.Skip("it builds a second test binary")
	case os.Getenv(realTimeVariable) != "":
		body(t)
	case patched != nil:
		runInBubble(t, body)
	default:
		binary, err := patchedBinary()
		if err != nil {
			t.Fatalf("building the test for virtual time: %v", err)
		}
		// With GOGC set, a node leaves the collector alone, which it would otherwise tune for all of them.
		// The race detector would wait a second at the end, for goroutines that no longer run.
		rerun.Run(t, binary, "GOMAXPROCS=1", "GOGC=100", "GORACE=atexit_sleep_ms=0").Relay(t)
	}
}

func runInBubble(t *testing.T, body func(*testing.T)) {
	defer func() {
		// The goroutines of a process that has ended are held for good.
		if r := recover(); r != nil && !strings.Contains(fmt.Sprint(r), "main bubble goroutine has exited") {
			panic(r)
		}
	}()
	today := time.Now()
	synctest.Test(t, func(t *testing.T) {
		// A bubble begins in the year 2000, before the times that files and package variables have.
		time.Sleep(time.Until(today))
		time.AfterFunc(longestTest, func() {
			debug.SetTraceback("all")
			panic(fmt.Sprint("the test has run for ", longestTest, " of virtual time"))
		})
		body(t)
	})
}
