package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/cli/local"
)

const notSaved = "in force, but not yet in the log backup, so a restore could undo it"

// foundWithLogBackup starts one node, with an exchange, the hospital a and a running follower. It also gives the node's HOST.
func (d desk) foundWithLogBackup() (node, follower *local.Process, host string) {
	address := must(local.Addresses(1))[0]
	host = address.Public + "," + address.Peer
	d.run("init --dir . --data-dir {name} " + host)
	d.run("create --config node1.json")
	node = d.serve(1)
	for _, line := range []string{"status --wait", smallExchange, "site add a --exchange x --out a.json --kind hospital", "user add nightly --role backup --out nightly.json"} {
		d.run(line + " --timeout 2m")
	}
	follower = d.start(followLogs, "follower.log")
	d.awaitLogBackup()
	return node, follower, host
}

// isUnconfirmed repeats a command that a busy machine has kept from acting within its short timeout.
func (d desk) isUnconfirmed(line string) {
	d.Helper()
	await(d.T, line, func() bool {
		_, stderr, err := d.try(line + " --timeout 2s")
		if err == nil {
			d.Fatalf("logitx %s has succeeded without the log backup", line)
		}
		return strings.Contains(stderr, notSaved)
	})
}

func TestACommandThatFindsItsWorkDoneStillWaitsForTheLogBackup(t *testing.T) {
	d := newDesk(t)
	_, follower, _ := d.foundWithLogBackup()
	end(follower, syscall.SIGKILL)
	d.write("sites.csv", "name,kind,region\na,clinic,north\nb,clinic,north\n")
	const importing = "site import sites.csv --exchange x --out-dir codes --invite 14d --update"
	await(t, "the import to be in force", func() bool { d.isUnconfirmed(importing); return exists(d.file("codes/b.txt")) })
	d.isUnconfirmed(importing)
	d.isUnconfirmed(importing)
	d.isUnconfirmed("upgrade finalize")
	for _, reading := range []string{
		importing + " --dry-run", "status", "audit-log", "exchange list", "exchange show x", "exchange lost x", "exchange quality x",
		"site list --exchange x", "reader list --exchange x", "user list", "upgrade status", "revocations --out list.json", "backup single",
	} {
		d.run(reading + " --timeout 2m")
	}
	d.start(followLogs, "follower.log")
	d.run(importing + " --timeout 2m")
}

func TestEveryCommandThatIsSaidToSaveNothingExists(t *testing.T) {
	for _, name := range savesNothing {
		if cmd, _, err := rootCommand().Find(strings.Fields(name)); err != nil || cmd.CommandPath() != "logitx "+name {
			t.Errorf("there is no command %q", name)
		}
	}
}

func TestAfterARestoreOnlyTheJobsTokenAndTheOpeningSucceedWithoutTheLogBackup(t *testing.T) {
	old := newDesk(t)
	node, follower, host := old.foundWithLogBackup()
	const patiently = " --timeout 2m"
	old.run("user add second --role admin --out second.json" + patiently)
	end(follower, syscall.SIGKILL)
	end(node, syscall.SIGKILL)

	d := anotherDesk(t)
	ensure(os.Rename(old.file("logs"), d.file("logs")))
	d.run("backup --replay logs out.backup")
	d.run(fmt.Sprintf("restore --dir . --data-dir {name} --backup out.backup --authority %s %s", old.file("authority.json"), host))
	d.run("create --config node1.json --backup out.backup")
	d.serve(1)
	d.run("status --wait" + patiently)
	d.isUnconfirmed("site revoke a --exchange x")
	d.isUnconfirmed("user revoke second")
	d.run("user rotate nightly --out nightly.json" + patiently)
	d.run("open" + patiently)
	d.isUnconfirmed("site revoke a --exchange x")

	d.start(followLogs, "follower.log")
	d.run("site revoke a --exchange x" + patiently)
	d.run("backup --replay logs --revocations list.json", "chain-000000002")
	d.contains("the list", d.read("list.json"), `"revoked": true`)
}

func TestASeriesOfBackupsIsNotBegunAgainInABareMountPoint(t *testing.T) {
	d := newDesk(t)
	d.foundWithLogBackup()
	const nightly = "backup volume/series --keep 2 --timeout 2m"
	d.run(nightly)
	ensure(os.Rename(d.file("volume"), d.file("away")))
	_, stderr, err := d.try(nightly)
	if err == nil || !strings.Contains(stderr, "its volume is not mounted") || exists(d.file("volume")) {
		t.Fatalf("with no volume it got %v: %s", err, stderr)
	}
	ensure(os.Rename(d.file("away"), d.file("volume")))
	d.run(nightly)

	ensure(os.RemoveAll(d.file("volume")))
	advice := strings.Fields(stderr)
	ensure(os.Remove(advice[len(advice)-1]))
	d.run(nightly)
}

func TestAfterARestoreOfTheFirstFullBackupCommandsWaitForTheLogBackup(t *testing.T) {
	old := newDesk(t)
	node, follower, host := old.foundWithLogBackup()
	end(follower, syscall.SIGKILL)
	end(node, syscall.SIGKILL)

	d, first := anotherDesk(t), old.file("logs/chain-000000001/full.backup")
	d.run(fmt.Sprintf("restore --dir . --data-dir {name} --backup %s --authority %s %s", first, old.file("authority.json"), host))
	d.run("create --config node1.json --backup " + first)
	d.serve(1)
	d.run("status --wait --timeout 2m")
	if _, _, err := d.try("site revoke a --exchange x"); err == nil {
		t.Error("the revocation has succeeded without the log backup")
	}
}
