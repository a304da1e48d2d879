package compat

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

var drill = flag.Bool("drill", false, "run the whole upgrade of filled clusters, which takes some minutes")

// The old release fills a cluster. Each node is asked for all of that after each step, while sites of both releases upload.
func TestAFilledClusterKeepsEveryAnswerThroughAnUpgrade(t *testing.T) {
	if !*drill {
		t.Skip(`"make check-upgrade" runs it`)
	}
	for _, layout := range []struct {
		name  string
		nodes int
		init  []string
	}{{"three", 3, []string{"init"}}, {"zones", 6, []string{"init", "--zones", "3"}}} {
		t.Run(layout.name, func(t *testing.T) {
			c := newCluster(t, needReleases(t, level3), layout.nodes)
			c.found(layout.nodes, c.old, layout.init, c.old)
			c.enrolPythonSites()
			before := c.fill()
			unchanged := func(step string) {
				t.Log(step)
				c.expectAtEachNode(before)
			}
			installOnAll := func(program string) {
				for number := 1; number <= layout.nodes; number++ {
					c.install(number, program, []syscall.Signal{restart, crash, reboot}[number%3])
					unchanged(fmt.Sprintf("node%d runs %s", number, map[string]string{c.old: "the old release", c.new: "this release"}[program]))
				}
			}
			wipe := func(number int, program string) {
				c.wipe(number, program)
				c.awaitHealth()
				unchanged(fmt.Sprintf("node%d was wiped", number))
			}
			c.whileSitesUpload(func() {
				c.whilePythonSitesUpload(func() {
					wipe(2, c.new) // so that it gets everything from the old release
					installOnAll(c.new)
					wipe(1, c.old) // and the other way round
					installOnAll(c.old)
					installOnAll(c.new)
					c.finalizeWhileTheLeaderIsKilled()
					unchanged("it is finalized")
					wipe(3, c.new)
					c.install(1, c.new, crash)
					unchanged("node1 has crashed")
				})
			})
			c.expectAgreement()
		})
	}
}

// fill has the old release make an exchange with scores, an audit, mutes and an erasure, and gives what it then answers.
func (c *cluster) fill() recorded {
	command := func(line string) { c.run(c.old, strings.Fields(line)...) }
	c.run(must(python()), "fill.py", "labels")
	command("exchange create kept --classes a,b,c --shards 6 --items-per-shard 100 --window 100h --validation-labels kept.npy")
	require(c.t, os.Mkdir(filepath.Join(c.dir, "kept"), 0o700))
	for i := range 10 {
		kind := []string{"clinic", "hospital"}[i%2]
		command(fmt.Sprintf("site add %s-%d --exchange kept --kind %[1]s --region r%[2]d --out kept/%[1]s-%[2]d.json", kind, i))
	}
	command("exchange audit load kept audit.csv --unchecked")
	upload := func(seed string) string {
		return must(c.try([]string{"PYTHONPATH=" + c.oldPython}, must(python()), "fill.py", seed))
	}
	receipts := upload("1")
	command("site mute clinic-2 --exchange kept --class b")
	command("site withdraw clinic-4 --exchange kept --erase")
	require(c.t, os.Remove(filepath.Join(c.dir, "kept/clinic-4.json")))
	receipts += upload("2") + upload("3")

	n := &node{admin: must(client.New(c.admin(), client.Options{}))}
	defer n.admin.Close()
	eventually(c.t, func() error {
		if site := must(n.admin.Sites(bounded(c.t), "kept"))[0]; len(site.Mutes) < 3 {
			return fmt.Errorf("the audit has not muted %+v", site)
		}
		return nil
	})
	const x = "/v1/exchanges/kept"
	paths := []string{x + "/sites"}
	for line := range strings.Lines(receipts) {
		id, shard, number := strings.Fields(line)[0], strings.Fields(line)[1], strings.Fields(line)[2]
		version := x + "/shards/" + shard + "/versions/" + number
		paths = append(paths, x+"/receipts/"+id, x+"/receipts/"+id+"/content", version, version+"?labels=exact&list=true", x+"/shards/"+shard)
	}
	before, statuses := recorded{Answers: map[string]answer{}}, map[int]int{}
	for _, path := range slices.Compact(slices.Sorted(slices.Values(paths))) {
		before.Answers[path] = n.get(bounded(c.t), path)
		statuses[before.Answers[path].Status]++
	}
	c.t.Logf("the answers by status: %v", statuses)
	if statuses[http.StatusOK] < 250 || len(statuses) < 2 {
		c.t.Fatal("too few are there, or none has been erased")
	}
	return before
}

func (c *cluster) expectAtEachNode(before recorded) {
	c.t.Helper()
	for number := range c.nodes {
		n := &node{admin: must(client.New(must(config.LoadCredentials(c.adminAt(number))), client.Options{}))}
		n.expect(c.t, before, everything, "idle_s", "detail", "next")
		n.admin.Close()
	}
}

// The command is repeated as the guide says, and the kill comes later each time, until it has taken effect.
func (c *cluster) finalizeWhileTheLeaderIsKilled() {
	for delay := 20 * time.Millisecond; ; delay = delay * 3 / 2 {
		var status wire.Status
		require(c.t, json.Unmarshal([]byte(c.run(c.new, "status", "--json")), &status))
		if status.Level == wire.NewestLevel {
			break
		}
		if delay > 10*time.Second {
			c.t.Fatal("finalizing takes no effect")
		}
		leader := 1 + slices.IndexFunc(status.Nodes, func(n wire.NodeStatus) bool { return n.Name == status.Leader })
		said := make(chan error)
		go func() {
			_, err := c.try(nil, c.new, "upgrade", "finalize", "--timeout", "5s")
			said <- err
		}()
		time.Sleep(delay)
		c.stop(leader, crash)
		c.t.Logf("node%d was killed after %v, and finalizing gave: %v", leader, delay, <-said)
		c.start(leader, c.new)
		c.awaitHealth()
	}
	c.run(c.new, "upgrade", "finalize")
	c.expectUpgrade(wire.NewestLevel, false, false, slices.Repeat([]wire.Level{wire.NewestLevel}, len(c.nodes))...)
}

// whilePythonSitesUpload runs a client and an agent of each release.
func (c *cluster) whilePythonSitesUpload(operate func()) {
	command := func(line string) { c.run(c.old, strings.Fields(line)...) }
	command("exchange create busy --classes a,b,c --shards 2 --items-per-shard 400 --window 100h --validation-labels kept.npy")
	ctx, cancel := context.WithCancel(c.t.Context())
	var sites errgroup.Group
	defer func() {
		cancel()
		_ = sites.Wait() // the test has failed, or has their errors already
	}()
	stop := filepath.Join(c.dir, "stop")
	for name, folder := range map[string]string{"old": c.oldPython, "new": ""} {
		run := func(dir string, args ...string) (string, error) {
			cmd := exec.CommandContext(ctx, must(python()), args...)
			cmd.Dir, cmd.Env = dir, append(os.Environ(), "PYTHONPATH="+folder, "OPENBLAS_NUM_THREADS=1")
			out, err := cmd.CombinedOutput()
			if err != nil {
				err = fmt.Errorf("the %s release's %s: %w\n%s", name, args[0], err, out)
			}
			return string(out), err
		}
		command(fmt.Sprintf("site add %s --exchange busy --kind hospital --out %[1]s.json", name))
		sites.Go(func() error {
			out, err := run(c.dir, "steady.py", name+".json", folder)
			c.t.Logf("the %s client: %s", name, out)
			return err
		})

		box := filepath.Join(c.dir, name+"-agent")
		require(c.t, os.CopyFS(box, os.DirFS("testdata/sites")))
		require(c.t, os.CopyFS(filepath.Join(box, "reference"), os.DirFS(filepath.Join(c.dir, "reference"))))
		command(fmt.Sprintf("site add %s-agent --exchange xray --out %[1]s-agent/agent.json", name))
		sites.Go(func() error {
			var models uint64
			for _, err := os.Stat(stop); errors.Is(err, os.ErrNotExist); _, err = os.Stat(stop) {
				models++
				must(0, os.WriteFile(filepath.Join(box, "weights"), fmt.Append(nil, models), 0o600))
				if _, err := run(box, "agent.py", "run", "site.toml", "--once"); err != nil {
					return err
				}
				time.Sleep(2 * time.Second)
			}
			c.t.Logf("the %s agent: %d models", name, models)
			return c.checkReceipts(name+"-agent", 2*models)
		})
	}
	operate()
	require(c.t, os.WriteFile(stop, nil, 0o600))
	require(c.t, sites.Wait())
}

func (c *cluster) checkReceipts(name string, want uint64) error {
	admin := must(client.New(c.admin(), client.Options{}))
	defer admin.Close()
	sites, err := admin.Sites(bounded(c.t), "xray")
	if err == nil && !slices.ContainsFunc(sites, func(s wire.Site) bool { return s.Name == name && s.Receipts == want }) {
		err = fmt.Errorf("%s should have %d receipts: %+v", name, want, sites)
	}
	return err
}
