package main

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// labelDrawnItems fills in the first classes of a drawn table. It takes as many items of each shard as were drawn, but
// always the first, since sound sites fail the audit on about one draw in sixty.
func (x *modelledExchange) labelDrawnItems(file string, classes int) {
	lines, validation := strings.Split(strings.TrimSpace(x.read(file)), "\n"), x.task.Labels()
	taken, drawn := make([]int, x.task.Shards), map[int]bool{}
	for i, line := range lines[1:] {
		if name, isCheckRow := strings.CutPrefix(line, "validation initial "); isCheckRow {
			item := must(strconv.Atoi(strings.Split(name, ",")[0]))
			lines[1+i] = fmt.Sprint("validation initial ", item)
			for class := range classes {
				lines[1+i] += fmt.Sprint(",", validation[class*x.task.ValidationItems+item])
			}
			continue
		}
		number := must(strconv.Atoi(strings.Split(line, ",")[0]))
		if drawn[number] || number < 0 {
			x.Fatalf("item %d has been drawn twice, or is none", number)
		}
		drawn[number] = true
		shard := number / x.task.Items
		item := shard*x.task.Items + taken[shard]
		taken[shard]++
		truth := x.task.Truth(shard)
		lines[1+i] = fmt.Sprint(item)
		for class := range classes {
			lines[1+i] += fmt.Sprint(",", truth[class*x.task.Items+item%x.task.Items])
		}
	}
	ensure(os.WriteFile(x.file("%s", file), []byte(strings.Join(lines, "\n")), 0o600))
}

func TestAnAuditMutesALiarAndAllOfItOutlastsARestartAndARestore(t *testing.T) {
	d := newDesk(t)
	dev := d.dev("--nodes 3")
	x := d.modelledExchange()
	sound := x.task.Honest(1, 0.3)
	x.publish("hospital1", sound)
	x.publish("hospital2", x.task.Honest(2, 0.3))
	x.publish("clinic1", qualitytest.OnShards(sound, x.task.InFirstClass(qualitytest.Inverted(sound), sound)))
	d.run("exchange quality xray", "No class is protected", "audit draw xray")
	d.run("export --exchange xray before")

	d.run("exchange audit draw xray --out audit.csv", "402 items", "100 check rows")
	d.fails("exchange audit draw xray --out audit.csv", "exists")
	d.fails("exchange audit load xray audit.csv", "no label")
	x.labelDrawnItems("audit.csv", 1)
	d.run("exchange audit load xray audit.csv", "The audit protects class0.", "class1 (0)")
	await(t, "the mute", func() bool {
		return strings.Contains(d.run("exchange quality xray"), "clinic1 (clinic): class0 (by the audit")
	})
	d.fails("site mute hospital2 --exchange xray --class none", "class0, class1")
	d.run("site mute hospital2 --exchange xray --class class3", "is muted in class3")
	d.run("export --exchange xray muted")
	x.labelDrawnItems("audit.csv", 4)
	d.run("exchange audit load xray audit.csv", "protects every class")
	x.publish("clinic1", sound)
	x.publish("hospital2", sound)
	d.run("site mute hospital1 --exchange xray --class class2")

	end(dev, syscall.SIGTERM)
	d.dev("--nodes 3")
	d.run("exchange quality xray", "protects every class", "hospital2 (hospital): class3 (by an operator)")
	for _, export := range []string{"before", "muted"} {
		d.run("verify " + export)
	}
	d.run("verify --exchange xray")
	d.run("export --exchange xray after")
	for export, want := range map[string]struct {
		rule     wire.Rule
		abstains bool
	}{"before": {wire.RuleUnaudited, false}, "muted": {wire.RuleUnaudited, true}, "after": {wire.RuleAudited, true}} {
		line, _, _ := strings.Cut(d.read(export+"/versions.jsonl"), "\n")
		v := parse[wire.VersionJSON](line)
		if v.Rule != want.rule || v.Receipts[2].Positives[0] == 0 != want.abstains || v.Receipts[1].Positives[3] == 0 != want.abstains {
			t.Errorf("the export %s has %s", export, line)
		}
	}

	d.run("backup saved")
	restored, address := anotherDesk(t), must(local.Addresses(1))[0]
	restored.run(fmt.Sprintf("restore --dir . --data-dir {name} --authority %s %s,%s --backup %s", d.file("authority.json"), address.Public, address.Peer, d.file("saved")))
	restored.run("create --config node1.json --backup " + d.file("saved"))
	restored.serve(1)
	restored.run("status --wait --timeout 2m")
	restored.run("exchange quality xray", "protects every class", "clinic1 (clinic): class0 (by the audit")
	restored.run("export --exchange xray after")
	number := regexp.MustCompile(`"number":\d+`)
	lists := func(d desk) string { return number.ReplaceAllString(d.read("after/versions.jsonl"), "") }
	if lists(restored) != lists(d) || restored.read("after/probabilities.npy") != d.read("after/probabilities.npy") {
		t.Error("a restore has changed more than the numbers of the versions")
	}

	d.fails("exchange audit clear xray", "--confirm")
	d.run("exchange audit clear xray --confirm")
	d.run("site mute hospital2 --exchange xray --class class3 --undo")
	d.run("site mute hospital1 --exchange xray --class class2 --undo")
	if shown := d.run("exchange quality xray", "No class is protected"); strings.Contains(shown, "Muted") {
		t.Error(shown)
	}
}

func TestAppendedShardsAreSaidToNeedADrawOfTheirOwn(t *testing.T) {
	d := newDesk(t)
	d.dev("")
	x := d.modelledExchange()
	d.fails("exchange audit draw xray --unaudited --out audit.csv", "leave out --unaudited")
	d.run("exchange audit draw xray --out audit.csv")
	x.labelDrawnItems("audit.csv", 4)
	d.run("exchange audit load xray audit.csv", "protects every class")

	x.task.Shards += 2
	d.run(fmt.Sprint("exchange set xray --shards ", x.task.Shards))
	d.run("exchange quality xray", "does not protect these classes", "class0 (2 shards)", "audit draw xray --unaudited")
	d.run("exchange audit draw xray --unaudited --per-shard 50 --out more.csv", "100 items, 50 of each shard")
	x.labelDrawnItems("more.csv", 4)
	d.run("exchange audit load xray more.csv", "protects every class")
}
