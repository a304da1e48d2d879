package compat

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/wire"
)

// cluster is run as an operator runs one, by commands, with a release of its own for each node.
type cluster struct {
	releases
	t     *testing.T
	dir   string
	hosts []string
	nodes map[int]*local.Process // from 1
}

func newCluster(t *testing.T, r releases, hosts int) *cluster {
	c := &cluster{releases: r, t: t, dir: t.TempDir(), nodes: map[int]*local.Process{}}
	for _, a := range must(local.Addresses(hosts)) {
		c.hosts = append(c.hosts, strings.TrimPrefix(a.Public, "https://")+","+a.Peer)
	}
	t.Cleanup(func() {
		for number, p := range c.nodes {
			_ = p.Kill() // it may have ended
			<-p.Done
			require(t, os.RemoveAll(c.config(number).MarkerDir))
			if strings.Contains(string(must(os.ReadFile(c.logFile(number)))), panics.Message) {
				t.Errorf("node%d has panicked", number)
			}
			if t.Failed() {
				t.Logf("the log of node%d ends with:\n%s", number, local.Tail(c.logFile(number), 12))
			}
		}
	})
	return c
}

// found has one release write the founders' files, by init or restore, and another create their disks and run them.
func (c *cluster) found(founders int, writer string, declare []string, creator string, create ...string) {
	c.run(writer, append(append(declare, "--dir", ".", "--data-dir", c.dataDirs()), c.hosts[:founders]...)...)
	for number := 1; number <= founders; number++ {
		c.run(creator, append([]string{"create", "--config", c.file(number)}, create...)...)
	}
	for number := 1; number <= founders; number++ {
		c.start(number, creator)
	}
	c.awaitHealth()
}

func (c *cluster) dataDirs() string               { return filepath.Join(c.dir, "data/{name}") }
func (c *cluster) file(number int) string         { return config.NodeFile(c.dir, fmt.Sprint("node", number)) }
func (c *cluster) logFile(number int) string      { return c.file(number) + ".log" }
func (c *cluster) config(number int) *config.Node { return must(config.Load(c.file(number))) }

func (c *cluster) admin() wire.Credentials {
	return must(config.LoadCredentials(filepath.Join(c.dir, "admin.json")))
}

// adminAt gives a file of credentials that reach only one of the founders.
func (c *cluster) adminAt(number int) string {
	alone, file := c.admin(), filepath.Join(c.dir, "alone.json")
	alone.Addresses = alone.Addresses[number-1 : number]
	require(c.t, config.WriteJSON(file, alone))
	return file
}

// try gives the standard output, or with an error, the standard error.
func (c *cluster) try(env []string, program string, args ...string) (string, error) {
	var stderr strings.Builder
	cmd := exec.CommandContext(bounded(c.t), program, args...)
	cmd.Dir, cmd.Stderr = c.dir, &stderr
	cmd.Env = append(append(os.Environ(), "LOGITX_CREDENTIALS="+filepath.Join(c.dir, "admin.json")), env...)
	out, err := cmd.Output()
	if err != nil {
		return stderr.String(), fmt.Errorf("%s: %w\n%s%s", cmd, err, out, &stderr)
	}
	return string(out), nil
}

func (c *cluster) run(program string, args ...string) string {
	c.t.Helper()
	out, err := c.try(nil, program, args...)
	require(c.t, err)
	return out
}

func (c *cluster) start(number int, program string) {
	c.nodes[number] = must(local.Start(exec.Command(program, "serve", "--config", c.file(number)), c.logFile(number)))
}

// The ways in which a node is stopped.
const (
	restart = syscall.SIGTERM
	crash   = syscall.SIGKILL
	reboot  = syscall.SIGUSR2 // which also empties the memory that has its marker
)

func (c *cluster) stop(number int, how syscall.Signal) {
	c.t.Helper()
	if err := c.nodes[number].Signal(how); err != nil {
		c.t.Fatalf("node%d had stopped by itself", number)
	}
	<-c.nodes[number].Done
	if how == reboot {
		require(c.t, os.RemoveAll(c.config(number).MarkerDir))
	}
}

// install gives a node another release, as the guide says.
func (c *cluster) install(number int, program string, how syscall.Signal) {
	c.t.Helper()
	c.stop(number, how)
	c.start(number, program)
	c.awaitHealth()
}

// wipe has a node come back with an empty disk.
func (c *cluster) wipe(number int, program string) {
	c.stop(number, crash)
	require(c.t, os.RemoveAll(c.config(number).DataDir))
	c.start(number, program)
}

func (c *cluster) awaitHealth() {
	c.t.Helper()
	c.run(c.new, "status", "--wait", "--timeout", "90s")
}

func (c *cluster) expectUpgrade(level wire.Level, canFinalize, canGoBack bool, newestLevels ...wire.Level) {
	c.t.Helper()
	eventually(c.t, func() error { // on a busy machine a node can miss a poll
		var u wire.Upgrade
		require(c.t, json.Unmarshal([]byte(c.run(c.new, "upgrade", "status", "--json")), &u))
		right := u.Level == level && u.CanFinalize == canFinalize && u.CanGoBack == canGoBack && len(u.Nodes) == len(newestLevels)
		for i := 0; right && i < len(u.Nodes); i++ {
			right = u.Nodes[i].NewestLevel == newestLevels[i] && (u.Nodes[i].Release == "") == (newestLevels[i] == 0)
		}
		if !right {
			return fmt.Errorf("the upgrade stands at %+v", u)
		}
		return nil
	})
}

func (c *cluster) expectRefusal(words string, program string, args ...string) {
	c.t.Helper()
	if out, err := c.try(nil, program, args...); err == nil || !strings.Contains(out, words) {
		c.t.Fatalf("%v was not refused with %q: %s", args, words, out)
	}
}

// expectAgreement has each node recompute every version, and wants none to have seen another hash than its own.
func (c *cluster) expectAgreement() {
	c.t.Helper()
	for i := range c.admin().Addresses {
		c.run(c.new, "verify", "--credentials", c.adminAt(i+1))
	}
	c.awaitHealth()
	for number := range c.nodes {
		for line := range strings.Lines(string(must(os.ReadFile(c.logFile(number))))) {
			if strings.Contains(line, replica.MismatchMessage) {
				c.t.Errorf("node%d: %s", number, line)
			}
		}
	}
}
