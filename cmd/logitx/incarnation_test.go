package main

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// These tests are of the number of the incarnation, which keeps version numbers from being used twice.

// backedUpAndGone leaves the backup monday of a cluster of one node that has been killed, and returns that node's host.
func (d desk) backedUpAndGone() (host string) {
	a := must(local.Addresses(1))[0]
	host = a.Public + "," + a.Peer
	d.run("init --dir . --data-dir {name} " + host)
	d.run("create --config node1.json")
	node := d.serve(1)
	d.run("status --wait --timeout 2m")
	d.withSite()
	d.upload(d.client("site.json"), 0, 0, 1)
	d.run("backup monday")
	end(node, syscall.SIGKILL)
	return host
}

// docs/guides/backups.md: "No receipt id or version number is used again, even if you restore the same backup twice."
// The second time, the operator takes the node's file from the directory that "logitx restore" wrote, as the first time.
func TestRestoringTwiceFromOneSetUpDirectoryUsesNoReceiptIDAgain(t *testing.T) {
	old := newDesk(t)
	host := old.backedUpAndGone()
	site := old.client("site.json")
	old.run("restore --backup monday --authority authority.json --dir setup2 --data-dir {name} " + host)

	var issued []wire.Receipt
	for revision := uint64(2); revision <= 3; revision++ {
		d := anotherDesk(t) // a machine with a new disk
		for _, name := range []string{"node1.json", "admin.json"} {
			ensure(os.WriteFile(d.file("%s", name), []byte(old.read("setup2/"+name)), 0o600))
		}
		d.loseMemory(1)
		d.run("create --config node1.json --backup " + old.file("monday"))
		node := d.serve(1)
		d.run("open --timeout 2m")
		issued = append(issued, d.upload(site, 0, 0, revision))
		end(node, syscall.SIGKILL)
	}
	if issued[1].Version <= issued[0].Version {
		t.Errorf("the receipt %s was issued for the content %.8s, and then %s for %.8s", issued[0].ID, issued[0].Digest, issued[1].ID, issued[1].Digest)
	}
}

func TestARestoreRefusesAClockThatIsBehindAnEarlierRestore(t *testing.T) {
	d := newDesk(t)
	host := d.backedUpAndGone()
	d.run("restore --backup monday --authority authority.json --dir setup2 " + host)
	declared := must(config.Load(d.file("setup2/node1.json"))).Restore.Incarnation

	// The operator may give either file to the next restore.
	for _, file := range []string{"authority.json", "setup2/authority.json"} {
		if noted := must(config.LastIncarnation(d.file("%s", file))); noted != declared {
			t.Errorf("%s notes history %d, and %d was declared", file, noted, declared)
		}
		ensure(config.NoteIncarnation(d.file("%s", file), declared+3600)) // as if that clock had been an hour ahead
		d.fails("restore --backup monday --authority "+file+" --dir setup3 "+host, "version numbers would fall", "set the clock")
	}
}

func TestARestoreRefusesAClockThatIsBehindTheHistoryOfItsList(t *testing.T) {
	d := newDesk(t)
	host := d.backedUpAndGone()
	list := wire.Revocations{Format: wire.Format, Authority: must(config.Load(d.file("node1.json"))).AuthorityDigest(), Time: time.Now().Add(time.Hour)}
	list.AuditEntries, list.Ancestors = 100, []wire.AuditPoint{{AuditEntries: 99}}
	list.Incarnation, _ = wire.IncarnationAt(list.Time, 0)
	ensure(config.WriteJSON(d.file("list.json"), list))
	d.fails("restore --backup monday --revocations list.json --authority authority.json --dir setup2 "+host, "version numbers would fall")
}

// A rise of the incarnation's number is the one signal at which a client looks its receipts up again.
func TestSitesAreToldOnceANodeWithOtherReceiptsHasBeenOutvoted(t *testing.T) {
	f := newForkWithShorterC(t)
	incarnation := func() uint32 { return must(f.site.Exchange(f.Context(), "xray")).Incarnation }
	before := incarnation()
	f.returnC()
	if !within(20*time.Second, func() bool { return incarnation() > before }) {
		t.Errorf("the cluster has outvoted the only node with the receipts %v, and sites still see history %d", f.forgotten, before)
	}
}

func TestAnOverrideIsNotedForLaterRestoresAndRefusesAClockThatIsBehind(t *testing.T) {
	d := newDesk(t)
	nodes, authority := d.foundThree(), d.file("authority.json")
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	original := d.read("authority.json")
	ahead, _ := wire.IncarnationAt(time.Now().Add(time.Hour), 0)
	ensure(config.NoteIncarnation(authority, ahead))
	await(t, "the override to be refused for its clock", func() bool {
		_, stderr, err := d.try("node override node1 --confirm")
		if err == nil {
			t.Fatal("the override has begun a history below an earlier one")
		}
		return strings.Contains(stderr, "does not come after history")
	})

	ensure(os.WriteFile(authority, []byte(original), 0o600))
	d.overrideAt(1)
	site := d.client("site.json")
	d.upload(site, 0, 0, 1)
	if noted, incarnation := must(config.LastIncarnation(authority)), must(site.Exchange(t.Context(), "xray")).Incarnation; noted != incarnation {
		t.Errorf("history %d has begun, and the authority's file notes %d", incarnation, noted)
	}
}
