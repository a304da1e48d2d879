package cluster

import (
	"fmt"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/test/lab/virtual"
)

// A node is one machine, through all the processes that it runs. Faults overlap, so it counts the reasons to be
// down or paused, and change makes the process agree with them.
type node struct {
	cluster *Cluster
	number  int
	address config.Address

	// disk is held by whoever changes the files of a node that is down.
	disk sync.Mutex

	mu            sync.Mutex
	downs, pauses int
	// starved counts the Starve and Steal faults that keep the process from running for now.
	starved int
	// quotas has the allowance of each Starve that is in force.
	quotas  []time.Duration
	process process
	// ended is what the earlier processes used.
	ended Usage
}

// Crash is a node's process ending when nothing should have ended it.
type Crash struct {
	Node int
	At   time.Time
	// Detail has the exit status and the end of the log.
	Detail string
}

func (n *node) dataDir() string    { return filepath.Join(n.cluster.dir, n.address.Name) }
func (n *node) undoDir() string    { return n.dataDir() + ".undo" }
func (n *node) logFile() string    { return n.dataDir() + ".log" }
func (n *node) configFile() string { return config.NodeFile(n.cluster.dir, n.address.Name) }

// change applies a change of reasons, and then kills, starts, pauses or resumes the process as they now say.
func (n *node) change(apply func()) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reap()
	apply()
	if n.downs > 0 {
		n.stop(syscall.SIGKILL)
		return nil
	}
	if n.process == nil {
		if err := n.start(); err != nil {
			return fmt.Errorf("starting %s: %w", n.address.Name, err)
		}
	}
	n.stopOrContinue()
	return nil
}

func (n *node) stopOrContinue() {
	if n.pauses > 0 || n.starved > 0 {
		n.process.Signal(syscall.SIGSTOP)
	} else {
		n.process.Signal(syscall.SIGCONT)
	}
}

func (n *node) start() (err error) {
	c := n.cluster
	l := launch{
		hooks: c.hooks, ConfigFile: n.configFile(), SwitchesFile: c.switchesFile(), UndoDir: n.undoDir(),
		ProfileDir: c.options.ProfileDir, SkipSyncsIn: c.options.SkipSyncsIn, KeepLogBytes: c.options.KeepLogBytes,
		SnapshotArchiveBytes: c.options.SnapshotArchiveBytes,
		ScrubEvery:           c.options.ScrubEvery,
		Lists:                c.options.Lists,
		SegmentBytes:         c.options.SegmentBytes, MarkerPlace: c.markerPlace(),
		Link: c.options.Link, Seed: c.options.Seed, DiskBytesPerS: c.options.DiskBytesPerS, DiskBytes: c.options.DiskBytes,
		DiskOperationsPerS: c.options.DiskOperationsPerS, CacheBytes: c.options.CacheBytes, MemoryBytes: c.options.MemoryBytes,
	}
	n.note("starting")
	trouble := &c.switches.trouble[n.number]
	trouble.SyncFailed.Store(false)
	start := startReal
	if virtual.Active() {
		start = startVirtual
	}
	if n.process, err = start(n, l); err != nil {
		return err
	}
	go func(done <-chan struct{}) {
		<-done
		n.mu.Lock()
		n.reap()
		// Stopping takes a while, so the fault that stopped it may have ended first.
		overdue := n.process == nil && n.mayStop() && trouble.FailingSyncs.Load() == 0
		n.mu.Unlock()
		if overdue {
			_ = n.change(func() {}) // a node that fails to start is never healthy, which is noticed
		}
	}(n.process.done())
	return nil
}

// mayStop is true of a process that has been given a failed sync, and so does right to stop by itself.
func (n *node) mayStop() bool { return n.cluster.switches.trouble[n.number].SyncFailed.Load() }

// reap notices a process that has ended by itself.
func (n *node) reap() {
	if n.process == nil || !hasEnded(n.process) {
		return
	}
	if !n.mayStop() {
		n.crashed()
	}
	n.ended.add(n.process.usage())
	n.process = nil
}

func (n *node) crashed() {
	crash := Crash{n.number, time.Now(), fmt.Sprintf("%s ended (%v):\n%s", n.address.Name, n.process.exitError(), n.logEnd())}
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	n.cluster.crashes = append(n.cluster.crashes, crash)
}

func (n *node) stop(signal syscall.Signal) {
	if n.process == nil {
		return
	}
	n.ended.add(Usage{PeakRSSBytes: n.process.usage().PeakRSSBytes})
	n.process.Signal(signal)
	n.process.Signal(syscall.SIGCONT)
	select {
	case <-n.process.done():
	case <-time.After(10 * time.Second):
		n.process.Signal(syscall.SIGKILL)
		<-n.process.done()
	}
	n.ended.add(n.process.usage())
	if n.process.Failed() && !n.mayStop() {
		n.crashed()
	}
	n.process = nil
}

// shutdownTimeout is how long a machine that is going down waits for its node to stop.
const shutdownTimeout = 6 * time.Second

// announceShutdown gives the process time to stop by itself. It repeats the signal, which one that is starting may miss.
func (n *node) announceShutdown() {
	if n.process == nil || n.pauses > 0 {
		return
	}
	n.process.Signal(syscall.SIGCONT) // a Starve cannot wake it while the lock is held
	timeout := time.After(shutdownTimeout)
	for {
		n.process.Signal(server.GoingDownSignal)
		select {
		case <-n.process.done():
			return
		case <-timeout:
			return
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// retire ends the node for good.
func (n *node) retire() {
	n.change(func() {
		n.downs++
		if n.cluster.options.ProfileDir != "" {
			n.stop(syscall.SIGTERM)
		}
	})
}

// live is true of a process that can answer.
func (n *node) live() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process != nil && !hasEnded(n.process) && n.pauses == 0
}

// Running reports whether a node has a process, paused or not.
func (c *Cluster) Running(number int) bool {
	n := c.all()[number-1]
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reap()
	return n.process != nil
}

// Crashes lists the processes that have ended unexpectedly. Such a node stays down until a fault next touches it.
func (c *Cluster) Crashes() []Crash {
	c.mu.Lock()
	defer c.mu.Unlock()
	return append([]Crash(nil), c.crashes...)
}
