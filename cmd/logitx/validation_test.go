package main

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// numberedFiles writes the items 1.png, 2.png and so on, with their manifest. It gives their numbers in the manifest's order.
func (d desk) numberedFiles() (numbers []int) {
	ensure(os.MkdirAll(d.file("reference/validation"), 0o700))
	d.write("reference/item.png", "")
	for number := 1; number <= scoredItems; number++ {
		d.write(fmt.Sprintf("reference/validation/%d.png", number), fmt.Sprint(number))
		numbers = append(numbers, number)
	}
	d.run("manifest build reference --items-per-shard 1 --validation validation")
	d.run("manifest add-validation reference validation --set sheet")
	slices.SortFunc(numbers, func(a, b int) int { return strings.Compare(fmt.Sprint(a, ".png"), fmt.Sprint(b, ".png")) })
	return numbers
}

// sheet has the labels by rising file number, with the classes in another order. Every item from blankFrom on has none for class a.
func (t task) sheet(numbers []int, blankFrom int) string {
	rows := make([]string, len(numbers))
	for item, number := range numbers {
		a := fmt.Sprint(t.labels[item])
		if item >= blankFrom {
			a = ""
		}
		rows[number-1] = fmt.Sprintf("%d.png;%s;%s;reader", number, []string{"no", "yes"}[t.labels[scoredItems+item]], a)
	}
	return "\ufeffFilename;B;A;Read by\r\n" + strings.Join(rows, "\r\n")
}

func (d desk) calibrationAfter(site *client.Client, set string, validation task, revision uint64) *wire.Calibration {
	d.score(site, set, validation.predict(revision, posWeightShift))
	d.sendFrame(site, newTask(2).predict(revision, posWeightShift))
	p := d.published(0)
	c := *p.Calibrations[p.Version.List[0].Calibration]
	c.ID = 0
	return &c
}

func TestValidationLabelsInATableAreJoinedByFileName(t *testing.T) {
	d := newDesk(t)
	d.dev("")
	validation, numbers := newTask(1), d.numberedFiles()
	hospital := d.withScoredExchange(validation)[0]
	fromArray := d.calibrationAfter(hospital, wire.InitialValidationSet, validation, 1)

	const replace = "exchange replace-validation x --set sheet --validation-labels labels.csv"
	d.write("labels.csv", "file,a,b\n1.png,1,2\nnone.png,0,1\n1.png,0,\n")
	d.fails(replace, "--manifest")
	d.fails(replace+" --manifest reference", `line 2: "2" under "b"`, `line 3: the manifest has no item "none.png"`, "line 4: an earlier line")
	d.write("labels.csv", "file,a,b\n1.png,1,0\n2.png,,1\n")
	d.fails(replace+" --manifest reference", "a has 1 labels of 1, 0 of 0", "put 0 where")
	d.write("labels.csv", "file,a,bee\n1.png,1,0\n2.png,0,1\n")
	d.fails(replace+" --manifest reference", `no column is headed "b"`)

	// Blanks take nothing from the other class, and what a model says of those items does not matter.
	d.write("labels.csv", validation.sheet(numbers, 400))
	d.run(replace + " --manifest reference")
	fromTable := d.calibrationAfter(hospital, "sheet", validation, 2)
	if fromTable.Scale[1] != fromArray.Scale[1] || fromTable.Offset[1] != fromArray.Offset[1] || fromTable.Offset[0] > -posWeightShift/2 {
		t.Errorf("the table gave the calibration %v, and the array %v", fromTable, fromArray)
	}
	for item := 400; item < scoredItems; item++ {
		validation.logits[item] = 90
	}
	if again := d.calibrationAfter(hospital, "sheet", validation, 3); !reflect.DeepEqual(again, fromTable) {
		t.Errorf("items without a label moved the calibration from %v to %v", fromTable, again)
	}
	d.run("exchange create y --classes a,b --shards 1 --items-per-shard 1 --validation-labels labels.csv --manifest reference")
}

func TestLabelsInTheWrongOrderAreBlamedAndFlattenNothing(t *testing.T) {
	d := newDesk(t)
	d.dev("")
	validation, shard, misordered := newTask(1), newTask(2), newTask(1)
	slices.Reverse(misordered.labels)
	hospitals := d.withScoredExchange(misordered)
	for _, hospital := range hospitals {
		d.score(hospital, wire.InitialValidationSet, validation.predict(1, 0))
	}
	uncalibrated := func(revision uint64) {
		t.Helper()
		for _, hospital := range hospitals {
			d.sendFrame(hospital, shard.predict(revision, 0))
		}
		if p := d.published(0); len(p.Version.List) != len(hospitals) || len(p.Calibrations) > 0 {
			t.Errorf("revision %d is listed as %+v", revision, p.Version.List)
		}
	}
	uncalibrated(1)
	d.run("exchange quality x", "probably in another order")

	// The scores that outlast the wrong labels must not bring their calibrations back.
	d.write("labels.npy", validation.file())
	d.run("exchange replace-validation x --set mended --validation-labels labels.npy")
	uncalibrated(2)
	if report := d.run("exchange quality x"); strings.Contains(report, "another order") {
		t.Error(report)
	}
}
