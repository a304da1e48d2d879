package workload

import (
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

const least = "[exchange]\nshards = 2\nitems_per_shard = 3\nclasses = 4\n"

func TestShippedFilesLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.toml")
	if len(paths) == 0 {
		t.Fatal("no workload files")
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestParse(t *testing.T) {
	got, err := Parse(least + `
[[sites]]
count = 2
rate = inf
reads = 3
pick = "zipf:0.8"
lag = [1, 2]
link = { kbit = 256, rtt = "0.6s" }
[[events]]
at = "1.5s"
do = "cut"
target = 1
peer = "all"
[[events]]
do = "rollback"
target = "sites1"`)
	if err != nil {
		t.Fatal(err)
	}
	cut := Event{At: 1500 * time.Millisecond, Do: Cut, Target: Node(1), Peer: All}
	want := &Workload{
		Cluster:  Cluster{Nodes: 1},
		Exchange: Exchange{Shards: 2, ItemsPerShard: 3, Classes: 4},
		Sites: []Sites{{
			Name: "sites1", Count: 2, Rate: math.Inf(1), Reads: 3, Pick: Pick{Zipf, 0.8}, Lag: [2]int{1, 2},
			Link: Link{Kbit: 256, RTT: 600 * time.Millisecond},
		}},
		Events: []Event{cut, {Do: Rollback, Target: "sites1"}},
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
	if diff := cmp.Diff([]Event{cut}, got.NodeEvents()); diff != "" {
		t.Error(diff)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"colour = 1":                                     "exchange.colour",
		"[[sites]]\nlink = { mbit = 1 }":                 "sites.link.mbit",
		"[[sites]]\npick = \"zipf\"":                     "pick",
		"[[sites]]\nrate = nan":                          "rate",
		"[[sites]]\nlag = [3, 1]":                        "lag",
		"[[events]]\ndo = \"kill\"\ntarget = 2":          "target",
		"[[events]]\ndo = \"outage\"\ntarget = \"gone\"": "no site group",
		"[[events]]\ndo = \"cut\"\ntarget = 1":           "peer",
		"[[events]]\ndo = \"throttle\"\ntarget = 1":      "kbit",
		"[[events]]\ndo = \"starve\"\ntarget = 1":        "cores",
		"[[events]]\ndo = \"melt\"\ntarget = 1":          "no such action",
	} {
		if _, err := Parse(least + text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want an error about %s", text, err, want)
		}
	}
}
