package cluster

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

func TestMain(m *testing.M) {
	RunIfNode()
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func ensure(err error) { must(0, err) }

// patient ends only after far longer than anything should take.
func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for ctx := patient(t); !done(); {
		if !pace.Sleep(ctx, statusPoll) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func begin(t *testing.T, c *Cluster, f Fault) *Active { return must(c.Begin(patient(t), f)) }

// stateOf is what one node says of another.
func stateOf(t *testing.T, c *Cluster, asked, about int) string {
	admin := must(c.client())
	defer admin.Close()
	status, _ := admin.StatusAt(patient(t), asked-1)
	if i := slices.IndexFunc(status.Nodes, func(n wire.NodeStatus) bool { return n.Name == nameOf(about) }); i >= 0 {
		return status.Nodes[i].State
	}
	return ""
}

func TestTheServerCannotReachTheLab(t *testing.T) {
	out := must(exec.Command("go", "list", "-deps", "../../../internal/server").Output())
	if !strings.Contains(string(out), "/internal/ledger") || strings.Contains(string(out), "/logitx/test/") {
		t.Errorf("the server depends on:\n%s", out)
	}
}

func TestNoPlanMeansNoHooks(t *testing.T) {
	plan := []Fault{{Do: Kill}, {Do: Pause}, {Do: Wipe}}
	env := launch{hooks: hooksFor(Options{Plan: plan})}.env(&config.Node{Name: "node1"}, new(switches), os.Stderr)
	if env.FS != vfs.Default || env.Dial != nil || env.WallClock != nil {
		t.Errorf("a node would run in %+v", env)
	}
}

func TestAHeldPortServesOnlyItsNode(t *testing.T) {
	addr, hold, err := holdPort()
	ensure(err)
	defer hold.Close()
	for range 2 {
		if _, err := net.Dial("tcp", addr); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatalf("dialling a node that is down: %v", err)
		}
		listener := must(net.Listen("tcp", addr))
		must(net.Dial("tcp", addr)).Close()
		listener.Close()
	}
}

func TestCrashesAreNoticedAndUsageOutlivesThem(t *testing.T) {
	t.Parallel()
	profiles := t.TempDir()
	c := must(Start(t.Context(), Options{Nodes: 1, ProfileDir: profiles}))
	defer c.Close()
	if _, err := c.Begin(t.Context(), Fault{Do: PowerCut, Target: All}); err == nil {
		t.Error("a power cut without its hook was accepted")
	}
	var before Usage
	eventually(t, "some CPU time", func() bool { before = c.Usage(); return before.CPU > 0 })
	kill := begin(t, c, Fault{Do: Kill, Target: Leader})
	if after := c.Usage(); after.CPU < before.CPU || after.PeakRSSBytes < 1<<20 || after.WrittenBytes < before.WrittenBytes {
		t.Errorf("usage went from %+v to %+v", before, after)
	}
	ensure(kill.End())
	if crashes := c.Crashes(); len(crashes) > 0 {
		t.Errorf("a kill counted as a crash: %v", crashes)
	}

	ensure(c.nodes[0].process.Signal(os.Kill))
	eventually(t, "the crash", func() bool { return len(c.Crashes()) == 1 })
	if err := c.WaitHealthy(patient(t)); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Errorf("waiting for a crashed node: %v", err)
	}

	ensure(begin(t, c, Fault{Do: Kill, Target: "1"}).End())
	eventually(t, "the node", func() bool { return stateOf(t, c, 1, 1) == wire.NodeHealthy })
	ensure(c.Close())
	if must(os.Stat(filepath.Join(profiles, "node1.cpu.pprof"))).Size() == 0 {
		t.Error("the CPU profile is empty")
	}
	for _, dir := range []string{c.dir, c.memoryDir} {
		if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s is left behind", dir)
		}
	}
}

func TestOverlappingFaultsHoldUntilTheLastEnds(t *testing.T) {
	t.Parallel()
	c := StartTest(t, Options{Nodes: 3, AllFaults: true})
	pause := begin(t, c, Fault{Do: Pause, Target: "2"})
	cut := begin(t, c, Fault{Do: PowerCut, Target: "2"})
	wipe := begin(t, c, Fault{Do: Wipe, Target: "2"})
	ensure(cut.End())
	if left := must(os.ReadDir(c.nodes[1].dataDir())); c.Running(2) || len(left) > 0 {
		t.Errorf("in the wipe, running is %v and the disk has %v", c.Running(2), left)
	}
	if _, err := os.Stat(c.markerDir("node2")); err == nil {
		t.Error("the witness outlived a power cut")
	}
	ensure(wipe.End())
	eventually(t, "the new process to be paused", func() bool { return procFields(c.nodes[1].process.(realProcess).Pid, "stat", ") ")[0] == "T" })
	ensure(pause.End())
	ensure(c.WaitHealthy(patient(t)))
}

func TestIsolationLeavesClientsConnected(t *testing.T) {
	t.Parallel()
	c := StartTest(t, Options{Nodes: 3, AllFaults: true})
	isolation := begin(t, c, Fault{Do: Isolate, Target: Leader})
	old := isolation.Nodes[0]
	leader := must(c.Leader(patient(t)))
	if leader == old || stateOf(t, c, old, leader) != wire.NodeUnreachable || stateOf(t, c, leader, old) != wire.NodeUnreachable {
		t.Errorf("node %d is isolated and node %d leads, yet they hear each other", old, leader)
	}
	ensure(isolation.End())
	ensure(c.WaitHealthy(patient(t)))
}

func TestPlayRecordsWhatHappened(t *testing.T) {
	t.Parallel()
	plan := []Fault{
		{At: time.Hour, Do: Kill, Target: All},
		{For: time.Hour, Do: Skew, Target: Minority, By: -time.Minute},
		{For: 100 * time.Millisecond, Do: Cut, Target: "1", Peer: "3"},
	}
	c := StartTest(t, Options{Nodes: 3, Plan: plan})
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		for pace.Sleep(ctx, statusPoll) && !strings.Contains(c.nodes[0].logEnd(), "ends: cut") {
		}
		cancel()
	}()
	spans := must(c.Play(ctx, time.Now(), plan))
	if len(spans) != 2 {
		t.Fatalf("played %+v", spans)
	}
	for _, s := range spans {
		times := []time.Time{s.Began, s.InForce, s.Lifting, s.Ended}
		if len(s.Nodes) != 1 || !slices.IsSortedFunc(times, time.Time.Compare) || s.Fault.Do == Cut && s.Lifting.Sub(s.Began) < s.Fault.For {
			t.Errorf("played %+v", s)
		}
	}
	if *c.switches != (switches{}) {
		t.Error("a fault is still in force")
	}
}

func TestIsolationCoversNodesThatAreAddedLater(t *testing.T) {
	a := &Active{Span: Span{Fault: Fault{Do: Isolate, Target: "2,3"}, Nodes: []int{2, 3}}}
	if err := a.findPeers(5); err != nil || !slices.Equal(a.peers[:4], []int{1, 4, 5, 6}) {
		t.Errorf("nodes 2 and 3 of 5 are cut from %v: %v", a.peers, err)
	}
}

// A deposit would erase the marker, and its holder is about to reboot too.
func TestAMarkerOnADeviceStaysThereInACleanReboot(t *testing.T) {
	t.Parallel()
	c := StartTest(t, Options{Nodes: 3, MarkerOnDevice: true})
	begin(t, c, Fault{Do: Kill, Target: "3"})
	first := begin(t, c, Fault{Do: CleanReboot, Target: "1"})
	second := begin(t, c, Fault{Do: CleanReboot, Target: "2"})
	ensure(errors.Join(first.End(), second.End()))
	ensure(c.WaitHealthy(patient(t)))
}
