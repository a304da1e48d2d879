package main

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/export"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// The exchange of these tests has one shard more, which nobody uploads.
const (
	passShards = 6
	passItems  = 50
)

// A passer is a site that uploads the shards in order, one at a time, pass after pass.
// So at any one instant its revisions fall by at most one along the shards.
type passer struct {
	name string
	site *client.Client
	// last is the count of its uploads that have a receipt.
	last atomic.Int64
}

func upload(count int64) (shard uint32, revision uint64) {
	return uint32((count - 1) % passShards), uint64((count-1)/passShards + 1)
}

// passers creates an exchange, and keeps its sites uploading until stop. All have made two passes on return.
func (d desk) passers() (passers []*passer, stop func()) {
	d.run(fmt.Sprintf("exchange create x --classes a,b,c --shards %d --items-per-shard %d", passShards+1, passItems))
	var over atomic.Bool
	var passing sync.WaitGroup
	stop = func() { over.Store(true); passing.Wait() }
	d.Cleanup(stop)
	for i := range 3 {
		p := &passer{name: fmt.Sprint("site", i)}
		d.run(fmt.Sprintf("site add %s --exchange x --out %[1]s.json", p.name))
		p.site, passers = d.client(p.name+".json"), append(passers, p)
		passing.Go(func() {
			for !over.Load() {
				shard, revision := upload(p.last.Load() + 1)
				if _, err := d.uploadAt(p.site, i, shard, revision); err == nil {
					p.last.Add(1)
				}
			}
		})
	}
	d.awaitPasses(passers, 2)
	return passers, stop
}

func (d desk) awaitPasses(passers []*passer, passes int64) {
	for _, p := range passers {
		enough := p.last.Load() + passes*passShards
		await(d.T, "uploads", func() bool { return p.last.Load() >= enough })
	}
}

// counts returns how many uploads of each site an export reflects, and fails unless it is of one instant.
func (d desk) counts(dir string) map[string]int64 {
	d.Helper()
	counts, revisions := map[string]int64{}, map[string][]uint64{}
	for line := range strings.Lines(d.read(dir + "/" + export.VersionsFile)) {
		for _, r := range parse[wire.VersionJSON](line).Receipts {
			counts[r.Site] += int64(r.Revision)
			revisions[r.Site] = append(revisions[r.Site], r.Revision)
		}
	}
	for site, have := range revisions {
		for count := counts[site] - passShards + 1; count <= counts[site]; count++ {
			if shard, revision := upload(count); len(have) != passShards || have[shard] != revision {
				d.Fatalf("%s never had revisions %v all at once", site, have)
			}
		}
	}
	return counts
}

func TestExportIsOneInstantAndVerifies(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 3")
	passers, stop := d.passers()
	d.run("reader add student --exchange x --out student.json")
	for i := range 5 {
		before, dir := passers[0].last.Load(), fmt.Sprint("cut", i)
		d.run("export --credentials student.json "+dir, "7 shards", "18 receipts")
		if got := d.counts(dir)[passers[0].name]; got < before {
			t.Errorf("the export has %d uploads of a site that had %d receipts before it", got, before)
		}
	}
	d.fails("export --credentials student.json cut0", "exists")
	d.fails("export --credentials student.json --uploads private", "administrator")
	d.run("export --exchange x --uploads full")
	d.run("export --exchange x bare")
	m := must(export.ReadManifest(d.file("cut0")))
	for _, what := range []string{"", "cut0", "bare", "full --credentials none.json"} {
		d.run("verify "+what, "6 versions", "18 uploads")
	}
	d.run(fmt.Sprint("verify --exchange x --shard 2 --version ", m.Versions[2]), "1 version follows", "3 uploads")
	d.fails("verify --exchange x --shard 6", "no upload")
	stop()

	// The file has what a reader of that version gets, in the order that the help promises.
	file := []byte(d.read("cut0/" + export.ProbabilitiesFile))
	at := func(shard, item, class int) float64 {
		rows := file[len(file)-4*(passShards+1)*passItems*3:]
		return float64(math.Float32frombits(binary.LittleEndian.Uint32(rows[4*((shard*passItems+item)*3+class):])))
	}
	v := must(d.client("student.json").Version(t.Context(), "x", client.Query{Shard: 2, Number: m.Versions[2], Labels: wire.ExactLabels}))
	for class, labels := range must(v.JSON("x")).Labels {
		for item, label := range labels {
			if got := at(2, item, class) * 65535; math.Abs(got-float64(label)) > 0.01 || !math.IsNaN(at(passShards, item, class)) {
				t.Fatalf("item %d, class %d: %v, want %d; and %v in the shard with no version", item, class, got, label, at(passShards, item, class))
			}
		}
	}

	// A change is found by its checksum, and if the manifest is forged to match, by recomputing.
	for _, forgery := range []struct{ dir, file, old, new, found string }{
		{"cut0", export.ProbabilitiesFile, string(file[200:260]), strings.Repeat("\x00", 60), "do not follow"},
		{"cut1", export.VersionsFile, `"quality_weight":[0`, `"quality_weight":[1`, "no such version"},
		{"bare", export.VersionsFile, `"quality_weight":[128`, `"quality_weight":[127`, "no such version"},
		{"full", export.VersionsFile, `"positives":[1`, `"positives":[2`, "more positives"},
	} {
		name := forgery.dir + "/" + forgery.file
		forged := strings.Replace(d.read(name), forgery.old, forgery.new, 1)
		d.write(name, forged)
		d.contains("verify", d.fails("verify "+forgery.dir), "not the file")
		m := must(export.ReadManifest(d.file("%s", forgery.dir)))
		m.SHA256[forgery.file] = sha256.Sum256([]byte(forged))
		ensure(config.WriteJSON(d.file("%s/%s", forgery.dir, export.ManifestFile), m))
		d.contains("verify", d.fails("verify "+forgery.dir), "shard 0", forgery.found, "5 versions")
	}
	for _, entry := range must(os.ReadDir(d.dir)) {
		if strings.Contains(entry.Name(), "partial") {
			t.Errorf("%s is left behind", entry.Name())
		}
	}
}
