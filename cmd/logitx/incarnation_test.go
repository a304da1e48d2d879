package main

import (
	"fmt"
	"math"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/backup"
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

func TestARestoreIsNumberedAboveAnEarlierOneWhoseClockWasAhead(t *testing.T) {
	d := newDesk(t)
	host := d.backedUpAndGone()
	d.run("restore --backup monday --authority authority.json --dir setup2 " + host)
	declared := must(config.Load(d.file("setup2/node1.json"))).Restore.Incarnation

	// The operator may give either file to the next restore.
	for i, file := range []string{"authority.json", "setup2/authority.json"} {
		if noted := must(config.LastIncarnation(d.file("%s", file))); noted != declared {
			t.Errorf("%s notes history %d, and %d was declared", file, noted, declared)
		}
		ensure(config.NoteIncarnation(d.file("%s", file), declared+3600)) // as if that clock had been an hour ahead
		d.restoreAbove(declared+3600, fmt.Sprint("setup", 3+i), "--authority "+file+" "+host)
	}
}

// restoreAbove declares a restore of the backup monday in spite of the clock.
func (d desk) restoreAbove(incarnation uint32, dir, flags string) {
	d.Helper()
	_, warning, err := d.try("restore --backup monday --dir " + dir + " " + flags)
	ensure(err)
	d.contains("the warning", warning, "one of the clocks is wrong")
	if declared := must(config.Load(d.file("%s/node1.json", dir))).Restore.Incarnation; declared <= incarnation {
		d.Errorf("history %d follows %d", declared, incarnation)
	}
}

// The nodes' clocks are behind too, so each restored cluster takes a random step of its own at its first start.
func TestNoClockMakesTheNumbersOfRestoresFall(t *testing.T) {
	taken := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Add(1000 * time.Hour)
	s := backup.Summary{Backup: wire.Backup{Time: taken, Incarnation: 900 * 3600}}
	if d := declare(s, s.Incarnation, taken.Add(time.Hour)); d.Incarnation != 1001*3600 || d.toNote != d.Incarnation || d.warning != "" {
		t.Errorf("a right clock declares %+v", d)
	}
	for why, now := range map[string]time.Time{
		"before the backup": taken.Add(-time.Hour), "before its history": taken.Add(-200 * time.Hour),
		"that was never set": time.Unix(0, 0), "a century ahead": taken.AddDate(100, 0, 0),
	} {
		noted, served := s.Incarnation, s.Incarnation
		for range 100 {
			d := declare(s, noted, now)
			if d.Incarnation <= served || d.warning == "" {
				t.Fatalf("after history %d, a clock %s declares %+v", served, why, d)
			}
			noted = d.toNote
			if served, _ = wire.IncarnationAfter(d.Incarnation, now); d.toNote == d.Incarnation {
				served = d.Incarnation // the clock has numbered it, and the nodes wait for theirs to pass it
			}
		}
	}
}

func TestARestoreIsNumberedAboveTheHistoryOfItsList(t *testing.T) {
	d := newDesk(t)
	host := d.backedUpAndGone()
	list := wire.Revocations{Format: wire.Format, Authority: must(config.Load(d.file("node1.json"))).AuthorityDigest(), Time: time.Now().Add(time.Hour)}
	list.AuditEntries, list.Ancestors = 100, []wire.AuditPoint{{AuditEntries: 99}}
	list.Incarnation, _ = wire.IncarnationAt(list.Time, 0)
	ensure(config.WriteJSON(d.file("list.json"), list))
	d.restoreAbove(list.Incarnation, "setup2", "--revocations list.json --authority authority.json "+host)

	list.Incarnation = math.MaxUint32
	ensure(config.WriteJSON(d.file("list.json"), list))
	d.fails("restore --backup monday --revocations list.json --authority authority.json --dir setup3 "+host, "no history can follow")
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

func TestAnOverrideIsNotedForLaterRestoresAndNumberedAboveAnEarlierOne(t *testing.T) {
	d := newDesk(t)
	nodes, authority := d.foundThree(), d.file("authority.json")
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	ahead, _ := wire.IncarnationAt(time.Now().Add(time.Hour), 0)
	ensure(config.NoteIncarnation(authority, ahead))
	d.contains("the plan", d.overrideAt(1), "does not come after history")
	site := d.client("site.json")
	d.upload(site, 0, 0, 1)
	if noted, incarnation := must(config.LastIncarnation(authority)), must(site.Exchange(t.Context(), "xray")).Incarnation; noted != incarnation || incarnation <= ahead {
		t.Errorf("history %d has begun after %d, and the authority's file notes %d", incarnation, ahead, noted)
	}
}

// This is a limit (KNOWN-B12): the first restore had a clock that was ahead, and neither the second's files nor its clocks can show that.
func TestVersionsFallBehindAHistoryOfWhichNoRecordIsLeft(t *testing.T) {
	old := newDesk(t)
	host := old.backedUpAndGone()
	site := old.client("site.json")
	old.run("restore --backup monday --authority authority.json --dir setup2 --data-dir {name} " + host)

	var issued []wire.Receipt
	for _, clockAheadS := range []uint32{3600, 0} {
		d := anotherDesk(t)
		d.write("admin.json", old.read("setup2/admin.json"))
		d.write("node1.json", old.read("setup2/node1.json"))
		d.loseMemory(1)
		incarnation := must(config.Load(d.file("node1.json"))).Restore.Incarnation
		d.write("node1.json", strings.Replace(d.read("node1.json"), fmt.Sprint(incarnation), fmt.Sprint(incarnation+clockAheadS), 1))
		d.run("create --config node1.json --backup " + old.file("monday"))
		node := d.serve(1)
		d.run("open --timeout 2m")
		issued = append(issued, d.upload(site, 0, 0, uint64(2+len(issued))))
		end(node, syscall.SIGKILL)
	}
	if issued[1].Version >= issued[0].Version {
		t.Errorf("version %d follows %d, so the limit no longer holds, or the two histories share a number", issued[1].Version, issued[0].Version)
	}
}
