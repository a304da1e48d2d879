package main

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestStatusCheckFailsWhenTheClusterNeedsSomeone(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 3")
	d.run("exchange create x --classes a,b --shards 2 --items-per-shard 4 --generation 1s --staleness-bound 200")
	d.run("site add a --exchange x --out a.json")
	awaitCheck := func(fails bool, words string) {
		t.Helper()
		await(t, "status --check to say "+words, func() bool {
			stdout, _, err := d.try("status --check")
			return (err != nil) == fails && strings.Contains(stdout, words)
		})
	}
	awaitCheck(false, "node1")
	d.upload(d.client("a.json"), 0, 0, 1)
	awaitCheck(true, "Exchange x is silent")
	d.run("status --wait --timeout 2m")
	d.run("site revoke a --exchange x")
	awaitCheck(false, "node1")

	d.run("backup monday")
	d.run("audit-log", "saved backup")
	d.kill(d.pid(3))
	awaitCheck(true, "unreachable")
}

func TestTheGuideSaysWhatToDoAboutEachAlert(t *testing.T) {
	guide := string(must(os.ReadFile("../../docs/troubleshooting.md")))
	alerts := regexp.MustCompile(`- alert: (\w+)`).FindAllStringSubmatch(string(must(os.ReadFile("../../deploy/alerts.yaml"))), -1)
	for _, alert := range alerts {
		if !strings.Contains(guide, "\n| `"+alert[1]+"` | ") {
			t.Errorf("docs/troubleshooting.md has no line for %s", alert[1])
		}
	}
	if lines := strings.Count(guide, "\n| `Logitx"); lines != len(alerts) {
		t.Errorf("the guide has %d alerts, and the rules %d", lines, len(alerts))
	}
}
