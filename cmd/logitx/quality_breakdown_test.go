package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	groupedItems = 600
	fromTable    = " --validation-labels labels.csv --manifest reference --timeout 2m"
)

func isChild(item int) bool { return item%4 == 0 }

// groupedExchange has one shard, whose items are the validation items. So the labels that a reader gets can be held against the figures.
func (d desk) groupedExchange() *modelledExchange {
	x := &modelledExchange{
		desk: d, task: &qualitytest.Task{Classes: 2, Shards: 1, Items: groupedItems, ValidationItems: groupedItems, Spread: 3},
		admin: d.client("admin.json"), sites: map[string]*client.Client{}, revisions: map[string]uint64{},
	}
	ensure(os.MkdirAll(d.file("reference/validation"), 0o700))
	d.write("reference/item", "an image")
	table, labels := "file,class0,class1,years,unit\n", x.task.Labels()
	for item := range groupedItems {
		d.write(fmt.Sprintf("reference/validation/%03d", item), fmt.Sprint(item))
		years := 18 + item%70
		if isChild(item) {
			years = item % 18
		}
		table += fmt.Sprintf("%03d,%d,%d,%d,ward %d\n", item, labels[item], labels[groupedItems+item], years, item%3)
	}
	d.write("labels.csv", table)
	d.run("manifest build reference --items-per-shard 1 --validation validation")
	create := fmt.Sprint("exchange create xray --classes class0,class1 --shards 1 --items-per-shard ", groupedItems)
	d.fails(create+" --groups unit", "--validation-labels")
	d.fails(create+fromTable+" --groups years", `--groups "years:`)
	d.run(create + fromTable + " --groups unit")
	return x
}

// publishBlindToChildren has two models of each hospital scored, so that every upload gets the weights that the figures use.
func (x *modelledExchange) publishBlindToChildren(hospitals int) {
	for range 2 {
		for i := range hospitals {
			honest := x.task.Honest(uint64(i), 0.4+0.2*float64(i))
			values, guesses := honest(qualitytest.Validation), x.task.Shuffled(honest)(qualitytest.Validation)
			for item := range groupedItems {
				if isChild(item) {
					values[item] = guesses[item]
				}
			}
			x.publish(fmt.Sprint("hospital", i), func(int) []byte { return values })
		}
	}
}

// publishedAUROC compares every pair of some items, by the labels that a reader gets.
func (x *modelledExchange) publishedAUROC(class int, among func(item int) bool) float64 {
	version := must(x.admin.Version(x.Context(), "xray", client.Query{Labels: wire.ExactLabels}))
	truth := x.task.Labels()[class*groupedItems:]
	label := func(item int) uint16 { return binary.LittleEndian.Uint16(version.Labels[2*(class*groupedItems+item):]) }
	var wins, pairs float64
	for a := range groupedItems {
		for b := range groupedItems {
			if among(a) && among(b) && truth[a] == 1 && truth[b] == 0 {
				pairs++
				if label(a) > label(b) {
					wins++
				} else if label(a) == label(b) {
					wins += 0.5
				}
			}
		}
	}
	return wins / pairs
}

func TestGroupsAndContributionsAgreeWithThePublishedLabels(t *testing.T) {
	d := newDesk(t)
	d.dev("")
	x := d.groupedExchange()
	x.publishBlindToChildren(4)
	d.fails("exchange quality xray --by years", "is grouped by unit", "replace-validation")
	d.run("exchange replace-validation xray --set initial --groups years:18,unit" + fromTable)
	d.run("exchange quality xray", `Warning: Where years is "under 18"`, "class0 has an AUROC of 0.")
	d.run("exchange quality xray --by Years --sites", "18 and over", "clearly behind", "would lose without", "hospital3")
	d.contains("the dashboard's overview", string(must(x.ask(x.admin, 0, http.MethodGet, client.ExchangePath("xray")+"/overview", nil))), `"group_behind"`)

	q := parse[struct {
		wire.Quality
		Contributions []wire.LeftOut
	}](d.run("exchange quality xray --by years --sites --json"))
	everyone := func(int) bool { return true }
	var withAll [2]float64
	for class := range withAll {
		withAll[class] = x.publishedAUROC(class, everyone)
		for group, among := range []func(int) bool{isChild, func(item int) bool { return !isChild(item) }} {
			cell := q.Groupings[0].Groups[group].Classes[class]
			if want := x.publishedAUROC(class, among); math.Abs(*cell.ValidationAUROC-want) > 0.0001 || cell.Behind != (group == 0 && class == 0) {
				t.Errorf("group %d has %+v and %.4f, and its published labels have %.4f", group, cell, *cell.ValidationAUROC, want)
			}
		}
	}
	d.run("reader add student --exchange xray --out reader.json")
	for who, c := range map[string]*client.Client{"a site": x.sites["hospital1"], "a reader": d.client("reader.json")} {
		for _, path := range []string{"", "/site", "/quality", "/quality/contributions", "/overview"} {
			if answer, _ := x.ask(c, 0, http.MethodGet, client.ExchangePath("xray")+path, nil); bytes.Contains(answer, []byte("years")) {
				t.Errorf("%s gets %s", who, answer)
			}
		}
	}

	d.run("site withdraw hospital0 --exchange xray")
	for class := range withAll {
		if got, want := *q.Contributions[0].ClassAUROCLosses[class], withAll[class]-x.publishedAUROC(class, everyone); math.Abs(got-want) > 0.0002 {
			t.Errorf("class %d was to lose %.4f without %s, and has lost %.4f", class, got, q.Contributions[0].Name, want)
		}
	}
}

func TestGroupsOutliveARestartAndARestoreFromTheLogBackup(t *testing.T) {
	old := newDesk(t)
	address := must(local.Addresses(1))[0]
	host := " " + address.Public + "," + address.Peer
	old.run("init --dir . --data-dir {name}" + host)
	old.run("create --config node1.json")
	node := old.serve(1)
	x := old.groupedExchange()
	x.publishBlindToChildren(2)
	old.run("user add nightly --role backup --out nightly.json")
	follower := old.start(followLogs, "follower.log")
	old.awaitLogBackup()
	old.run("exchange replace-validation xray --set initial --groups years:18,unit" + fromTable) // only the log has this
	old.run("exchange set xray --shards 2")
	groupings := func(d desk) []wire.GroupingQuality {
		return parse[wire.Quality](d.run("exchange quality xray --json --timeout 2m")).Groupings
	}
	want := groupings(old)
	if len(want) != 2 || !want[0].Groups[0].Classes[0].Behind {
		t.Fatalf("the groupings are %+v", want)
	}
	end(node, syscall.SIGKILL)
	node = old.serve(1)
	if diff := cmp.Diff(want, groupings(old)); diff != "" {
		t.Errorf("the groupings are -before +after a restart:\n%s", diff)
	}
	end(follower, syscall.SIGKILL)
	end(node, syscall.SIGKILL)

	d := anotherDesk(t)
	ensure(os.Rename(old.file("logs"), d.file("logs")))
	d.run("backup --replay logs out.backup")
	d.run(strings.Join([]string{"restore --dir . --data-dir {name} --backup out.backup --authority", old.file("authority.json"), host}, " "))
	d.run("create --config node1.json --backup out.backup")
	d.serve(1)
	if diff := cmp.Diff(want, groupings(d)); diff != "" {
		t.Errorf("the groupings are -before +after a restore:\n%s", diff)
	}
}
