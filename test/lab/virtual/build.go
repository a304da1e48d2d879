package virtual

import (
	"embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// OverlayVariable names the file that the test was given with "go test -overlay", if any. Its second build needs that too.
const OverlayVariable = "LOGITX_OVERLAY"

//go:embed patch
var patchFiles embed.FS

// additions has the package that each file of the folder patch is added to.
var additions = map[string]string{
	"runtime.go.txt": "runtime",
	"syscall.go.txt": "syscall",
	"net.go.txt":     "net",
	"virtual.go.txt": "github.com/lanternway/logitx/test/lab/virtual",
}

// insertions are all that is changed in Go's own files. Each puts its text after a piece that the file has exactly once.
var insertions = []struct{ file, after, text string }{
	// A wait for a mutex lets time pass. Pebble and crypto/tls hold mutexes while they wait for a disk or a link.
	{"runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"},

	// Goroutines belong to processes, which can be stopped, and which exit by themselves.
	{"runtime/runtime2.go", "\tbubble  *synctestBubble", "; virtualProcess *VirtualProcess"},
	{"runtime/proc.go", "newg.bubble = callergp.bubble", "; newg.virtualProcess = callergp.virtualProcess"},
	{"runtime/proc.go", "gp.timer = nil\n\tgp.bubble = nil", "; gp.virtualProcess = nil"},
	{"runtime/proc.go", "move the G between Ms here.\n\tmcall(park_m)", "; virtualWake(reason)"},
	{"time/sleep.go", "\npackage time", `; import "runtime"`},
	{"time/sleep.go", "func AfterFunc(d Duration, f func()) *Timer {",
		"if p, call := runtime.CurrentVirtualProcess(), f; p != nil { f = func() { p.Enter(); call() } }"},
	{"os/proc.go", "func Exit(code int) {", "if p := runtime.CurrentVirtualProcess(); p != nil { runtime.VirtualExit(p, code) }"},

	// The host's network, clocks, syncs and cores stay outside.
	{"net/dial.go", "ctx, cancel := d.dialCtx(ctx)\n\tdefer cancel()\n\n\t// Shadow the nettrace (if any) during resolve so Connect events don't fire for DNS lookups.\n",
		"if isVirtual(network) { return VirtualDial(ctx, d.LocalAddr, address) };"},
	{"net/dial.go", "func (lc *ListenConfig) Listen(ctx context.Context, network, address string) (Listener, error) {",
		"if isVirtual(network) { return VirtualListen(address) }"},
	{"syscall/syscall_linux.go", "func RawSyscall6(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, err Errno) {",
		"if err, answered := virtualCall(trap, a1, a2); answered { return 0, 0, err }"},
	{"runtime/debug.go", "func GOMAXPROCS(n int) int {", "if InVirtualTime() { return max(virtualCores, int(gomaxprocs)) }"},
}

// patchedBinary builds the running test binary again with the patch. The result lies beside the first, where "go test"
// deletes it in the end, and where the processes that package knownbug starts find it.
var patchedBinary = sync.OnceValues(func() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	original, err := os.Open(self)
	if err != nil {
		return "", err
	}
	defer original.Close()
	if err := unix.Flock(int(original.Fd()), unix.LOCK_EX); err != nil {
		return "", fmt.Errorf("locking %s: %w", self, err)
	}
	defer unix.Flock(int(original.Fd()), unix.LOCK_UN)
	binary := self + ".virtual"
	if isNewer(binary, self) {
		return binary, nil
	}
	return binary, build(binary)
})

func isNewer(path, than string) bool {
	a, errA := os.Stat(path)
	b, errB := os.Stat(than)
	return errA == nil && errB == nil && a.ModTime().After(b.ModTime())
}

// build compiles the tests of the working directory, with the race detector if this binary has it.
func build(binary string) error {
	dir, err := os.MkdirTemp("", "logitx-virtual-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	overlay, err := writeOverlay(dir)
	if err != nil {
		return err
	}
	info, _ := debug.ReadBuildInfo()
	race := info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	_, err = runGo("test", "-c", "-vet=off", fmt.Sprint("-race=", race), "-overlay", overlay, "-o", binary, ".")
	return err
}

// writeOverlay puts the patched files into dir, and returns the file for "go test -overlay". Go's own files stay as they are.
func writeOverlay(dir string) (string, error) {
	sources, err := patchedSources()
	if err != nil {
		return "", err
	}
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	if outer := os.Getenv(OverlayVariable); outer != "" {
		text, err := os.ReadFile(outer)
		if err == nil {
			err = json.Unmarshal(text, &overlay)
		}
		if err != nil {
			return "", fmt.Errorf("reading $%s: %w", OverlayVariable, err)
		}
	}
	for path, source := range sources {
		overlay.Replace[path] = filepath.Join(dir, strings.ReplaceAll(path, "/", "_"))
		if err := os.WriteFile(overlay.Replace[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(overlay)
	if err != nil {
		return "", err
	}
	file := filepath.Join(dir, "overlay.json")
	return file, os.WriteFile(file, text, 0o600)
}

// patchedSources gives the text of each file that is changed or added, by its path.
func patchedSources() (map[string]string, error) {
	sources := map[string]string{}
	for name, importPath := range additions {
		dir, err := runGo("list", "-find", "-f", "{{.Dir}}", importPath)
		if err != nil {
			return nil, err
		}
		text, err := patchFiles.ReadFile("patch/" + name)
		if err != nil {
			return nil, err
		}
		sources[filepath.Join(dir, "virtual_patch.go")] = string(text)
	}
	root, err := runGo("env", "GOROOT")
	if err != nil {
		return nil, err
	}
	for _, i := range insertions {
		path := filepath.Join(root, "src", i.file)
		if sources[path] == "" {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			sources[path] = string(text)
		}
		if count := strings.Count(sources[path], i.after); count != 1 {
			return nil, fmt.Errorf("%s has %q %d times instead of once; bring test/lab/virtual/build.go up to date with this release of Go", path, i.after, count)
		}
		sources[path] = strings.Replace(sources[path], i.after, i.after+i.text, 1)
	}
	return sources, nil
}

func runGo(args ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.Command("go", args...)
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", cmd, err, &complaints)
	}
	return strings.TrimSpace(string(output)), nil
}
