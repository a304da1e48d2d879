package compat

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/check"
	"github.com/lanternway/logitx/test/lab/history"
	"github.com/lanternway/logitx/test/lab/load"
	"github.com/lanternway/logitx/test/lab/workload"
)

// It lasts for as long as the operator takes.
const underLoad = `
name = "upgrade"
seed = 1
duration = "10m"

[exchange]
shards = 24
items_per_shard = 50
classes = 4
generation = "1s"
staleness_bound = 6
prefill = 6
values = "realistic"
validation_items = 100

[[sites]]
name = "hospitals"
count = 4
rate = 10.0
resend = 0.1

[[sites]]
name = "clinics"
count = 16
rate = 3.0
lag = [0, 8]
resend = 0.1
invalid = 0.01

[[readers]]
count = 2
rate = 20.0
`

func TestAClusterIsUpgradedTakenBackAndFinalizedWhileSitesUpload(t *testing.T) {
	forServingReleases(t, func(t *testing.T, commit string) {
		r := needReleases(t, commit)
		c := newCluster(t, r, 3)
		c.found(3, c.old, []string{"init"}, c.old)
		c.enrolPythonSites()
		c.expectReceipts(c.oldPython)
		old, newest := r.oldLevel, wire.NewestLevel
		c.expectUpgrade(old, false, false, old, old, old)

		c.whileSitesUpload(func() {
			c.install(3, c.new, restart)
			c.expectUpgrade(old, false, true, old, old, newest)
			c.install(2, c.new, crash)
			c.expectRefusal(fmt.Sprint("node1 knows only level ", r.oldLevel), c.new, "upgrade", "finalize")
			c.install(1, c.new, reboot)
			c.expectUpgrade(old, true, true, newest, newest, newest)
			c.administer("first")

			c.install(1, c.old, restart)
			c.install(2, c.old, reboot)
			c.install(3, c.old, crash)
			c.expectUpgrade(old, false, false, old, old, old)
			c.expectReceipts(c.oldPython)

			for number := 1; number <= 3; number++ {
				c.install(number, c.new, restart)
			}
			c.run(c.new, "upgrade", "finalize")
			c.expectUpgrade(newest, false, false, newest, newest, newest)
			c.expectReceipts(c.oldPython)
			c.install(1, c.new, crash)
			c.administer("second")
		})
		c.expectReceipts("") // the same sites, once they are upgraded too
		c.expectAgreement()
	})
}

func TestFoundersThatDifferentReleasesCreateAgree(t *testing.T) {
	forServingReleases(t, func(t *testing.T, commit string) {
		r := needReleases(t, commit)
		found := func(declare []string, create ...string) *cluster {
			c := newCluster(t, r, 3)
			c.run(c.old, slices.Concat(declare, []string{"--dir", ".", "--data-dir", c.dataDirs()}, c.hosts)...)
			programs := []string{c.new, c.old, c.new}
			for i, program := range programs {
				c.run(program, append([]string{"create", "--config", c.file(i + 1)}, create...)...)
			}
			for i, program := range programs {
				c.start(i+1, program)
			}
			c.awaitHealth()
			return c
		}
		first := found([]string{"init"})
		first.enrolPythonSites()
		first.expectReceipts("")
		first.expectAgreement()
		backup := filepath.Join(first.dir, "backup")
		first.run(r.new, "backup", backup)

		restored := found([]string{"restore", "--backup", backup, "--new-authority"}, "--backup", backup)
		time.Sleep(time.Second) // the states are compared four times a second
		restored.expectAgreement()
	})
}

func TestTheReleaseThatDeclaresARestoreDecidesItsLevel(t *testing.T) {
	forEachLevel(t, func(t *testing.T, commit string) {
		r := needReleases(t, commit)
		first := newCluster(t, r, 1)
		first.found(1, r.old, []string{"init"}, r.old)
		backup := filepath.Join(first.dir, "backup")
		first.run(r.old, "backup", backup)
		for writer, level := range map[string]wire.Level{r.old: r.oldLevel, r.new: wire.NewestLevel} {
			c := newCluster(t, r, 1)
			c.found(1, writer, []string{"restore", "--backup", backup, "--new-authority"}, r.new, "--backup", backup)
			c.expectUpgrade(level, level == r.oldLevel, level == r.oldLevel, wire.NewestLevel)
		}
	})
}

func TestOldSitesGetReceiptsFromANewCluster(t *testing.T) {
	forServingReleases(t, func(t *testing.T, commit string) {
		r := needReleases(t, commit)
		c := newCluster(t, r, 1)
		c.found(1, c.new, []string{"init"}, c.new)
		c.expectUpgrade(wire.NewestLevel, false, false, wire.NewestLevel)
		c.enrolPythonSitesBy(c.new)
		c.expectReceipts(c.oldPython)
		c.expectReceipts(c.oldPython)
	})
}

// The log of a restored cluster does not reach back to its start, so a node with an empty disk needs a snapshot.
func TestReleasesCatchEachOtherUpUntilTheUpgradeIsFinalized(t *testing.T) {
	forServingReleases(t, func(t *testing.T, commit string) {
		r := needReleases(t, commit)
		first := newCluster(t, r, 1)
		first.found(1, r.old, []string{"init"}, r.new) // the file decides the level, so the old release can take over
		first.enrolPythonSites()
		first.expectReceipts("")
		first.install(1, r.old, restart)
		first.install(1, r.new, restart)
		backup := filepath.Join(first.dir, "backup")
		first.run(r.new, "backup", backup)
		first.stop(1, restart)

		c := newCluster(t, r, 4)
		c.found(3, r.old, []string{"restore", "--backup", backup, "--new-authority"}, r.old, "--backup", backup)
		c.wipe(3, c.new)
		c.awaitHealth()
		c.install(2, c.new, restart)
		c.install(1, c.new, restart)
		c.wipe(3, c.old)
		c.awaitHealth()
		c.install(3, c.new, restart)

		// A member without a vote counts too, and so does one that says nothing.
		c.run(c.new, "node", "add", "node4", c.hosts[3], "--dir", ".", "--data-dir", c.dataDirs())
		c.expectFinalizationRefused("node4 does not answer")
		c.start(4, c.old)
		c.awaitHealth()
		c.expectFinalizationRefused(fmt.Sprint("node4 knows only level ", r.oldLevel))
		c.install(4, c.new, restart)
		c.run(c.new, "upgrade", "finalize")
		c.run(c.new, "upgrade", "finalize")
		if n := strings.Count(c.run(c.new, "audit-log"), "finalized"); n != 1 {
			t.Errorf("the audit log has %d finalizations", n)
		}

		c.stop(3, restart)
		c.start(3, c.old)
		c.expectStopped(3)
		c.start(3, c.new)
		c.awaitHealth()

		c.wipe(4, c.old)
		eventually(t, func() error {
			if out := c.run(c.new, "status"); !c.nodes[4].Ended() && !strings.Contains(out, fmt.Sprint("node4 knows only level ", r.oldLevel)) {
				return errors.New(out)
			}
			return nil
		})
		_ = c.nodes[4].Kill() // it may have stopped
		<-c.nodes[4].Done
		c.start(4, c.new)
		c.awaitHealth()
		c.expectAgreement()
	})
}

func (c *cluster) expectFinalizationRefused(words string) {
	c.t.Helper()
	admin := must(client.New(c.admin(), client.Options{}))
	defer admin.Close()
	if err := admin.Finalize(bounded(c.t), wire.NewestLevel); !wire.IsRefusal(err, wire.Unsafe) || !strings.Contains(err.Error(), words) {
		c.t.Fatalf("finalizing was not refused with %q: %v", words, err)
	}
}

// expectStopped wants a node to end by itself, and to name the remedy.
func (c *cluster) expectStopped(number int) {
	c.t.Helper()
	select {
	case <-c.nodes[number].Done:
	case <-time.After(timeout):
		c.t.Fatalf("node%d goes on", number)
	}
	remedy := regexp.MustCompile("run that release|run the (release|version of logitx) that wrote it|install a later release")
	if last := local.Tail(c.logFile(number), 40); !remedy.MatchString(last) {
		c.t.Fatalf("node%d has ended with:\n%s", number, last)
	}
}

// administer makes this release propose the commands that the old one has too.
func (c *cluster) administer(name string) {
	c.t.Helper()
	for _, command := range []string{
		"exchange create X --classes a,b,c --shards 2 --items-per-shard 4",
		"exchange replace-validation X --set spring --validation-labels labels.npy",
		"exchange set X --site-quota 50MB --forbid-fixed-models",
		"site add ann --exchange X --out X-ann.json --kind hospital --region north",
		"site cap ann --exchange X --positives 2",
		"site quota ann --exchange X --size 30MB",
		"site rotate ann --exchange X --out X-ann-again.json",
		"site withdraw ann --exchange X --erase",
		"site revoke ann --exchange X",
		"reader add bob --exchange X --out X-bob.json",
		"backup X.backup",
		"site add cai --exchange X --out X-cai.json --kind hospital",
		"site mute cai --exchange X --class b",
		"site set cai --exchange X --region east",
		"site invite cai --exchange X",
		"exchange set X --add-class d --shards 3 --staleness-bound 4",
		"user add X --role viewer --out X-user.json",
		"user rotate X --out X-user.json",
		"user revoke X",
		"exchange delete X --confirm",
		"revocations --out X.revocations",
	} {
		c.run(c.new, strings.Fields(strings.ReplaceAll(command, "X", name))...)
	}
	c.expectReceipts(c.oldPython)
}

// whileSitesUpload records what clients send and get while the operator works, and checks the record.
func (c *cluster) whileSitesUpload(operate func()) {
	admin := must(client.New(c.admin(), client.Options{}))
	defer admin.Close()
	l, err := load.New(c.t.Context(), must(workload.Parse(underLoad)), admin, load.Options{Exchange: "load"})
	require(c.t, err)
	defer l.Close()
	require(c.t, l.Prefill(c.t.Context()))

	ctx, stop := context.WithCancel(c.t.Context())
	defer stop()
	started, ended := make(chan struct{}), make(chan error, 1)
	go func() { ended <- l.Run(ctx, func(context.Context, time.Time) { close(started) }) }()
	<-started
	operate()
	operated := l.Recorder().Now()
	const drain = 5 * time.Second // P4 allows 3 s after a failure, and the last is over
	time.Sleep(drain)
	stop()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		c.t.Fatalf("the load has ended by itself: %v", err)
	}
	require(c.t, l.Sweep(bounded(c.t)))

	record := l.Recorder().Record()
	verdict := check.Check(record)
	c.t.Logf("in %v: %d receipts, and %d versions recomputed", operated.Round(time.Second), verdict.Receipts, verdict.VersionsChecked)
	if len(verdict.Violations) > 0 || verdict.Receipts == 0 || verdict.VersionsChecked == 0 {
		c.t.Errorf("the checker has found: %v", verdict.Violations)
	}
	missed := map[history.Upload]bool{}
	for _, u := range verdict.Missed {
		missed[u] = true
	}
	for _, shard := range record.Shards {
		for _, attempt := range shard.Attempts {
			if missed[attempt.Upload] && attempt.Sent < operated {
				c.t.Fatalf("an upload never got its answer: %+v", attempt)
			}
		}
	}
}

func (c *cluster) enrolPythonSites() { c.enrolPythonSitesBy(c.old) }

// enrolPythonSitesBy has a release's command set up a site that uses the client, and one that runs the agent.
func (c *cluster) enrolPythonSitesBy(program string) {
	require(c.t, os.CopyFS(c.dir, os.DirFS("testdata/sites")))
	c.run(must(python()), "set_up.py")
	for _, command := range []string{
		"exchange create xray --classes a,b,c --shards 2 --items-per-shard 4",
		"exchange replace-validation xray --set spring --validation-labels labels.npy",
		"manifest build reference --items-per-shard 4 --validation validation",
		"manifest pin reference --exchange xray",
		"site add client --exchange xray --out client.json --kind hospital",
		"site add agent --exchange xray --out agent.json",
	} {
		c.run(program, strings.Fields(command)...)
	}
}

// expectReceipts has both of those sites send a new model, with the package in a folder, or else with this release's.
func (c *cluster) expectReceipts(packageIn string) {
	c.t.Helper()
	receipts := func() (counts [2]uint64) {
		admin := must(client.New(c.admin(), client.Options{}))
		defer admin.Close()
		for i, site := range must(admin.Sites(bounded(c.t), "xray")) {
			counts[i] = site.Receipts
		}
		return counts
	}
	before := receipts()
	require(c.t, os.WriteFile(filepath.Join(c.dir, "weights"), fmt.Append(nil, before[1]), 0o600))
	for _, args := range [][]string{{"client.py", packageIn}, {"agent.py", "run", "site.toml", "--once"}} {
		_, err := c.try([]string{"PYTHONPATH=" + packageIn}, must(python()), args...)
		require(c.t, err)
	}
	if after := receipts(); after != [2]uint64{before[0] + 2, before[1] + 2} {
		c.t.Fatalf("the sites' receipts have gone from %v to %v", before, after)
	}
}

// With zones a node has others make its labels, and an override puts commands in the log that nothing else does.
func TestTheOldReleaseFollowsWhatThisOneDoesToTheMembers(t *testing.T) {
	forServingReleases(t, func(t *testing.T, commit string) {
		r := needReleases(t, commit)
		c := newCluster(t, r, 6)
		c.found(6, c.old, []string{"init", "--zones", "3"}, c.old)
		c.enrolPythonSites()
		for _, number := range []int{1, 5, 3} {
			c.install(number, c.new, restart)
		}
		c.expectReceipts(c.oldPython)
		c.expectAgreement()
		c.run(c.new, "admin", "rotate")
		c.run(c.new, "renew", "--dir", ".", c.file(1))

		// Two zones are lost. node4 is away meanwhile, so that it has no entry which node1 lacks.
		c.stop(4, restart)
		c.run(c.new, "audit-log", "--credentials", c.adminAt(1))
		for _, number := range []int{2, 3, 5, 6} {
			c.stop(number, crash)
			require(t, os.RemoveAll(c.config(number).DataDir))
		}
		c.start(4, c.old)
		eventually(t, func() error {
			var status wire.Status
			require(t, json.Unmarshal([]byte(c.run(c.new, "status", "--json", "--credentials", c.adminAt(1))), &status))
			if node4 := status.Nodes[3]; node4.State == wire.NodeUnreachable {
				return errors.New(node4.Why) // its uploads would be given up
			}
			_, err := c.try(nil, c.new, "node", "override", "node1", "--confirm")
			return err
		})
		c.stop(1, restart)
		for _, number := range []int{1, 2, 3, 5, 6} {
			c.start(number, c.old)
		}
		c.awaitHealth()
		if r.oldLevel >= wire.Level3 {
			c.run(c.new, "open")
		}
		c.expectReceipts("")
		c.run(c.new, "verify")
	})
}
