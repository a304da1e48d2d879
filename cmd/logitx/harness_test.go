package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/ledger/transport"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// These tests run the real command, as processes: the test binary becomes logitx when this is set.
const asLogitx = "LOGITX_TEST_AS_COMMAND"

// patientWithOutsiders is set for a node whose test needs the answers of removed machines, however busy the processors are.
const patientWithOutsiders = "LOGITX_TEST_PATIENT"

func TestMain(m *testing.M) {
	cluster.RunIfNode()
	// Package knownbug also starts this binary, as a test, and with the same environment.
	asTest := len(os.Args) > 1 && strings.HasPrefix(os.Args[1], "-test.")
	if os.Getenv(asLogitx) != "" && !asTest {
		if os.Getenv(patientWithOutsiders) != "" {
			transport.OutsiderLimit = time.Minute
		}
		main()
		return
	}
	os.Setenv(asLogitx, "1")
	os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0")
	os.Unsetenv("LOGITX_CREDENTIALS")
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func ensure(err error) { must(0, err) }

// await fails only after far longer than anything should take, even on a busy machine.
func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

// within is await for something that may never happen.
func within(limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return false
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// desk is a directory in which an operator types commands.
type desk struct {
	*testing.T
	dir string
}

func newDesk(t *testing.T) desk {
	t.Parallel()
	return anotherDesk(t)
}

func anotherDesk(t *testing.T) desk {
	if testing.Short() {
		t.Skip("it runs real processes")
	}
	d := desk{t, t.TempDir()}
	t.Cleanup(func() {
		for _, path := range must(filepath.Glob(d.file("*.json"))) {
			if cfg, err := config.Load(path); err == nil {
				os.RemoveAll(cfg.MarkerDir)
			}
		}
		d.checkLogs()
	})
	return d
}

func (d desk) file(format string, args ...any) string {
	return filepath.Join(d.dir, fmt.Sprintf(format, args...))
}

func (d desk) read(name string) string { return string(must(os.ReadFile(d.file("%s", name)))) }

// checkLogs holds every test to the rule that no secret is logged.
func (d desk) checkLogs() {
	for _, path := range must(filepath.Glob(d.file("*.log"))) {
		log := string(must(os.ReadFile(path)))
		for _, bad := range []string{"lx_", "PRIVATE KEY", "MIGHAgEAMBMG" /* how a key's PEM begins */, "DATA RACE", "panic"} {
			if i := strings.Index(log, bad); i >= 0 {
				d.Errorf("%s has %q:\n%.4000s", path, bad, log[max(0, i-200):])
			}
		}
		if d.Failed() {
			d.Logf("the end of %s:\n%s", path, local.Tail(path, 30))
		}
	}
}

func (d desk) command(line string) *exec.Cmd {
	cmd := exec.Command(must(os.Executable()), strings.Fields(line)...)
	cmd.Dir, cmd.Env = d.dir, append(os.Environ(), "LOGITX_CREDENTIALS="+d.file("admin.json"), "PATH="+d.dir+":"+os.Getenv("PATH"))
	return cmd
}

// installLab lets the desk's commands find logitx-lab, which has the race detector if this test does.
func (d desk) installLab() {
	info, _ := debug.ReadBuildInfo()
	race := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	build := exec.Command("go", "build", fmt.Sprint("-race=", race), "-o", d.file(labProgram), "../logitx-lab")
	if output, err := build.CombinedOutput(); err != nil {
		d.Fatalf("go build: %v\n%s", err, output)
	}
}

func (d desk) try(line string) (stdout, stderr string, err error) {
	var out, diagnostics bytes.Buffer
	cmd := d.command(line)
	cmd.Stdout, cmd.Stderr = &out, &diagnostics
	err = cmd.Run()
	if strings.Contains(out.String()+diagnostics.String(), "lx_") {
		d.Errorf("logitx %s printed a token", line)
	}
	return out.String(), diagnostics.String(), err
}

// run returns the output of a command that must succeed, and have each of the words in it.
func (d desk) run(line string, words ...string) string {
	d.Helper()
	stdout, stderr, err := d.try(line)
	if err != nil {
		d.Fatalf("logitx %s: %v\n%s%s", line, err, stdout, stderr)
	}
	d.contains("logitx "+line, stdout, words...)
	return stdout
}

// fails returns the output of a command that must fail, with each of the words on stderr.
func (d desk) fails(line string, words ...string) string {
	d.Helper()
	stdout, stderr, err := d.try(line)
	if exit, ok := err.(*exec.ExitError); !ok || exit.ExitCode() != 1 {
		d.Fatalf("logitx %s should fail: %v\n%s%s", line, err, stdout, stderr)
	}
	d.contains("logitx "+line, stderr, words...)
	return stdout
}

func (d desk) contains(what, text string, words ...string) {
	d.Helper()
	for _, word := range words {
		if !strings.Contains(text, word) {
			d.Errorf("%s lacks %q:\n%s", what, word, text)
		}
	}
}

func parse[T any](text string) (v T) {
	ensure(json.Unmarshal([]byte(text), &v))
	return v
}

// start runs a command in the background until the test ends.
func (d desk) start(line, log string) *local.Process {
	p := must(local.Start(d.command(line), d.file("%s", log)))
	d.Cleanup(func() { end(p, syscall.SIGTERM) })
	return p
}

func end(p *local.Process, signal syscall.Signal) {
	_ = p.Signal(signal)
	<-p.Done
}

// dev starts or resumes a cluster in the desk's directory, and waits as a script would.
func (d desk) dev(flags string) *local.Process {
	d.Helper()
	os.Remove(d.file("admin.json")) // left by a run that was killed
	p := d.start("dev --dir . "+flags, "dev.log")
	await(d.T, "admin.json", func() bool { return exists(d.file("admin.json")) || p.Ended() })
	if p.Ended() {
		d.Fatal("logitx dev ended:", p.Err)
	}
	for _, node := range must(config.Load(d.file("node1.json"))).Nodes {
		must(0, errors.Join(local.Keep(strings.TrimPrefix(node.Public, "https://")), local.Keep(node.Peer)))
	}
	return p
}

// serve starts a node by hand.
func (d desk) serve(node int) *local.Process {
	return d.start(fmt.Sprintf("serve --log-level debug --config node%d.json", node), fmt.Sprintf("node%d.log", node))
}

func (d desk) pid(node int) int {
	return must(strconv.Atoi(strings.TrimSpace(d.read(fmt.Sprintf("node%d.pid", node)))))
}

// gone is also true of a process that nobody has reaped, once its last thread has closed its files.
func gone(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err != nil || bytes.Contains(status, []byte("(zombie)")) && bytes.Contains(status, []byte("Threads:\t1\n"))
}

func (d desk) kill(pids ...int) {
	for _, pid := range pids {
		ensure(syscall.Kill(pid, syscall.SIGKILL))
	}
	for _, pid := range pids {
		await(d.T, "a killed node to end", func() bool { return gone(pid) })
	}
}

func (d desk) client(file string) *client.Client {
	c := must(client.New(must(config.LoadCredentials(d.file("%s", file))), client.Options{}))
	if signer, err := config.LoadSigner(d.dir); err == nil {
		c.SignWith(signer)
	}
	d.Cleanup(c.Close)
	return c
}

// frame is an upload whose values follow from its identity, for the exchange of a site's credentials.
func frame(site *client.Client, shard uint32, revision uint64, items uint32) []byte {
	classes := len(site.Credentials().Exchange.Classes)
	values := make([]byte, classes*int(items))
	for i := range values {
		values[i] = byte(uint64(i)*revision + uint64(shard))
	}
	content := wire.NewContent(1, bytes.Repeat([]byte{1}, classes), values)
	return wire.AppendFrame(nil, wire.Frame{Shard: shard, Revision: revision, Content: content}, classes, wire.Plain)
}

// uploadAt sends one upload to one node, numbered from 0, once.
func (d desk) uploadAt(site *client.Client, node int, shard uint32, revision uint64) (*wire.Receipt, error) {
	x := site.Credentials().Exchange
	body := bytes.NewReader(frame(site, shard, revision, x.ItemsPerShard))
	resp, err := site.Send(must(site.NewRequest(d.Context(), node, http.MethodPost, client.ExchangePath(x.Name)+"/uploads", body)))
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	var answer wire.Answer
	if err := json.NewDecoder(resp.Body).Decode(&answer); err != nil {
		return nil, err
	} else if answer.Refusal != nil {
		return nil, answer.Refusal
	}
	return answer.Receipt, nil
}

// insist repeats a call at one node until it is answered for good, or set aside.
func insist[T any](d desk, call func() (T, error)) (v T, err error) {
	d.Helper()
	await(d.T, "a final answer", func() bool {
		v, err = call()
		return err == nil || wire.IsDecided(err)
	})
	return v, err
}

// upload returns the receipt that a node gives in the end.
func (d desk) upload(site *client.Client, node int, shard uint32, revision uint64) wire.Receipt {
	d.Helper()
	receipt, err := insist(d, func() (*wire.Receipt, error) { return d.uploadAt(site, node, shard, revision) })
	if err != nil {
		d.Fatalf("shard %d of revision %d at node%d: %v", shard, revision, node+1, err)
	}
	return *receipt
}
