package main

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

func TestHelpIsOnStdout(t *testing.T) {
	d := newDesk(t)
	d.installLab()
	var visit func(cmd *cobra.Command)
	visit = func(cmd *cobra.Command) {
		line := strings.TrimPrefix(cmd.CommandPath(), "logitx") + " --help"
		if stdout, stderr, err := d.try(line); err != nil || stderr != "" || !strings.Contains(stdout, "Usage:\n  "+cmd.CommandPath()) {
			t.Errorf("logitx%s: %v\n%s\n%s", line, err, stdout, stderr)
		}
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(rootCommand())
	d.fails("stats", "status")
	d.fails("site remove x --exchange y", `no command "remove"`)
	d.fails("site add", "usage: logitx site add NAME")
	d.fails("site add x --exchange y", `"out"`)
	d.fails("status", "admin.json")
}

// validationLabels is a .npy file of four items by three classes.
const validationLabels = "\x93NUMPY\x01\x00\x3b\x00{'descr': '|b1', 'fortran_order': False, 'shape': (4, 3), }" +
	"\x01\x00\x00" + "\x00\x01\x00" + "\x00\x00\x01" + "\x01\x01\x00"

// validationClasses is a .npy file with the class of each of four items, for a single-label exchange.
const validationClasses = "\x93NUMPY\x01\x00\x39\x00{'descr': '|u1', 'fortran_order': False, 'shape': (4,), }" + "\x00\x01\x02\x01"

func (d desk) write(name, text string) { ensure(os.WriteFile(d.file("%s", name), []byte(text), 0o600)) }

func TestExchanges(t *testing.T) {
	d := newDesk(t)
	d.dev("")
	d.write("labels.npy", validationLabels)
	d.write("classes.npy", validationClasses)
	const create = "exchange create xray --classes a,b,c --shards 51 --items-per-shard 500 --generation 90s --staleness-bound 0 " +
		"--half-life 0 --participation 0 --positives-cap 64 --horizon 48h --window 1h --site-quota 1.5GB --single-label --validation-labels classes.npy"
	d.fails(create+" --validation-labels labels.npy", "item 3 is of 2 classes")
	d.run(create)
	d.run(create)
	d.fails(create+" --shards 52", "exists", "Next:")
	d.fails("exchange create ecg --classes a,b --shards 1 --items-per-shard 1 --validation-labels labels.npy", "shape (items, 2)")
	d.fails("exchange create ecg --classes a,b --shards 0 --items-per-shard 1", "shards")
	for _, flag := range []string{"--generation", "--horizon", "--window", "--positives-cap"} {
		d.fails("exchange create ecg --classes a,b --shards 1 --items-per-shard 1 "+flag+" 0", flag+" cannot be 0")
	}

	x := parse[wire.Exchange](d.run("exchange show xray --json"))
	want := wire.Settings{
		Name: "xray", Classes: []string{"a", "b", "c"}, Shards: 51, ItemsPerShard: 500, SingleLabel: true,
		StalenessBound: new(uint32), HalfLife: new(uint32), ParticipationPercent: new(uint32), PositivesCap: 64,
		GenerationPeriod: wire.Duration(90 * time.Second), ReceiptRetention: wire.Duration(48 * time.Hour), PayloadRetention: wire.Duration(time.Hour),
		SiteQuotaBytes: 1_500_000_000,
	}
	if diff := cmp.Diff(want, x.Settings); diff != "" || x.ValidationItems != 4 {
		t.Errorf("%d validation items\n%s", x.ValidationItems, diff)
	}
	// The defaults that the help states.
	x = parse[wire.Exchange](d.run("exchange create ecg --classes a --shards 1 --items-per-shard 1 --json"))
	want = wire.Settings{
		Name: "ecg", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1,
		StalenessBound: new(uint32(16)), HalfLife: new(uint32(4)), ParticipationPercent: new(uint32(5)), PositivesCap: 1024,
		GenerationPeriod: wire.Duration(30 * time.Minute), ReceiptRetention: wire.Duration(168 * time.Hour), PayloadRetention: wire.Duration(30 * time.Minute),
		SiteQuotaBytes: 25_000_000 + 24*(6+160) + 3000*(84+2),
	}
	if diff := cmp.Diff(want, x.Settings); diff != "" {
		t.Error(diff)
	}
	d.run("exchange list", "xray", "ecg")
	d.fails("exchange show ct", "unknown_exchange")
}

func TestEnrolment(t *testing.T) {
	d := newDesk(t)
	d.dev("")
	d.withSite()
	d.run("reader add student --exchange xray --out student.json")
	first := d.read("site.json")
	if mode := must(os.Stat(d.file("site.json"))).Mode(); mode != 0o600 {
		t.Errorf("credentials have mode %v", mode)
	}
	d.run("site add clinic-7 --exchange xray --out site.json")
	d.fails("site add clinic-8 --exchange xray --out site.json", "choose another file")
	d.fails("site rotate clinic-7 --exchange xray --out student.json", "choose another file")
	d.fails("site add clinic-7 --exchange xray --out second.json", "already has")
	d.fails("site add clinic-9 --exchange xray --out site.json/below", "not a directory")
	d.fails("site add clinic-9 --exchange xray --out nine.json --credentials student.json", "forbidden")
	d.fails("site rotate clinic-9 --exchange xray --out nine.json", "not_found")
	if d.read("site.json") != first || exists(d.file("second.json")) || exists(d.file("nine.json")) || exists(d.file("nine.json.pending")) {
		t.Error("a token was replaced, or one that cannot work was left")
	}

	d.write("sites.csv", "name,kind,region\ngeneral,hospital,north\nclinic-1,clinic,north\n")
	d.run("site import sites.csv --exchange xray --out-dir kits", "2 sites")
	d.write("sites.csv", d.read("sites.csv")+"clinic-2,clinic,south\n")
	d.run("site import sites.csv --exchange xray --out-dir kits", "3 sites")
	d.write("sites.csv", d.read("sites.csv")+"clinic-3,clinic,south\nclinic-7,clinic,south\n")
	d.fails("site import sites.csv --exchange xray --out-dir kits", "clinic-7")

	general := d.client("kits/general.json")
	d.upload(general, 0, 1, 1)
	d.run("site cap general --exchange xray --positives 8")
	d.run("site withdraw general --exchange xray")
	if _, err := insist(d, func() (*wire.Receipt, error) { return d.uploadAt(general, 0, 2, 1) }); err == nil {
		t.Error("a withdrawn site got a receipt")
	}
	sites := parse[wire.Sites](d.run("site list --exchange xray --json")).Sites
	if s := sites[1]; len(sites) != 4 || s.Kind != wire.Hospital || s.Region != "north" || s.PositivesCap != 8 || !s.Withdrawn {
		t.Errorf("sites: %+v", sites)
	}
	d.run("site withdraw general --exchange xray --undo")
	d.upload(general, 0, 2, 1)

	d.run("reader revoke student --exchange xray")
	d.run("reader list --exchange xray", "revoked")
	d.contains("doctor", d.fails("doctor --credentials student.json"), "FAILS  token")
	d.fails("reader add student --exchange xray --out student.json", "revoked", "rotate")
	d.run("reader rotate student --exchange xray --out student.json")
	d.run("doctor --credentials student.json", "1 of 1")

	d.write("old-admin.json", d.read("admin.json"))
	d.run("admin rotate")
	d.fails("status --credentials old-admin.json", "bad_token")
	d.run("audit-log", "created exchange xray", "clinic-2", "capped", "withdrawn", "revoked", "replaced")
}

func TestRevocationHoldsOnEveryNodeAtOnce(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 3")
	d.withSite()
	for revision, act := range []string{"site rotate clinic-7 --exchange xray --out site.json", "site revoke clinic-7 --exchange xray"} {
		site := d.client("site.json")
		for node := range 3 {
			d.upload(site, node, uint32(node), uint64(revision+1))
		}
		frames, answers := d.openUploads(site)
		var after wire.Answer
		d.run(act)
		must(frames.Write(frame(site, 6, uint64(revision+1), 20)))
		if ensure(answers.Decode(&after)); after.Receipt != nil {
			t.Errorf("after %s, a request that was already open got %v", act, after.Receipt)
		}
		for node := range 3 {
			_, writing := insist(d, func() (*wire.Receipt, error) { return d.uploadAt(site, node, 9, 9) })
			_, reading := insist(d, func() (wire.Generation, error) { return site.GenerationAt(t.Context(), node, "xray") })
			for _, err := range []error{writing, reading} {
				if refusal := wire.AsRefusal(err); refusal == nil || refusal.Reason != wire.BadToken {
					t.Errorf("after %s, node%d answered %v", act, node+1, err)
				}
			}
		}
	}
	token := must(config.LoadCredentials(d.file("site.json"))).Token
	if d.stores("node1", token) || !d.stores("node1", "clinic-7") {
		t.Error("the node's disk should have the site's name, and not its token")
	}
}

// openUploads opens a request that a node has accepted, as its answer to a first upload shows.
func (d desk) openUploads(site *client.Client) (io.Writer, *json.Decoder) {
	body, frames := io.Pipe()
	d.Cleanup(func() { frames.Close() })
	first := bytes.NewReader(frame(site, 4, 1, 20))
	resp := must(site.Send(must(site.NewRequest(d.Context(), 0, http.MethodPost, "/v1/exchanges/xray/uploads", io.MultiReader(first, body)))))
	answers := json.NewDecoder(resp.Body)
	ensure(answers.Decode(new(wire.Answer)))
	return frames, answers
}

func (d desk) stores(dir, text string) (found bool) {
	for _, entry := range must(os.ReadDir(d.file("%s", dir))) {
		content, _ := os.ReadFile(d.file("%s/%s", dir, entry.Name())) // the node may just have removed it
		found = found || strings.Contains(string(content), text) || entry.IsDir() && d.stores(dir+"/"+entry.Name(), text)
	}
	return found
}

// Enrolling changes no site's kind or region, so a command that asks for others must fail.
func TestEnrollingASiteAgainAsSomethingElseDoesNotReportSuccess(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.run(smallExchange)
	d.write("sites.csv", "name,kind,region\nmercy,clinic,north\n")
	d.run("site import sites.csv --exchange x --out-dir kits")
	d.write("kind.csv", "name,kind,region\nmercy,hospital,north\n")
	d.write("region.csv", "name,kind,region\nmercy,clinic,south\n")
	for _, again := range []struct{ line, kind, region string }{
		{"site import kind.csv --exchange x --out-dir kits", wire.Hospital, "north"},
		{"site import region.csv --exchange x --out-dir kits", wire.Clinic, "south"},
		{"site add mercy --kind hospital --region north --exchange x --out kits/mercy.json", wire.Hospital, "north"},
	} {
		stdout, _, err := d.try(again.line)
		if site := listedSite(d, "mercy"); err == nil && (site.Kind != again.kind || site.Region != again.region) {
			t.Errorf("logitx %s said %q, and mercy is a %s in %s", again.line, stdout, site.Kind, site.Region)
		}
	}
	d.run("site import sites.csv --exchange x --out-dir kits")
	d.run("site revoke mercy --exchange x")
	d.fails("site import sites.csv --exchange x --out-dir kits", "revoked", "mercy")
}

// "The exit status is 0 on success and 1 otherwise."
func TestAFlagBeforeASubcommandDoesNotTurnItIntoHelpThatSucceeds(t *testing.T) {
	d := newDesk(t) // there is no cluster, so none of these can succeed
	for _, line := range []string{"exchange --json list", "site --json list --exchange x", "node --json salvage", "node --json node", "--json status"} {
		if stdout, _, err := d.try(line); err == nil {
			t.Errorf("logitx %s did nothing, exited with 0, and printed %.40q", line, stdout)
		}
	}
	d.run("node", "Available Commands")
	d.run("node --help", "Available Commands")
}
