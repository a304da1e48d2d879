package main

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/config/pki"
)

// overrideElsewhere leaves the set-up directory as if the command had been killed at the node's answer.
func (d desk) overrideElsewhere(name string) {
	direct := d.credentials("admin.json")
	direct.Addresses = append(direct.Addresses, must(config.Load(d.file("%s.json", name))).Self().Public)
	d.copySetUp("elsewhere")
	ensure(config.WriteJSON(d.file("elsewhere/admin.json"), direct))
	await(d.T, "the override", func() bool {
		_, _, err := d.try("node override " + name + " --confirm --config " + name + ".json --credentials elsewhere/admin.json")
		return err == nil
	})
	d.run("exchange list --timeout 2m --credentials elsewhere/admin.json")
}

// A restore notes an incarnation too, and so does a repeat that names another member.
func TestARepeatedOverrideReinstatesItsSurvivorThoughTheHistoryIsNoted(t *testing.T) {
	d := newDesk(t)
	d.onlyARemovedNodeRuns()
	d.overrideElsewhere("node3")
	ensure(config.NoteIncarnation(d.file("authority.json"), must(config.LastIncarnation(d.file("elsewhere/authority.json")))))
	refusing := d.read("node1.json")
	d.run("node override node3 --confirm", "only the files are written", "Done.")
	if pki.Succession(must(must(config.Load(d.file("node3.json"))).PublicCertificate()).Leaf) == 0 {
		t.Error("the survivor has no certificate that clients accept")
	}
	d.run("exchange list --timeout 2m")

	d.write("node1.json", refusing) // as if interrupted after the survivor's file
	d.run("node override node3 --confirm", "only the files are written")
	if revoked := must(config.Load(d.file("node1.json"))).SignedRetirements()["node3"]; revoked != 0 {
		t.Errorf("node1 tells clients that the certificates of node3 below %d have ended", revoked)
	}
	d.fails("node override node3 --confirm", "nothing to override")
}

func TestALateRepeatOfAnOverrideKeepsLaterReplacements(t *testing.T) {
	d := newDesk(t)
	for _, node := range d.foundThree()[1:] {
		end(node, syscall.SIGKILL)
	}
	d.overrideElsewhere("node1")
	d.run("node replace node2 " + unusedHost() + " --dir . --timeout 2m")
	d.run("node override node1 --confirm", "only the files are written")
	d.contains("what commands know to have ended", d.read("admin.json.ended"), "node2")
}

func TestNodesCanBeRemovedAfterAnOverrideWithAFileFromElsewhere(t *testing.T) {
	d := newDesk(t)
	for _, node := range d.foundThree()[1:] {
		end(node, syscall.SIGKILL)
	}
	d.copySetUp("safe")
	await(t, "the override", func() bool {
		_, _, err := d.try("node override node1 --confirm --config node1.json --dir safe")
		return err == nil
	})
	d.run("node remove node2 --dir safe --timeout 2m", "safe/node1.json has a new certificate")
	if copied := d.read("safe/node1.json"); strings.Contains(copied, must(config.Load(d.file("node1.json"))).DataDir) {
		t.Error("the copy's relative data directory has become one of the operator's machine")
	}
}

func TestAChangeFromAStaleSetUpNamesTheFileThatHasEnded(t *testing.T) {
	d := newDesk(t)
	end(d.foundThree()[2], syscall.SIGKILL)
	d.copySetUp("spare", "node1.json", "node2.json", "node3.json")
	d.run("node replace node3 " + unusedHost() + " --dir . --timeout 2m")
	for dir, stale := range map[string]bool{".": false, "spare": true} {
		stdout, stderr, err := d.try("node remove node9 --timeout 2m --dir " + dir)
		if err != nil || strings.Contains(stderr, "node3.json has ended") != stale || strings.Contains(stdout, "copy them out") == stale {
			t.Errorf("with --dir %s: %v\n%s%s", dir, err, stdout, stderr)
		}
	}
}

func TestAPromptRepeatFinishesAnOverride(t *testing.T) {
	d := newDesk(t)
	for _, node := range d.foundThree()[1:] {
		end(node, syscall.SIGKILL)
	}
	d.copySetUp("elsewhere", "admin.json", "node1.json")
	isBegun := func() bool { return strings.Contains(d.read("node1.log"), "the operator overrides") }
	await(t, "the override", func() bool {
		interrupted := d.start("node override node1 --confirm --credentials elsewhere/admin.json", "interrupted.log")
		await(t, "an outcome", func() bool { return isBegun() || d.read("interrupted.log") != "" })
		end(interrupted, syscall.SIGKILL)
		ensure(os.Remove(d.file("interrupted.log")))
		return isBegun()
	})
	await(t, "the repeat", func() bool {
		stdout, stderr, err := d.try("node override node1 --confirm")
		if strings.Contains(stdout+stderr, "does not come after history") {
			t.Fatal(stdout + stderr)
		}
		return err == nil
	})
}
