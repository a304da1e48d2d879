package main

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/cluster"
	"github.com/lanternway/logitx/test/crosscheck/load"
	"github.com/lanternway/logitx/test/crosscheck/probe"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

// recordOneNode loads a real node until the record has an operation for every plant, and then restores a backup of it.
func recordOneNode(t *testing.T) *record.Record {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	node := newNode(t)
	admin := node.found("init")
	_, err := cluster.AwaitHealth(ctx, admin)
	check(t, err)
	l, err := load.New(ctx, admin, load.Options{Rate: 200, Sites: 8, Shards: 8, Classes: 3, Items: 5, Period: 250 * time.Millisecond, PayloadRetention: time.Second,
		Backups: t.TempDir()})
	check(t, err)
	kept := probe.NewKeepsake(ctx, admin)
	var backup *op
	loading, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		await := func(like func(*op) bool) *op {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				ops := l.Record.Snapshot()
				if i := slices.IndexFunc(ops, like); i >= 0 {
					return ops[i]
				}
			}
			return new(op)
		}
		for _, p := range plants {
			if !strings.HasPrefix(p.rule, "afterwards") {
				await(p.like)
			}
		}
		now := record.Now()
		backup = await(func(o *op) bool { return is(record.Backup, "")(o) && o.Start > now })
		await(func(o *op) bool {
			return o.Kind == record.Send && o.Exchange == record.Pulse && o.Reason == "" && o.Start > backup.End
		})
	}()
	l.Run(loading)
	check(t, l.Settle(ctx))
	tooLate := probe.NewKeepsake(ctx, admin)
	admin = node.found("restore", "--backup", backup.ID)
	check(t, l.Resume(ctx, admin, record.Sequel{From: backup.Start, To: backup.End}, func() error { return nil }))
	kept.Check(ctx, admin, l.Record)
	kept.Check(ctx, admin, l.Record) // this one finds the upload that the first has made
	lost := new(record.Record)
	if tooLate.Check(ctx, admin, lost); lost.Ops[0].Reason == "" {
		t.Error("a keepsake that was made after the backup passed its check")
	}
	path := filepath.Join(t.TempDir(), "record.gz")
	check(t, l.Record.Save(path))
	saved, err := record.Load(path)
	check(t, err)
	if len(saved.Ops) != len(l.Record.Ops) {
		t.Fatalf("saved %d operations of %d", len(saved.Ops), len(l.Record.Ops))
	}
	return saved
}

func TestANodeFollowsTheRuleAtItsEdges(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	admin := newNode(t).found("init")
	_, err := cluster.AwaitHealth(ctx, admin)
	check(t, err)
	r := new(record.Record)
	probe.RunRule(ctx, admin, r)
	for _, o := range r.Ops {
		if o.Reason != "" {
			t.Errorf("%s: %s", o.ID, o.Detail)
		}
	}
}

// A node is a cluster of one.
type node struct {
	t                       *testing.T
	binary, host, authority string
	stop                    func()
}

func newNode(t *testing.T) *node {
	n := &node{t: t, binary: filepath.Join(t.TempDir(), "logitx"), host: freeAddress(t, "127.0.77.1") + "," + freeAddress(t, "127.0.77.2"), stop: func() {}}
	n.run("go", "build", "-o", n.binary, "../../cmd/logitx")
	return n
}

// found starts the node afresh, by init or restore. The flags are also those of create.
func (n *node) found(command string, flags ...string) *api.Client {
	n.stop()
	dir := n.t.TempDir()
	config, args := filepath.Join(dir, "node1.json"), append([]string{command, "--dir", dir, "--data-dir", filepath.Join(dir, "data"), n.host}, flags...)
	if n.authority == "" {
		n.authority = filepath.Join(dir, "authority.json")
	} else {
		args = append(args, "--authority", n.authority)
	}
	n.run(n.binary, args...)
	memory, err := os.MkdirTemp("/dev/shm", "crosscheck-")
	check(n.t, err)
	n.t.Cleanup(func() { os.RemoveAll(memory) })
	check(n.t, cluster.SetMarkerDir(config, memory))
	n.run(n.binary, append([]string{"create", "--config", config}, flags...)...)
	process := exec.Command(n.binary, "serve", "--config", config)
	check(n.t, process.Start())
	n.stop = func() { process.Process.Kill(); process.Wait() }
	n.t.Cleanup(n.stop)
	if command == "restore" {
		n.run(n.binary, "open", "--timeout", "2m", "--credentials", filepath.Join(dir, "admin.json"))
	}
	admin, err := api.Open(filepath.Join(dir, "admin.json"))
	check(n.t, err)
	return admin
}

func (n *node) run(program string, args ...string) {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		n.t.Fatalf("%s %v: %v: %s", program, args, err, out)
	}
}

// freeAddress is given hosts that no other test uses, so that nothing takes the port meanwhile.
func freeAddress(t *testing.T, host string) string {
	listener, err := net.Listen("tcp", host+":0")
	check(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
