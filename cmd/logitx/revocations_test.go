package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAnEncryptedBackupIsRestoredWithLaterRevocationsInForce(t *testing.T) {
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
	for _, name := range []string{"kept", "revoked", "rotated", "erased", "readmitted", "withdrawn"} {
		old.run(fmt.Sprintf("site add %s --exchange x --out %[1]s.json", name))
		old.upload(old.client(name+".json"), 0, 0, uint64(len(name)))
	}
	old.run("reader add student --exchange x --out student.json")
	old.run("user add nightly --role backup --out nightly.json")
	old.run("user add demoted --role admin --out demoted.json")
	old.run("user add dismissed --role admin --out dismissed.json")
	const job = " --credentials nightly.json"
	old.run("revocations --out early.list" + job)
	key := old.run("backup-key --out secret.key")
	for range 3 {
		old.run("backup series --keep 2 --encrypt-to " + key + job)
	}
	series := old.series()
	if len(series) != 2 || strings.Contains(old.read("series/"+filepath.Base(series[1])), wire.MediaBackup) {
		t.Fatalf("the folder has %q, which should be two encrypted backups", series)
	}

	leaked := old.client("rotated.json")
	for _, act := range []string{
		"site revoke revoked", "site rotate rotated --out rotated.json", "site withdraw erased --erase", "site withdraw readmitted --erase",
		"site withdraw readmitted --undo", "reader revoke student", "site add late --out late.json", "site revoke late", "site withdraw withdrawn",
	} {
		old.run(act + " --exchange x")
	}
	old.run("user revoke dismissed")
	old.run("user revoke demoted")
	old.run("user add demoted --role viewer --out viewer.json")
	old.fails("revocations --out admin.json"+job, "not a list of revocations")
	old.run("revocations --out late.list" + job)
	endAll(nodes)

	d := anotherDesk(t)
	from := fmt.Sprintf(" --backup %s --identity %s", series[1], old.file("secret.key"))
	restore := fmt.Sprintf("restore --data-dir {name} --authority %s %s", old.file("authority.json"), hosts) + from + " --revocations "
	d.fails(restore+old.file("early.list")+" --dir .", "older than the backup")
	foreign := must(config.LoadRevocations(old.file("late.list")))
	foreign.Exchanges[0].Fingerprint++
	ensure(config.WriteJSON(d.file("foreign.list"), foreign))
	d.run(restore + "foreign.list --dir wrong")
	d.fails("create --config wrong/node1.json --revocations foreign.list"+from, "another cluster's")
	foreign.Exchanges[0].Fingerprint--
	foreign.Incarnation, foreign.Ancestors = 7, []wire.AuditPoint{{AuditEntries: 2}}
	ensure(config.WriteJSON(d.file("branch.list"), foreign))
	d.fails("restore --data-dir {name} --new-authority --dir branch --revocations branch.list"+hosts+from, "does not follow from it")
	foreign.Authority[0]++
	ensure(config.WriteJSON(d.file("foreign.list"), foreign))
	d.fails(restore+"foreign.list --dir .", "another cluster's")
	d.run(restore+old.file("late.list")+" --dir .", "--revocations FILE")
	d.fails("create --config node1.json"+from, "--revocations")
	d.fails("create --config node1.json --revocations "+old.file("early.list")+from, "--revocations")
	for node := range 3 {
		d.run(fmt.Sprintf("create --config node%d.json --revocations %s", node+1, old.file("late.list")) + from)
	}
	for node := range 3 {
		d.serve(node + 1)
	}

	d.run("open --timeout 2m")

	// These are the first requests of sites and readers that the new cluster gets.
	read := func(c *client.Client) (*wire.Version, error) {
		return insist(d, func() (*wire.Version, error) {
			return c.Version(t.Context(), "x", client.Query{Labels: wire.ExactLabels, List: true})
		})
	}
	for _, ended := range []*client.Client{old.client("revoked.json"), leaked, old.client("late.json"), old.client("student.json"), old.client("nightly.json")} {
		if _, err := read(ended); !refused(err, wire.BadToken) {
			t.Errorf("the ended token of %s got %v", ended.Credentials().Name, err)
		}
	}
	var listed []string
	v := must(read(old.client("rotated.json")))
	for _, r := range v.List {
		listed = append(listed, r.Site)
	}
	incarnation := must(d.client("admin.json").Exchange(t.Context(), "x")).Incarnation
	if strings.Join(listed, " ") != "kept revoked rotated" || v.Number>>22 != uint64(incarnation) {
		t.Errorf("version %d of history %d lists %q", v.Number, incarnation, listed)
	}
	d.upload(old.client("readmitted.json"), 1, 0, 20)
	if _, err := insist(d, func() (*wire.Receipt, error) { return d.uploadAt(old.client("erased.json"), 2, 0, 20) }); err == nil {
		t.Error("the erased site may upload again")
	}
	d.run("status --wait --timeout 2m")
	d.run("verify", "4 uploads")
	d.run("audit-log", "the restore", "site erased: withdrawn; erased its uploads", "site withdrawn: withdrawn\n")
	d.fails("site add late --exchange x --out "+old.file("late.json"), "has been revoked")
	d.fails("user rotate dismissed --out dismissed.json", "there is no user")
	d.run("user rotate demoted --out demoted.json", "the role viewer")

	last := old.read("late.list")
	d.run("revocations --out " + old.file("late.list"))
	d.run("revocations --out " + old.file("late.list"))
	if aside := must(filepath.Glob(old.file("late.list.*"))); len(aside) != 1 || old.read(filepath.Base(aside[0])) != last {
		t.Errorf("of the earlier history's list, %q is left", aside)
	}
}

func TestAnOverrideKeepsTheRevocationsOfAListInForce(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	nodes := d.foundThree()
	d.run(smallExchange)
	for _, name := range []string{"kept", "liar"} {
		d.run(fmt.Sprintf("site add %s --exchange x --out %[1]s.json", name))
		d.upload(d.client(name+".json"), 2, 0, 1)
	}
	await(t, "node3 to have the uploads", func() bool { return d.passesBarrier("admin.json", 3) })
	end(nodes[2], syscall.SIGKILL)
	d.run("site withdraw liar --exchange x --erase --timeout 2m")
	d.run("site revoke liar --exchange x --timeout 2m")
	d.write("leaked.json", d.read("admin.json"))
	d.run("admin rotate --timeout 2m")
	d.run("revocations --out list.json --timeout 2m")
	end(nodes[0], syscall.SIGKILL)
	end(nodes[1], syscall.SIGKILL)

	d.serve(3)
	await(t, "the override", func() bool {
		_, _, err := d.try("node override node3 --confirm --revocations list.json --credentials leaked.json")
		return err == nil
	})
	d.run("admin recover --dir . --timeout 2m")
	d.run("open --timeout 2m")
	read := func(file string) (*wire.Version, error) {
		return insist(d, func() (*wire.Version, error) {
			return d.client(file).Version(t.Context(), "x", client.Query{List: true})
		})
	}
	for _, ended := range []string{"liar.json", "leaked.json"} {
		if _, err := read(ended); !refused(err, wire.BadToken) {
			t.Errorf("the token in %s got %v", ended, err)
		}
	}
	if list := must(read("kept.json")).List; len(list) != 1 || list[0].Site != "kept" {
		t.Errorf("the newest version lists %+v", list)
	}
}

func TestAnOverrideThatIsPastItsListObeysTheCorrectionsInIt(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	nodes := d.foundThree()
	d.run(smallExchange + " --timeout 2m")
	d.run("reader add leaked --exchange x --out leaked.json --timeout 2m")
	for _, name := range []string{"liar", "kept"} {
		d.run(fmt.Sprintf("site add %s --exchange x --out %[1]s.json --timeout 2m", name))
		d.upload(d.client(name+".json"), 2, 0, 1)
	}
	d.run("revocations --out list.json --timeout 2m")
	d.run("site add later --exchange x --out later.json --timeout 2m")
	await(t, "node3 to have the later act", func() bool { return d.passesBarrier("admin.json", 3) })
	end(nodes[2], syscall.SIGTERM)
	end(nodes[0], syscall.SIGKILL)
	end(nodes[1], syscall.SIGKILL)
	list := must(config.LoadRevocations(d.file("list.json")))
	members := list.Exchanges[len(list.Exchanges)-1].Members
	members[0].Revoked, members[1].Withdrawn = true, true
	ensure(config.WriteJSON(d.file("list.json"), list))

	d.serve(3)
	await(t, "the override", func() bool {
		_, _, err := d.try("node override node3 --confirm --revocations list.json")
		return err == nil
	})
	d.run("open --timeout 2m")
	read := func(file string) (*wire.Version, error) {
		return insist(d, func() (*wire.Version, error) {
			return d.client(file).Version(t.Context(), "x", client.Query{List: true})
		})
	}
	if _, err := read("leaked.json"); !refused(err, wire.BadToken) {
		t.Error("the revoked token got", err)
	}
	if list := must(read("later.json")).List; len(list) != 1 || list[0].Site != "kept" {
		t.Errorf("the newest version lists %+v", list)
	}
}

func TestAnOverrideWithAListOfLevel1EndsATokenThatNobodyHasShown(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	nodes := d.foundThree()
	d.run("user add deputy --role admin --out deputy.json --timeout 2m")
	await(t, "node3 to have the user", func() bool { return d.passesBarrier("deputy.json", 3) })
	end(nodes[2], syscall.SIGTERM)
	d.write("leaked.json", d.read("admin.json"))
	d.run("admin rotate --timeout 2m")
	d.run("revocations --out list.json --timeout 2m")
	list := must(config.LoadRevocations(d.file("list.json")))
	list.Level, list.EndedTokens = 0, nil
	ensure(config.WriteJSON(d.file("list.json"), list))
	end(nodes[0], syscall.SIGKILL)
	end(nodes[1], syscall.SIGKILL)

	d.serve(3)
	await(t, "the override", func() bool {
		_, _, err := d.try("node override node3 --confirm --revocations list.json --credentials deputy.json")
		return err == nil
	})
	await(t, "the user to be served", func() bool { return d.passesBarrier("deputy.json", 3) })
	if d.passesBarrier("leaked.json", 3) {
		t.Error("the token that was replaced works again")
	}
}

func TestBackupsAtOnceLeaveOne(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	for range 5 {
		var runs sync.WaitGroup
		for range 3 {
			runs.Go(func() { _, _, _ = d.try("backup series --keep 1") }) // one may tire of waiting
		}
		runs.Wait()
		if left := d.series(); len(left) != 1 {
			t.Fatalf("the folder has %q", left)
		}
	}
}

func TestAFileOfAnEarlierExchangeOfTheNameIsNotConfirmed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "site.json")
	keepFor := func(identity wire.Mark) error {
		x := &wire.Exchange{Settings: wire.Settings{Name: "x"}, Identity: identity}
		_, _, err := keep(path, wire.Credentials{Format: wire.Format, Role: wire.RoleSite, Name: "a", Exchange: x, Addresses: []string{"https://localhost"}, Token: wire.NewToken()})
		return err
	}
	ensure(keepFor(1))
	ensure(keepFor(1))
	if err := keepFor(2); err == nil || !strings.Contains(err.Error(), "an earlier exchange") {
		t.Errorf("got %v", err)
	}
}

func TestEncryptionFailsSafely(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	key, spare := d.run("backup-key --out secret.key"), d.run("backup-key --out spare.key")
	d.fails("backup-key --out secret.key", "exists")
	for _, flags := range []string{"--encrypt-to=", "--encrypt-to secret.key", "--keep 0", "--keep 2 --allow-missing"} {
		if d.fails("backup plain " + flags); exists(d.file("plain")) {
			t.Fatalf("%s has written something", flags)
		}
	}
	stream := d.run("backup - --encrypt-to " + key)
	d.write("whole", stream)
	d.write("cut", stream[:len(stream)-1])
	d.run("verify whole --identity secret.key", "whole backup")
	d.fails("verify cut --identity secret.key", "not a usable backup")
	d.fails("verify whole", "is encrypted", "--identity")
	d.fails("verify whole --identity spare.key", "does not open it")
	d.fails("verify whole --identity admin.json", "not a secret key")
	d.run("backup both --encrypt-to " + key + " --encrypt-to " + spare)
	d.run("verify both --identity spare.key", "whole backup")
}

func TestARestoreTakesANewerListThatASlowClockHasDated(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.run("revocations --out older.json --timeout 2m")
	d.run("backup monday --timeout 2m")
	d.run(smallExchange + " --timeout 2m")
	d.run("revocations --out list.json --timeout 2m")
	list := must(config.LoadRevocations(d.file("list.json")))
	list.Time = list.Time.Add(-time.Hour)
	ensure(config.WriteJSON(d.file("list.json"), list))
	d.run("restore --backup monday --revocations list.json --authority authority.json --dir restored " + unusedHost())

	older := must(config.LoadRevocations(d.file("older.json")))
	older.Time = older.Time.Add(time.Hour)
	ensure(config.WriteJSON(d.file("older.json"), older))
	d.fails("restore --backup monday --revocations older.json --authority authority.json --dir other "+unusedHost(), "older than the backup")
}

func TestThePlanOfAnOverrideNamesWhatItWillNotApplyOfItsList(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	d.run("revocations --out list.json --timeout 2m")
	d.run("site rotate clinic-7 --exchange xray --out site.json --timeout 2m")
	await(t, "node1 to have the rotation", func() bool { return d.passesBarrier("admin.json", 1) })
	list := must(config.LoadRevocations(d.file("list.json")))
	list.Exchanges[0].Members[0].Revoked = true
	ensure(config.WriteJSON(d.file("list.json"), list))
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	var plan string
	await(t, "the override", func() bool {
		var err error
		plan, _, err = d.try("node override node1 --confirm --revocations list.json")
		return err == nil
	})
	d.contains("the plan", plan, "not applied: site clinic-7 of xray is revoked. Repeat")
	d.run("site revoke clinic-7 --exchange xray --timeout 2m")
	d.run("open")
	d.wantRefusals("once it is open", map[string]wire.Reason{"site.json": wire.BadToken})
}

// This is a limit: a list is one request, and those have at most 16 MiB.
func TestAnOverrideRefusesAListOfOver16MiBAndGoesOnWithoutIt(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	d.run("revocations --out list.json --timeout 2m")
	await(t, "node1 to have caught up", func() bool { return d.passesBarrier("admin.json", 1) })
	list := must(config.LoadRevocations(d.file("list.json")))
	members := &list.Exchanges[0].Members
	each := len(must(json.Marshal((*members)[0]))) + 1
	for i := range 16 << 20 / each {
		member := (*members)[0]
		member.Name = fmt.Sprintf("clinic-%07d", i)
		member.TokenHash = wire.HashToken(member.Name)
		*members = append(*members, member)
	}
	ensure(config.WriteJSON(d.file("list.json"), list))
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	d.fails("node override node1 --confirm --revocations list.json --timeout 2m", "over 16777216 bytes", "leave out --revocations")
	await(t, "the override", func() bool {
		_, _, err := d.try("node override node1 --confirm")
		return err == nil
	})
	d.run("site revoke clinic-7 --exchange xray --timeout 2m")
	d.run("open")
	d.wantRefusals("once it is open", map[string]wire.Reason{"site.json": wire.BadToken})
}

// series gives everything in the folder of that name but its mark.
func (d desk) series() []string {
	return slices.DeleteFunc(must(filepath.Glob(d.file("series/*"))), func(path string) bool { return filepath.Base(path) == ".logitx-folder" })
}
