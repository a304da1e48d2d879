package main

import (
	"context"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/crosscheck/api"
	"github.com/lanternway/logitx/crosscheck/cluster"
	"github.com/lanternway/logitx/crosscheck/judge"
	"github.com/lanternway/logitx/crosscheck/load"
	"github.com/lanternway/logitx/crosscheck/record"
)

type op = record.Op

func is(kind, reason string) func(*op) bool {
	return func(o *op) bool {
		return o.Kind == kind && o.Reason == reason && o.Exchange == record.Busy && o.Damage == ""
	}
}

func labelled(o *op) bool { return is(record.Newest, "")(o) && o.Labels != "" && o.Version > 1 }
func ended(o *op) bool    { return is(record.Fate, "")(o) && o.Fate != "live" }
func aged(o *op) bool     { return is(record.Instant, "")(o) && o.Clock > 1 }

func numbered(o *op) bool { return o.Kind == record.Model && o.Reason == "" && o.Generation == o.Clock }
func listed(o *op) bool   { return is(record.Newest, "")(o) && o.Form == "none" }

func refuse(reason string, status int, final bool) func(*op) {
	return func(o *op) { o.Reason, o.Status, o.Final = reason, status, final }
}

// Each plant repeats an operation of a real run, after all the others, with a wrong answer.
var plants = []struct {
	rule   string
	like   func(*op) bool
	change func(*op)
}{
	{"P1 a receipt is never denied", is(record.Send, ""), refuse("not_received", 404, false)},
	{"P1 a finally refused upload is never listed", is(record.Send, ""), refuse("stale", 409, true)},
	{"P1 an upload always gets the same receipt", is(record.Send, ""), func(o *op) { o.Version++ }},
	{"P1 other content is refused as a conflict", is(record.Send, ""), func(o *op) { o.Variant += 3 }},
	{"P1 no two receipts share a version", is(record.Send, ""), func(o *op) { o.Revision += 1e6 }},
	{"P1 a damaged frame is refused", is(record.Send, ""), func(o *op) { o.Damage = "body" }},
	{"P1 the content is what was sent", is(record.Content, ""), func(o *op) { o.Digest = "other" }},
	{"P2 no reader sees less than was seen before it asked", labelled, func(o *op) { o.Version-- }},
	{"P2 a version lists exactly its receipts", labelled, func(o *op) { o.List = "other" }},
	{"P2 labels follow from the list, bit for bit", labelled, func(o *op) { o.Labels = "other" }},
	{"P3 a version with no new receipt is an expiry or a withdrawal", labelled, nil},
	{"P3 a site is told its receipt's fate", ended, func(o *op) { o.Fate, o.EndVersion = "live", 0 }},
	{"P3 a refusal's reason is true, and the first that applies", is(record.Send, "stale"), refuse("future_generation", 409, false)},
	{"P3 the generation never falls", aged, func(o *op) { o.Clock-- }},
	{"P3 the generation never runs faster than its period", aged, func(o *op) { o.Clock += 1e5 }},
	{"P1 receipts, fates and lists last for the horizon", is(record.Send, ""), refuse("too_old", 410, true)},
	{"P1 receipts, fates and lists last for the horizon", is(record.Send, "stale"), refuse("too_old", 410, true)},
	{"P1 receipts, fates and lists last for the horizon", ended, refuse("too_old", 410, true)},
	{"P1 receipts, fates and lists last for the horizon", listed, func(o *op) { o.Kind = record.Earlier; refuse("too_old", 410, true)(o) }},
	{"P2 labels and content last for the window", labelled, func(o *op) { o.Kind, o.Version = record.Earlier, 1e9; refuse("too_old", 410, true)(o) }},
	{"P1 the content is what was sent", is(record.Content, ""), func(o *op) { o.Revision += 1e6 }},
	{"P1 no node reports an upload that is on no node", is(record.Status, ""), func(o *op) { o.Lost = 1 }},
	{"API a model keeps its revision", numbered, func(o *op) { o.Given, o.Known = o.Given+1e6, true }},
	{"API a model keeps its revision", numbered, func(o *op) { o.Known = false }},
	{"API a new model is raised above all before it", numbered, func(o *op) { o.Revision, o.Given = 7, 7 }},
	{"API answers name the nodes' addresses", numbered, func(o *op) { o.Addresses = []int{-1} }},
	{"API answers name the nodes' addresses", aged, func(o *op) { o.Addresses = nil }},
	{"API a revoked or replaced token works on no node", is(record.Revoked, "bad_token"), refuse("", 0, false)},
}

func TestJudgeFindsPlantedFaults(t *testing.T) {
	real := recordOneNode(t)
	// Time limits mean nothing on a machine that is busy with other tests.
	if verdict := judge.Judge(real); slices.ContainsFunc(verdict.Broken(), func(rule string) bool { return !strings.HasPrefix(rule, "P4") }) {
		verdict.Print(t.Output())
		t.Fatal("the real run broke a promise")
	}
	expect := func(rule string, ops []*op, faults ...record.Fault) {
		planted := &record.Record{Nodes: 1, Exchanges: real.Exchanges, Begin: real.Begin, End: real.End + 4, Ops: ops, Faults: faults}
		if broken := judge.Judge(planted).Broken(); !slices.Contains(broken, rule) {
			t.Errorf("planted a breach of %q, and the judge found %q", rule, broken)
		}
	}
	now := record.Now()
	for _, p := range plants {
		o := *real.Ops[slices.IndexFunc(real.Ops, p.like)]
		if p.change == nil { // a receipt drops out of a version that comes from nowhere
			for _, later := range real.Ops {
				if later.Exchange == o.Exchange && later.Shard == o.Shard && later.List != "" && later.Version > o.Version {
					o = *later
				}
			}
			o.Version, o.List = o.Version+1, "other"
		} else {
			p.change(&o)
		}
		o.Start, o.End = now, now+0.1
		expect(p.rule, append(slices.Clone(real.Ops), &o))
	}
	cut := record.Fault{Begin: real.Begin, End: now + 10, CutOff: []int{0}}
	hung := &op{Kind: record.Newest, Start: now, End: now + 5.1, Reason: record.Silent}
	expect("P4 a cut-off node gives no receipt and no newest version", real.Ops, cut)
	expect("P4 a cut-off node refuses within 5 s", []*op{hung}, cut)
	cut.NoMajority = true
	expect("P4 a cluster that waits says why", []*op{{Kind: record.Status, Start: now + 4, End: now + 5, Serving: true, Detail: "Serving"}}, cut)
	expect("P4 every shard gives receipts again within 3 s", real.Ops) // the 4 s that expect adds to the load
}

// recordOneNode loads a real node until the record has an operation for every plant.
func recordOneNode(t *testing.T) *record.Record {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	admin := serveOneNode(t)
	_, err := cluster.AwaitHealth(ctx, admin)
	check(t, err)
	l, err := load.New(ctx, admin, load.Options{Rate: 200, Sites: 8, Shards: 8, Classes: 3, Items: 5, Period: 250 * time.Millisecond, Window: time.Second})
	check(t, err)
	loading, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		for _, p := range plants {
			for ctx.Err() == nil && !slices.ContainsFunc(l.Record.Snapshot(), p.like) {
				time.Sleep(50 * time.Millisecond)
			}
		}
	}()
	l.Run(loading)
	check(t, l.Settle(ctx))
	path := filepath.Join(t.TempDir(), "record.gz")
	check(t, l.Record.Save(path))
	saved, err := record.Load(path)
	check(t, err)
	if len(saved.Ops) != len(l.Record.Ops) {
		t.Fatalf("saved %d operations of %d", len(saved.Ops), len(l.Record.Ops))
	}
	return saved
}

func serveOneNode(t *testing.T) *api.Client {
	dir := t.TempDir()
	binary, config := filepath.Join(dir, "logitx"), filepath.Join(dir, "node1.json")
	run := func(program string, args ...string) {
		if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
			t.Fatalf("%s %v: %v: %s", program, args, err, out)
		}
	}
	run("go", "build", "-o", binary, "../cmd/logitx")
	run(binary, "init", "--dir", dir, "--data-dir", filepath.Join(dir, "data"), freeAddress(t, "127.0.77.1")+","+freeAddress(t, "127.0.77.2"))
	check(t, cluster.SetWitness(config, filepath.Join(dir, "witness")))
	run(binary, "create", "--config", config)
	node := exec.CommandContext(t.Context(), binary, "serve", "--config", config)
	check(t, node.Start())
	t.Cleanup(func() { node.Wait() })
	admin, err := api.Open(filepath.Join(dir, "admin.json"))
	check(t, err)
	return admin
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
