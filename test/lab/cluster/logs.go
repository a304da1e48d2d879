package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

const logEndLines = 60

// note adds a line to the node's log, so that its faults can be read among its reactions.
func (n *node) note(format string, args ...any) {
	if f, err := os.OpenFile(n.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		defer f.Close()
		fmt.Fprintf(f, "time=%s LAB %s\n", time.Now().Format("2006-01-02T15:04:05.000Z07:00"), fmt.Sprintf(format, args...))
	}
}

// logEnd is the last lines of the log, or the first of a panic or a race, whose last lines say little.
func (n *node) logEnd() string {
	log, _ := os.ReadFile(n.logFile())
	for _, opening := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: "} {
		if _, rest, found := strings.Cut(string(log), opening); found {
			lines := strings.SplitN(opening+rest, "\n", logEndLines+1)
			return strings.Join(lines[:len(lines)-1], "\n")
		}
	}
	return local.Tail(n.logFile(), logEndLines)
}

// SnapshotsRestored counts, by the nodes' logs, the times that one has caught up by a snapshot.
func (c *Cluster) SnapshotsRestored() int {
	count := 0
	for _, n := range c.all() {
		log, _ := os.ReadFile(n.logFile())
		count += strings.Count(string(log), "restored a snapshot")
	}
	return count
}

// Mismatches returns every line in which a node has ever logged that replicas differ.
func (c *Cluster) Mismatches() []string { return c.linesWith(replica.MismatchMessage) }

// Panics returns every line in which a node has ever logged a panic that it has survived.
func (c *Cluster) Panics() []string { return c.linesWith(panics.Message) }

func (c *Cluster) linesWith(message string) (lines []string) {
	for _, n := range c.all() {
		log, _ := os.ReadFile(n.logFile()) // a node that was never started has none
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, message) {
				lines = append(lines, strings.TrimSpace(line))
			}
		}
	}
	return lines
}

// SaveLogs copies each node's log to dir. Those of live nodes end with what each goroutine is doing now.
func (c *Cluster) SaveLogs(dir string) error {
	err := os.MkdirAll(dir, 0o755)
	for _, n := range c.all() {
		n.askForStacks()
		log, readErr := os.ReadFile(n.logFile())
		err = errors.Join(err, readErr, os.WriteFile(filepath.Join(dir, filepath.Base(n.logFile())), log, 0o644))
	}
	return err
}

func (n *node) askForStacks() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil || n.pauses > 0 {
		return
	}
	n.note("stacks")
	n.process.Signal(syscall.SIGUSR1)
	for range 20 {
		time.Sleep(50 * time.Millisecond)
		if strings.Contains(local.Tail(n.logFile(), 1), stacksEnd) {
			return
		}
	}
}
