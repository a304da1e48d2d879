package main

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/cli/npy"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	scoredClasses = 2
	// scoredItems is the size of both the validation set and a shard.
	scoredItems = 600
	// posWeightShift is about what training with pos_weight adds to a rare class: three logits.
	posWeightShift = 24
)

// task is some items with their true logits, times 8, and labels that were drawn from those.
type task struct {
	logits []int
	labels []byte
}

func newTask(seed uint64) task {
	random := rand.New(rand.NewPCG(seed, 0))
	var t task
	for range scoredClasses * scoredItems {
		logit := -12 + int(10*random.NormFloat64())
		var label byte
		if random.Float64() < 1/(1+math.Exp(-float64(logit)/8)) {
			label = 1
		}
		t.logits = append(t.logits, logit)
		t.labels = append(t.labels, label)
	}
	return t
}

// file is the labels as numpy.save would write them.
func (t task) file() string {
	rows := npy.Header("|u1", scoredItems, scoredClasses)
	for item := range scoredItems {
		for class := range scoredClasses {
			rows = append(rows, t.labels[class*scoredItems+item])
		}
	}
	return string(rows)
}

// predict gives the frame of a model that knows the true logits but for a shift, and declares no positives.
func (t task) predict(revision uint64, shift int) wire.Frame {
	values := make([]byte, len(t.logits))
	for i, logit := range t.logits {
		values[i] = byte(logit + shift)
	}
	positives := bytes.Repeat([]byte{wire.UndeclaredPositives}, scoredClasses)
	return wire.Frame{Revision: revision, Content: wire.NewContent(1, positives, values)}
}

// withScoredExchange makes the exchange x, with three hospitals and a reader.
func (d desk) withScoredExchange(validation task) (hospitals []*client.Client) {
	d.write("labels.npy", validation.file())
	d.run(fmt.Sprintf("exchange create x --classes a,b --shards 1 --items-per-shard %d --validation-labels labels.npy", scoredItems))
	d.run("reader add student --exchange x --out student.cred")
	for i := range 3 {
		d.run(fmt.Sprintf("site add h%d --exchange x --kind hospital --out h%[1]d.cred", i))
		hospitals = append(hospitals, d.client(fmt.Sprintf("h%d.cred", i)))
	}
	return hospitals
}

func (d desk) score(site *client.Client, set string, f wire.Frame) wire.SiteStatus {
	return must(site.Score(d.Context(), "x", set, f, scoredClasses))
}

func (d desk) sendFrame(site *client.Client, f wire.Frame) {
	d.Helper()
	await(d.T, "a receipt", func() bool {
		body := bytes.NewReader(wire.AppendFrame(nil, f, scoredClasses, wire.Plain))
		resp, err := site.Send(must(site.NewRequest(d.Context(), 0, http.MethodPost, client.ExchangePath("x")+"/uploads", body)))
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		answer, _ := io.ReadAll(resp.Body)
		return bytes.Contains(answer, []byte(`"receipt"`))
	})
}

// published is a version with the calibrations that it names.
type published struct {
	Version      *wire.Version
	Calibrations map[wire.CalibrationID]*wire.Calibration
}

// published reads with a new client, so that no calibration comes from a cache.
func (d desk) published(number uint64) published {
	admin := d.client("admin.json")
	v := must(admin.Version(d.Context(), "x", client.Query{Number: number, Labels: wire.ExactLabels, List: true}))
	return published{v, must(admin.Calibrations(d.Context(), "x", wire.CalibrationsOf(v.List)))}
}

func TestShiftedModelsAreCalibratedAndStaySoThroughAnExportAndARestore(t *testing.T) {
	old := newDesk(t)
	hosts := ""
	for _, a := range must(local.Addresses(3)) {
		hosts += " " + a.Public + "," + a.Peer
	}
	old.run("init --dir . --data-dir {name}" + hosts)
	for node := range 3 {
		old.run(fmt.Sprintf("create --config node%d.json", node+1))
	}
	nodes := old.serveAll()
	validation, shard := newTask(1), newTask(2)
	hospitals := old.withScoredExchange(validation)
	for i, hospital := range hospitals {
		old.score(hospital, wire.InitialValidationSet, validation.predict(1, posWeightShift+i))
		old.sendFrame(hospital, shard.predict(1, posWeightShift+i))
	}
	before := old.published(0)
	labels := must(before.Version.JSON("x")).Labels
	for i, logit := range shard.logits {
		label := float64(labels[i/scoredItems][i%scoredItems]) / math.MaxUint16
		if truth := 1 / (1 + math.Exp(-float64(logit)/8)); math.Abs(label-truth) > 0.15 {
			t.Fatalf("value %d has the label %.2f, and its true probability is %.2f", i, label, truth)
		}
	}
	if listed := before.Version.List[0]; wire.Positives(listed.Positives[0]) != 64 || len(before.Calibrations) != len(hospitals) {
		t.Fatalf("want a hospital's cap for undeclared positives, and a calibration for each; got %+v and %d", listed, len(before.Calibrations))
	}

	old.run("verify", "1 version follows", "3 uploads")
	old.run("export --exchange x --uploads cut")
	old.run("export --exchange x bare")
	old.run("verify cut", "1 version follows")
	old.run("verify bare", "1 version follows")
	old.forgeCalibration("cut")
	old.contains("verify", old.fails("verify cut"), "do not follow")
	old.forgeCalibration("bare")
	old.contains("verify", old.fails("verify bare"), "other calibrations")

	old.run("backup monday")
	old.score(hospitals[0], wire.InitialValidationSet, validation.predict(2, -posWeightShift))
	old.sendFrame(hospitals[0], shard.predict(2, -posWeightShift))
	undone := old.published(0).Version.List[0].Calibration
	if earlier := old.published(before.Version.Number); !reflect.DeepEqual(earlier, before) {
		t.Errorf("a later score has changed version %d", before.Version.Number)
	}
	endAll(nodes)

	d := anotherDesk(t)
	d.run(fmt.Sprintf("restore --dir . --data-dir {name} --authority %s %s --backup %s", old.file("authority.json"), hosts, old.file("monday")))
	for node := range 3 {
		d.run(fmt.Sprintf("create --config node%d.json --backup %s", node+1, old.file("monday")))
	}
	d.serveAll()
	d.run("open --timeout 2m")
	if kept := d.published(before.Version.Number); !reflect.DeepEqual(kept, before) {
		t.Errorf("the restore has changed version %d", before.Version.Number)
	}
	restored := d.published(0)
	restored.Version.Number = before.Version.Number
	if !reflect.DeepEqual(restored, before) {
		t.Errorf("the restore has changed more than the number of the newest version")
	}
	d.score(hospitals[0], wire.InitialValidationSet, validation.predict(2, 2*posWeightShift))
	d.sendFrame(hospitals[0], shard.predict(2, 2*posWeightShift))
	if fresh := d.published(0).Version.List[0].Calibration; fresh <= undone {
		t.Errorf("calibration %d follows a restore that undid calibration %d", fresh, undone)
	}
	d.run("verify", "1 version follows")
}

// forgeCalibration turns the offsets of an export the other way, and mends the file's checksum.
func (d desk) forgeCalibration(dir string) {
	genuine := d.read(dir + "/calibrations.json")
	forged := strings.ReplaceAll(genuine, "-", "")
	d.write(dir+"/calibrations.json", forged)
	manifest := d.read(dir + "/manifest.json")
	d.write(dir+"/manifest.json", strings.Replace(manifest, wire.HashToken(genuine).String(), wire.HashToken(forged).String(), 1))
}

// fits adds up the fits that the nodes have made.
func (d desk) fits(admin *client.Client) (fits int) {
	for node := range admin.Nodes() {
		resp := must(admin.Send(must(admin.NewRequest(d.Context(), node, http.MethodGet, "/metrics", nil))))
		metrics := must(io.ReadAll(resp.Body))
		resp.Body.Close()
		fits += must(strconv.Atoi(string(regexp.MustCompile(`\nlogitx_fits_total (\d+)\n`).FindSubmatch(metrics)[1])))
	}
	return fits
}

func TestASiteThatProbesTheValidationLabelsGetsOnlyAFewWeights(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 3")
	validation := newTask(1)
	prober := d.withScoredExchange(validation)[0]

	const probers, probesEach = 16, 20
	var probing sync.WaitGroup
	for p := range probers {
		prober := d.client("h0.cred") // each prefers a node of its own choice
		probing.Go(func() {
			for i := range probesEach {
				revision := uint64(1 + i*probers + p)
				d.score(prober, wire.InitialValidationSet, validation.predict(revision, int(revision%40)))
			}
		})
	}
	probing.Wait()
	scored := map[uint64]bool{}
	for revision := range uint64(probers * probesEach) {
		siteStatus := d.score(prober, wire.InitialValidationSet, validation.predict(revision+1, int((revision+1)%40)))
		if siteStatus.ScoredRevision != 0 {
			scored[siteStatus.ScoredRevision] = true
		}
		for _, weight := range siteStatus.Weights {
			if strings.Contains(weight.Why, "loss") {
				t.Fatalf("the site is told %q", weight.Why)
			}
		}
	}
	if len(scored) != exchange.ScoresPerGeneration {
		t.Errorf("%d models were scored in one generation", len(scored))
	}
	// Each node can lose one race with the others for the last score.
	admin := d.client("admin.json")
	if fits, most := d.fits(admin), exchange.ScoresPerGeneration*admin.Nodes(); fits > most {
		t.Errorf("the nodes made %d fits; want at most %d", fits, most)
	}
	if _, err := prober.Calibrations(t.Context(), "x", []wire.CalibrationID{1}); !wire.IsRefusal(err, wire.Forbidden) {
		t.Errorf("a site that asks for its calibration gets %v", err)
	}
}

func TestReplacingTheValidationSet(t *testing.T) {
	d := newDesk(t)
	d.dev("")
	leaked, fresh, shard := newTask(1), newTask(2), newTask(3)
	hospitals := d.withScoredExchange(leaked)
	for _, hospital := range hospitals {
		d.score(hospital, wire.InitialValidationSet, leaked.predict(1, posWeightShift))
		d.sendFrame(hospital, shard.predict(1, posWeightShift))
	}
	before := d.published(0)

	d.write("fresh.npy", fresh.file())
	const replace = "exchange replace-validation x --set spring --validation-labels "
	d.run(replace+"fresh.npy", "spring")
	d.run(replace+"fresh.npy", "spring")
	d.fails(replace+"labels.npy", "exists")
	d.run("audit-log", "set the validation set to spring")
	if !reflect.DeepEqual(d.published(0), before) {
		t.Error("the replacement has changed a published version")
	}

	// These predictions have the right shape, and would be scored as noise.
	late := hospitals[2]
	_, err := late.Score(t.Context(), "x", wire.InitialValidationSet, leaked.predict(2, posWeightShift), scoredClasses)
	if !wire.IsRefusal(err, wire.WrongValidationSet) {
		t.Errorf("predictions of the old set get %v", err)
	}
	d.sendFrame(late, shard.predict(2, posWeightShift))
	was, is := before.Version.List[2], d.published(0).Version.List[2]
	if is.Revision != 2 || is.Calibration != was.Calibration || !slices.Equal(is.Quality, was.Quality) {
		t.Errorf("a site that lacks the new items went from %+v to %+v", was, is)
	}
	if siteStatus := d.score(late, "spring", fresh.predict(2, posWeightShift)); siteStatus.ScoredRevision != 2 || siteStatus.Weights[0].Quality == 0 {
		t.Errorf("predictions of the new set get %+v", siteStatus)
	}
	d.run("verify", "1 version follows")

	d.run("site cap h0 --exchange x --positives 0", "site withdraw")
	d.run("site revoke h0 --exchange x", "site withdraw", "Unless it is withdrawn")
}
