package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/wire"
)

const followLogs = "backup --follow logs --credentials nightly.json"

func (d desk) logBackup() wire.LogBackup {
	s, err := d.client("admin.json").Status(d.Context())
	if err != nil || s.LogBackup == nil {
		return wire.LogBackup{}
	}
	return *s.LogBackup
}

func (d desk) awaitLogBackup() {
	d.Helper()
	await(d.T, "the log backup to have every act", func() bool { b := d.logBackup(); return b.InUse && b.UnsavedActs == 0 })
}

func (d desk) chains() []string { return must(filepath.Glob(d.file("logs/chain-*"))) }

// steadySite sends a revision of every shard after another, until it is stopped. It has the last receipt of each.
type steadySite struct {
	client   *client.Client
	receipts map[uint32]wire.Receipt
	sent     atomic.Int64
}

func (s *steadySite) run(d desk, stop *atomic.Bool) {
	for revision, node := uint64(2), 0; !stop.Load(); revision += 2 {
		for shard := uint32(0); shard < s.client.Credentials().Exchange.Shards && d.Context().Err() == nil; node++ {
			if receipt, err := d.uploadAt(s.client, node%3, shard, revision); err == nil {
				s.receipts[shard] = *receipt
				s.sent.Add(1)
				shard++
			}
		}
	}
}

func TestAfterTheLossOfAllDisksTheLogBackupGivesEveryActAndTheSameLabels(t *testing.T) {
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
	const patiently = " --timeout 2m"
	old.run("exchange create x --classes a,b --shards 8 --items-per-shard 4" + patiently)
	for _, name := range []string{"early", "revoked", "erased", "s0", "s1", "s2"} {
		old.run(fmt.Sprintf("site add %s --exchange x --out %[1]s.json", name) + patiently)
	}
	early := old.upload(old.client("early.json"), 0, 0, 1)
	old.run("user add nightly --role backup --out nightly.json" + patiently)
	follow := followLogs + " --encrypt-to " + old.run("backup-key --out secret.key")
	follower := old.start(follow, "follower.log")
	old.awaitLogBackup()

	var stop atomic.Bool
	var load sync.WaitGroup
	defer load.Wait()
	defer stop.Store(true)
	sites := map[string]*steadySite{}
	for _, name := range []string{"s0", "s1", "s2"} {
		site := &steadySite{client: old.client(name + ".json"), receipts: map[uint32]wire.Receipt{}}
		sites[name] = site
		load.Go(func() { site.run(old, &stop) })
	}
	moreLoad := func() {
		for name, site := range sites {
			before := site.sent.Load()
			await(t, "receipts for "+name, func() bool { return site.sent.Load() > before+10 })
		}
	}
	old.upload(old.client("erased.json"), 0, 1, 1)
	for node, act := range []string{"site revoke revoked", "site withdraw erased --erase", "site mute s1 --class b"} {
		end(nodes[node], syscall.SIGKILL)
		moreLoad()
		old.run(act + " --exchange x" + patiently)
		nodes[node] = old.serve(node + 1)
		end(follower, syscall.SIGKILL)
		segments := must(filepath.Glob(old.chains()[0] + "/*.log"))
		last := segments[len(segments)-1]
		whole := must(os.ReadFile(last))
		ensure(os.WriteFile(last, append(whole, whole[:min(len(whole), 60)]...), 0o600)) // a torn record
		moreLoad()                                                                       // receipts do not wait
		follower = old.start(follow, "follower.log")
		old.run("status --wait" + patiently)
	}
	stop.Store(true)
	load.Wait()
	read := func(d desk, shard uint32) *wire.Version {
		return must(d.client("admin.json").Version(t.Context(), "x", client.Query{Shard: shard, Labels: wire.ExactLabels, List: true}))
	}
	var want []*wire.Version
	for shard := range uint32(8) {
		want = append(want, read(old, shard))
	}
	old.run("site add last --exchange x --out last.json" + patiently)
	end(follower, syscall.SIGKILL)
	endAll(nodes)
	for node := range 3 {
		ensure(os.RemoveAll(old.file("node%d", node+1)))
	}
	if chains := old.chains(); len(chains) != 1 {
		t.Errorf("the follower should have gone on with its chain, and has made %q", chains)
	}
	for _, path := range must(filepath.Glob(old.file("logs/*/*"))) {
		if strings.Contains(string(must(os.ReadFile(path))), "erased") {
			t.Errorf("%s is not encrypted", path)
		}
	}

	d := anotherDesk(t)
	ensure(os.Rename(old.file("logs"), d.file("logs")))
	key := " --identity " + old.file("secret.key")
	d.fails("backup --replay logs out.backup", "no key was given")
	d.run("backup --replay logs out.backup --revocations out.list"+key, "with 25 live uploads", "24 of them came after the last full backup")
	d.fails("verify out.backup", "is encrypted")
	d.run("verify out.backup"+key, "a whole backup")
	d.run("restore --dir . --data-dir {name} --backup out.backup --authority " + old.file("authority.json") + key + hosts)
	for node := range 3 {
		d.run(fmt.Sprintf("create --config node%d.json --backup out.backup", node+1) + key)
	}
	d.serveAll()
	d.run("status --wait"+patiently, "The log backup has been off since a restore")
	d.run("open")
	if _, err := insist(d, func() (*wire.Receipt, error) { return d.uploadAt(old.client("revoked.json"), 0, 0, 1) }); !refused(err, wire.BadToken) {
		t.Errorf("the revoked site got %v", err)
	}
	if again := d.upload(old.client("early.json"), 0, 0, 1); again.ID != early.ID {
		t.Errorf("the upload of the full backup had receipt %s, and now has %s", early.ID, again.ID)
	}
	must(old.client("last.json").Exchange(t.Context(), "x"))
	var allLost bytes.Buffer
	ensure(console.PrintJSON(&allLost, wire.Lost{Receipts: must(d.client("admin.json").Lost(t.Context(), "x"))}))
	if got := d.run("exchange lost x --json"); got != allLost.String() || strings.Count(got, `"id"`) != 24 || strings.Count(d.run("exchange lost x"), "\n") != 1+24 {
		t.Errorf("the command lists these as lost: %s\nand the route these: %s", got, &allLost)
	}
	for name, site := range sites {
		var lost wire.Lost
		ensure(site.client.Call(t.Context(), http.MethodGet, "/v1/exchanges/x/lost", nil, &lost))
		if len(lost.Receipts) != len(site.receipts) {
			t.Fatalf("%s is told of %d lost uploads, of %d", name, len(lost.Receipts), len(site.receipts))
		}
		for shard, receipt := range site.receipts {
			if lost.Receipts[shard].ID != receipt.ID {
				t.Errorf("%s had receipt %s, and is told of %s", name, receipt.ID, lost.Receipts[shard].ID)
			}
			d.sendAgain(site.client, lost.Receipts[shard])
		}
	}
	for shard, want := range want {
		if got := read(d, uint32(shard)); !reflect.DeepEqual(got.Labels, want.Labels) || len(got.List) != len(want.List) || got.Number <= want.Number {
			t.Errorf("shard %d had %+v, and has %+v", shard, want, got)
		}
	}

	d.fails("backup --follow logs --credentials "+old.file("nightly.json"), "user rotate")
	d.run("user rotate nightly --out nightly.json")
	d.start(follow, "follower.log")
	d.awaitLogBackup()
	d.run("site revoke last --exchange x" + patiently)
	d.run("backup --replay logs second.backup"+key, "chain-000000002", "with 25 live uploads")
}

// sendAgain sends the content of a lost receipt under the next revision, as the Python client does.
func (d desk) sendAgain(site *client.Client, lost wire.ReceiptStatus) {
	d.Helper()
	x := site.Credentials().Exchange
	values := make([]byte, len(x.Classes)*int(x.ItemsPerShard))
	for i := range values {
		values[i] = byte(uint64(i)*lost.Revision + uint64(lost.Shard))
	}
	content := wire.NewContent(1, bytes.Repeat([]byte{1}, len(x.Classes)), values)
	body := wire.AppendFrame(nil, wire.Frame{Shard: lost.Shard, Revision: lost.Revision + 1, Content: content}, len(x.Classes), wire.Plain)
	await(d.T, "a receipt for a lost upload", func() bool {
		resp, err := site.Send(must(site.NewRequest(d.Context(), 0, http.MethodPost, client.ExchangePath(x.Name)+"/uploads", bytes.NewReader(body))))
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		var answer wire.Answer
		return json.NewDecoder(resp.Body).Decode(&answer) == nil && answer.Receipt != nil && answer.Receipt.Digest == lost.Digest
	})
}

func TestWhileTheFollowerIsDownEveryActIsInForceAndNoneIsConfirmed(t *testing.T) {
	d := newDesk(t)
	d.foundThree()
	d.run(smallExchange)
	for _, name := range []string{"a", "b"} {
		d.run(fmt.Sprintf("site add %s --exchange x --out %[1]s.json", name))
	}
	d.run("user add nightly --role backup --out nightly.json")
	d.run("user add second --role admin --out second.json")
	follower := d.start(followLogs, "follower.log")
	d.awaitLogBackup()
	d.fails(followLogs, "another \"logitx backup --follow\"")
	d.run("status", "The log backup is up to date")
	end(follower, syscall.SIGTERM)

	const unsaved = "in force, but not yet in the log backup, so a restore could undo it"
	works := func(file string) bool { return tryToken(t.Context(), d.file("%s", file), nil) == nil }
	d.write("old-b.json", d.read("b.json"))
	d.write("old-admin.json", d.read("admin.json"))
	for _, act := range []string{
		"site revoke a --exchange x", "site revoke a --exchange x", "site rotate b --exchange x --out b.json", "site add c --exchange x --out c.json",
		"exchange set x --staleness-bound 9", "user rotate second --out second.json --credentials second.json", "admin rotate", "admin recover --dir .",
	} {
		d.fails(act+" --timeout 3s", unsaved)
	}
	for file, want := range map[string]bool{"a.json": false, "old-b.json": false, "old-admin.json": false, "b.json": true, "c.json": true, "second.json": true, "admin.json": true} {
		if works(file) != want {
			t.Errorf("whether %s works should be %v", file, want)
		}
	}
	d.upload(d.client("c.json"), 0, 0, 1)

	// A program that knows nothing of log backups is told to ask again.
	admin, revoke := d.client("admin.json"), wire.Amendment{Revoke: true}
	err := admin.CallAt(t.Context(), 0, http.MethodPatch, "/v1/exchanges/x/sites/c", revoke, nil)
	if !wire.IsRefusal(err, wire.Unavailable) || !strings.Contains(err.Error(), "in force, but not yet in the log backup") || works("c.json") {
		t.Errorf("a plain request got %v", err)
	}
	if err := admin.Call(t.Context(), http.MethodGet, "/v1/log/saved?history=0&acts=999", nil, nil); !refused(err, wire.Conflict) {
		t.Errorf("the wait for an act that the cluster does not have got %v", err)
	}
	await(t, "status to say so", func() bool { return strings.Contains(d.run("status"), "behind, and lacks 8 of the acts") })
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	repeated := make(chan error, 1)
	go func() { repeated <- admin.AmendSite(ctx, "x", "c", revoke) }()
	follower = d.start(followLogs, "follower.log")
	ensure(<-repeated)
	d.run("backup --replay logs --revocations list.json", "node override")
	if got := strings.Count(d.read("list.json"), `"revoked": true`); got != 2 {
		t.Errorf("the list has %d revocations, and should have those of a and c", got)
	}
	d.run("admin rotate --timeout 2m")

	end(follower, syscall.SIGKILL)
	d.fails("backup --unfollow --credentials nightly.json", "forbidden")
	d.run("backup --unfollow", "no longer wait")
	d.run("site revoke b --exchange x")
	d.run("audit-log", "began a log backup", "turned the log backup off")
}

func TestAnOverrideTakesTheLogBackupsListAndTheFollowerBeginsANewChain(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	const patiently = " --timeout 2m"
	d.run(smallExchange + patiently)
	d.run("site add liar --exchange x --out liar.json" + patiently)
	d.run("user add nightly --role backup --out nightly.json" + patiently)
	d.start(followLogs, "follower.log")
	d.awaitLogBackup()
	await(t, "node3 to know of the log backup", func() bool { return d.passesBarrier("admin.json", 3) })
	end(nodes[2], syscall.SIGKILL)
	d.run("site revoke liar --exchange x" + patiently)
	end(nodes[0], syscall.SIGKILL)
	end(nodes[1], syscall.SIGKILL)

	d.run("backup --replay logs --revocations list.json")
	d.serve(3)
	await(t, "the override", func() bool {
		plan, _, err := d.try("node override node3 --confirm --revocations list.json")
		if err == nil {
			d.contains("the plan", plan, "If you have a log backup, restore from that instead")
		}
		return err == nil
	})
	d.run("open" + patiently)
	if err := tryToken(t.Context(), d.file("liar.json"), nil); !refused(err, wire.BadToken) {
		t.Errorf("the revoked site got %v", err)
	}
	d.awaitLogBackup()
	d.run("site add later --exchange x --out later.json" + patiently)
	d.run("backup --replay logs --revocations second.json", "chain-000000002")
	d.contains("the second list", d.read("second.json"), "later")
}

func TestTheFormsOfBackupRefuseEachOthersFlags(t *testing.T) {
	d := newDesk(t)
	for line, words := range map[string]string{
		"backup":                          "usage",
		"backup --follow logs out":        "usage: logitx backup --follow DIR",
		"backup --follow logs --replay a": "--replay does not go with",
		"backup out --identity key":       "--identity does not go with",
		"backup --unfollow=false":         "usage",
		"backup --replay logs":            "needs the name of a new file",
		"backup --replay logs -":          "needs the name of a new file",
		"backup --replay logs out":        "no such file",
		"backup --replay . out":           "has no chain with a full backup",
		"backup --replay . .":             "exists already",
	} {
		d.fails(line, words)
	}
}
