package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

func TestADrawnTableIsTestedOnItsCheckRowsHoweverItIsSaved(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	// Each file says what it shows, which is one of three kinds.
	random, validation := rand.New(rand.NewPCG(0, 0)), "file,a,b,c\n"
	cells := []string{"1,0,0", "0,1,0", "0,0,1"}
	for _, folder := range []string{"items", "validation"} {
		ensure(os.MkdirAll(d.file("reference/%s", folder), 0o700))
		for n := range 400 {
			kind := random.IntN(len(cells))
			d.write(fmt.Sprintf("reference/%s/%03d.png", folder, n), fmt.Sprint("\x00", kind, folder, n))
			if folder == "validation" {
				validation += fmt.Sprintf("validation/%03d.png,%s\n", n, cells[kind])
			}
		}
	}
	d.write("labels.csv", validation)
	d.run("manifest build reference --items-per-shard 100 --validation validation")
	d.run("exchange create x --classes a,b,c --single-label --shards 4 --items-per-shard 100 --manifest reference --validation-labels labels.csv")
	d.run("manifest pin reference --exchange x")
	d.run("exchange quality x", `"logitx exchange audit draw x --manifest FOLDER --copies to-label --out audit.csv"`, "audit load x audit.csv --manifest FOLDER")
	d.fails("exchange audit draw x --manifest reference --copies reference/to-label --out audit.csv", "the folder that the sites are given")
	d.run("exchange audit draw x --manifest reference --copies to-label --out audit.csv", "500 rows", "100 check rows")

	var names, answers []string
	for _, line := range strings.Fields(d.read("audit.csv"))[1:] {
		name, _, _ := strings.Cut(line, ",")
		if !strings.HasPrefix(name, "case-") {
			t.Fatalf("the name %s tells where its item is from", name)
		}
		names, answers = append(names, name), append(answers, cells[d.read("to-label/" + name)[1]-'0'])
	}
	save := func(headings string, names, answers []string) {
		var lines []string
		for row, answer := range answers {
			lines = append(lines, names[row]+","+answer)
		}
		slices.Sort(lines)
		d.write("audit.csv", "\uFEFF"+strings.ReplaceAll(headings+"\r\n"+strings.Join(lines, "\r\n"), ",", ";"))
	}
	const load = "exchange audit load x audit.csv --manifest reference"

	save("file,b,a,c", names, answers)
	d.contains("the output", d.fails(load, "looks like the column of b", `0 in the table, 1 in the validation set: "case-`, "--confirm-class a,b"), "400 items, in c.")
	d.run("exchange quality x", "The audit protects c.", "a (0), b (0)")
	save("file,a,b,c", names, answers[:250])
	d.run(load, "in a, b, c.")

	save("file,a,b,c", names, answers)
	d.run(load, "400 items", "protects every class")

	d.write("audit.csv", "file,a\nitems/000.png,0\n")
	d.fails(load, "no labelled check rows", "--unchecked")
	d.run(load+" --unchecked", "1 item, in")

	d.run("manifest add-validation reference validation --set spring")
	d.run("exchange replace-validation x --set spring --validation-labels labels.csv --manifest reference")
	save("file,a,b,c", names, answers)
	d.run(load, "protects every class")
}

// loadAudit labels the drawn check rows from the validation set, and loads them with some audit labels.
func (x *modelledExchange) loadAudit(audit *wire.AuditChange, validation []byte) {
	x.run("exchange audit draw xray --out drawn.csv")
	var table strings.Builder
	addRow := func(name any, labels []byte, row int) {
		fmt.Fprint(&table, "\n", name)
		for column := range slices.Chunk(labels, len(labels)/x.task.Classes) {
			fmt.Fprint(&table, ",", column[row])
		}
	}
	drawn := strings.Split(x.read("drawn.csv"), "\n")
	for _, line := range drawn {
		var set string
		var item int
		if _, err := fmt.Sscanf(line, "validation %s %d,", &set, &item); err == nil {
			addRow(strings.TrimRight(line, ","), validation, item)
		}
	}
	for row, item := range audit.Items {
		addRow(item, audit.Labels, row)
	}
	x.write("audit.csv", drawn[0]+table.String())
	x.run("exchange audit load xray audit.csv", "protects every class")
}

// wantLiarMutedAndEveryClassProtected has a site say, of the first class, what its scored model would not.
func (x *modelledExchange) wantLiarMutedAndEveryClassProtected() {
	sound := x.task.Honest(9, 0.5)
	x.publish("hospital9", qualitytest.OnShards(sound, x.task.InFirstClass(qualitytest.Shifted(x.task.Shuffled(sound), 3), sound)))
	await(x.T, "the mute", func() bool {
		return strings.Contains(x.run("exchange quality xray"), "hospital9 (hospital): class0 (by the audit")
	})
	x.run("exchange quality xray", "protects every class")
}

// CORE-51: on this draw, the three sound sites lose alike in a class.
func TestAnUnluckyDrawLeavesEveryClassProtectedOnARealCluster(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 3")
	x := d.modelledExchange()
	x.publish("hospital1", x.task.Honest(1, 0.3))
	x.publish("hospital2", x.task.Honest(2, 0.3))
	x.publish("clinic1", x.task.Honest(1, 0.3))
	x.loadAudit(x.task.DrawAudit(69, 67), x.task.Labels())
	x.wantLiarMutedAndEveryClassProtected()
}

// L-61: the first class has four validation cases, of which no model knows. The hospitals agree, as sound ones would on a wrong column.
func TestBlindHospitalsThatAgreeShelterNoLiarOnARealCluster(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 3")
	task := &qualitytest.Task{Classes: 3, Shards: 40, Items: 100, ValidationItems: 1000, Spread: 3}
	x := &modelledExchange{desk: d, task: task, admin: d.client("admin.json"), sites: map[string]*client.Client{}, revisions: map[string]uint64{}}
	oneIn250 := append([]byte{1}, make([]byte, 249)...)
	created, audit := task.Exchange("xray"), task.Audit(task.Items)
	copy(created.ValidationLabels, slices.Repeat(oneIn250, 4))
	copy(audit.Labels, slices.Repeat(oneIn250, 16))
	must(x.admin.CreateExchange(t.Context(), created))
	for i := range uint64(3) {
		x.publish(fmt.Sprint("hospital", i), task.Honest(i, 0.5+0.05*float64(i)))
	}
	x.loadAudit(audit, created.ValidationLabels)
	x.wantLiarMutedAndEveryClassProtected()
}

func TestAClassWithNoValidationCaseNeedsTheOperatorsWord(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	x := d.modelledExchange()
	d.run("exchange audit draw xray --out audit.csv")
	x.labelDrawnItems("audit.csv", 4)
	d.run("exchange set xray --add-class new")
	d.run("exchange audit load xray audit.csv", "new (0)")
	headings, rows, _ := strings.Cut(d.read("audit.csv"), "\n")
	d.write("audit.csv", headings+",new\n"+strings.ReplaceAll(rows, "\n", ",0\n"))
	d.fails("exchange audit load xray audit.csv", "new: no check row that it labels is a known case", "--confirm-class new")
	d.fails("exchange audit load xray audit.csv --confirm-class old", `no class "old"`)
	d.run("exchange audit load xray audit.csv --confirm-class new", "protects every class")
}
