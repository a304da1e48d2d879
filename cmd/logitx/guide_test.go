package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/check"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/history"
	"github.com/lanternway/logitx/test/lab/load"
	"github.com/lanternway/logitx/test/lab/virtual"
	"github.com/lanternway/logitx/test/lab/workload"
)

const siteProgram = "../../.venv/bin/logitx-site"

const workingSites = `
name = "guide"
seed = 1
duration = "8s"

[exchange]
shards = 12
items_per_shard = 50
classes = 3
generation = "1s"
staleness_bound = 6
prefill = 4
validation_items = 100

[[sites]]
name = "clinics"
count = 12
rate = 5.0
lag = [0, 8]
resend = 0.1

[[readers]]
count = 2
rate = 20.0
`

// TestAConsortiumRunsByTheGuide follows the operator's guides in docs/guides from the set-up to a restore.
func TestAConsortiumRunsByTheGuide(t *testing.T) {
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
	old.run(smallExchange)
	old.run("site add leaver --exchange x --out leaver.json")
	leaver := old.client("leaver.json")
	first := old.upload(leaver, 0, 0, 1)

	const asJob = " --credentials nightly.json"
	// A busy machine can hold up any answer, so the next test is the one that times them.
	whileSitesUpload(t, old.client("admin.json"), 2*time.Minute, func() {
		old.run("user add clinical-lead --role viewer --out lead.json")
		old.run("user add nightly --role backup --out nightly.json")
		old.run("site list --exchange x --credentials lead.json", "leaver")
		old.fails("backup stolen --credentials lead.json", "may not")
		old.fails("site revoke leaver --exchange x"+asJob, "may not")

		old.run("exchange set x --staleness-bound 56")
		old.run("exchange set x --add-class fracture")
		old.run("exchange set x --shards 3")
		old.upload(leaver, 1, 1, 2)

		old.write("sites.csv", "name,kind,region\nann,clinic,north\nbob,clinic,south\ncy,clinic,south\n")
		old.run("site import sites.csv --exchange x --out-dir codes --invite 14d")
		old.join("codes/ann.txt", "has joined")
		old.upload(old.client("ann.json"), 2, 2, 1)
		old.upload(old.client("ann.json"), 2, 0, 1)

		old.run("backup series --keep 14 --encrypt-to " + old.run("backup-key --out backup.key") + asJob)
		old.run("site revoke leaver --exchange x")
		old.join("codes/bob.txt", "has joined")
		old.run("revocations --out revocations.json" + asJob)
	})
	read := func(c *client.Client) (*wire.Version, error) {
		return insist(old, func() (*wire.Version, error) {
			return c.Version(t.Context(), "x", client.Query{Number: first.Version, Labels: wire.ExactLabels})
		})
	}
	published := must(read(old.client("ann.json")))
	endAll(nodes)

	d := anotherDesk(t)
	backup := old.series()[0]
	from := fmt.Sprintf(" --backup %s --identity %s --revocations %s", backup, old.file("backup.key"), old.file("revocations.json"))
	d.run("restore --dir . --data-dir {name} --authority " + old.file("authority.json") + hosts + from)
	for node := range 3 {
		d.run(fmt.Sprintf("create --config node%d.json", node+1) + from)
	}
	d.serveAll()
	d.run("verify")
	d.run("open --timeout 2m")
	if _, err := read(leaver); !refused(err, wire.BadToken) {
		t.Errorf("the site that was revoked after the backup gets %v", err)
	}
	if v := must(read(old.client("ann.json"))); v.Shape.Classes != 2 || string(v.Labels) != string(published.Labels) {
		t.Errorf("the version from before the new class has changed, and has %d classes", v.Shape.Classes)
	}
	d.upload(old.client("bob.json"), 0, 2, 1)
	d.join(old.file("codes/bob.txt"), "works only once") // the backup has it as unused
	d.run("site import "+old.file("sites.csv")+" --exchange x --out-dir codes --invite 14d", "1 site is invited")
	d.join("codes/cy.txt", "has joined")
	d.upload(d.client("cy.json"), 1, 2, 1)
	d.run("export x.export --exchange x")
	d.run("verify x.export")
}

// The operator makes the same kinds of change as above, through the API.
func TestVirtualSitesAreAnsweredInTimeWhileAConsortiumRunsByTheGuide(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		ctx, c := t.Context(), cluster.StartTest(t, cluster.Options{Nodes: 3})
		admin := must(c.Operator())
		defer admin.Close()
		must(admin.CreateExchange(ctx, wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a", "b"}, Shards: 2, ItemsPerShard: 4}}))
		whileSitesUpload(t, admin, load.Target, func() {
			ensure(admin.AddUser(ctx, wire.NewUser{Name: "nightly", Role: wire.RoleBackup, TokenHash: wire.HashToken("nightly")}))
			for _, change := range []wire.ExchangeChange{{StalenessBound: new(uint32(56))}, {AddClasses: []string{"fracture"}}, {Shards: 3}} {
				time.Sleep(time.Second)
				must(admin.ChangeExchange(ctx, "x", change))
			}
			must(admin.EnrolSites(ctx, "x", []wire.Enrolment{{Name: "leaver", TokenHash: wire.HashToken("leaver")}}))
			time.Sleep(4 * time.Second) // so that the rest meets the last uploads
			must(backup.Save(ctx, admin, filepath.Join(t.TempDir(), "backup"), time.Minute, false))
			ensure(admin.AmendSite(ctx, "x", "leaver", wire.Amendment{Revoke: true}))
		})
	})
}

func (d desk) join(code, words string) {
	d.Helper()
	cmd := exec.Command(must(filepath.Abs(siteProgram)), "join", code)
	cmd.Dir = d.dir
	if said, err := cmd.CombinedOutput(); !strings.Contains(string(said), words) {
		d.Fatalf("logitx-site, which make build installs, does not say %q of %s: %v\n%s", words, code, err, said)
	}
}

// whileSitesUpload checks the record of the clients of a further exchange, which gets a new bound, class and shards meanwhile.
// Each upload must have its answer within drain of the end.
func whileSitesUpload(t *testing.T, admin *client.Client, drain time.Duration, operate func()) {
	changes := []load.Change{
		{At: time.Second, ExchangeChange: wire.ExchangeChange{StalenessBound: new(uint32(56))}},
		{At: 2 * time.Second, ExchangeChange: wire.ExchangeChange{AddClasses: []string{"fracture"}}},
		{At: 3 * time.Second, ExchangeChange: wire.ExchangeChange{Shards: 20}},
	}
	w := must(workload.Parse(workingSites))
	w.Drain = drain
	l := must(load.New(t.Context(), w, admin, load.Options{Exchange: "recorded", Changes: changes}))
	defer l.Close()
	ensure(l.Prefill(t.Context()))
	started, ended := make(chan struct{}), make(chan error, 1)
	go func() { ended <- l.Run(t.Context(), func(context.Context, time.Time) { close(started) }) }()
	<-started
	operate()
	ensure(<-ended)
	ensure(l.Sweep(t.Context()))

	record := l.Recorder().Record()
	verdict := check.Check(record)
	t.Logf("%d changes, %d receipts, and %d versions recomputed", len(record.Changes), verdict.Receipts, verdict.VersionsChecked)
	if len(verdict.Violations)+len(verdict.Missed) > 0 || verdict.VersionsChecked == 0 || len(record.Changes) != len(changes) {
		t.Errorf("%d uploads got no answer, and the checker has found: %v", len(verdict.Missed), verdict.Violations)
	}
	for _, change := range record.Changes {
		if change.Outcome != history.OK {
			t.Errorf("a change ended as %v", change.Outcome)
		}
	}
	for _, group := range l.Measure(nil).Groups {
		if group.Missed > 0 { // which counts those that were never sent
			t.Errorf("%d uploads were missed", group.Missed)
		}
	}
	if appended := record.Shards[len(record.Shards)-1]; len(appended.Entries) == 0 {
		t.Error("no list of an appended shard has a receipt")
	}
}
