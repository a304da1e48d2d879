package cluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Kind is what a fault does.
type Kind string

const (
	// Kill is SIGKILL, and a restart when the fault ends. What was written stays, synced or not.
	Kill Kind = "kill"
	// PowerCut is a Kill that loses what was not synced, and a rollback marker that is in memory.
	PowerCut Kind = "powercut"
	// CleanReboot tells the node that its machine is going down, as an init system does, and waits until it has stopped.
	// Everything that it wrote stays, but a rollback marker in memory is lost. A paused node is killed instead.
	CleanReboot Kind = "reboot"
	// Wipe is a Kill that empties the disk, and Rollback one that puts it back as it was Age ago.
	Wipe     Kind = "wipe"
	Rollback Kind = "rollback"
	// Pause is SIGSTOP.
	Pause Kind = "pause"
	// Isolate silently drops all between its nodes and the others. A minority still reach each other.
	Isolate Kind = "isolate"
	// Cut silently drops what Peer sends to its nodes.
	Cut Kind = "cut"
	// BlackHole silently drops the large packets between its nodes and the others, as a path does whose MTU has shrunk.
	// With a Peer, it drops only those that the peer sends to its nodes.
	BlackHole Kind = "blackhole"
	// Slow makes each sync take By longer, and Skew shifts the wall clock By that much.
	Slow Kind = "slow"
	Skew Kind = "skew"
	// Throttle makes all of a node's traffic, with peers and with clients, share Kbit each way.
	Throttle Kind = "throttle"
	// Starve gives a node only so many Cores of processor time.
	Starve Kind = "starve"
	// Steal stops a node for Percent of every few tens of milliseconds, as the neighbours of a virtual machine do.
	Steal Kind = "steal"
	// Hang blocks every read, write and sync of the disk until the fault ends. The process goes on.
	Hang Kind = "hang"
	// FailSync fails every sync. A node that stops is started again when the fault ends.
	FailSync Kind = "failsync"
	// SkipSync plants the bug that a PowerCut must expose: files report a sync that was not done. See Options.SkipSyncsIn.
	SkipSync Kind = "skipsync"
	// FullDisk leaves only FreeBytes on the disk: by default 256 MiB, which is less than a node keeps in reserve.
	FullDisk Kind = "fulldisk"
	// FlipBit damages one bit of a file below In, for good.
	FlipBit Kind = "flipbit"
	// FailRead fails Percent of the reads of the files below In, or of all files. BadSector fails every read of one
	// sector of a file below In. Neither changes the data, and a node that starts meanwhile meets them too.
	FailRead  Kind = "failread"
	BadSector Kind = "badsector"
	// NoDescriptors fails every opening of a file in the node's data, as when the process has reached its limit.
	NoDescriptors Kind = "nodescriptors"
)

// The targets that are not a node's number.
const (
	// Leader is the live node that leads, or a random live one if none does within leaderTimeout.
	Leader = "leader"
	Random = "random"
	// Minority is as many random nodes as the cluster can lose, or all the nodes of as many zones.
	Minority = "minority"
	All      = "all"
)

// Several is the target for the nodes with these numbers, together.
func Several(numbers ...int) string {
	words := make([]string, len(numbers))
	for i, number := range numbers {
		words[i] = strconv.Itoa(number)
	}
	return strings.Join(words, ",")
}

const leaderTimeout = 5 * time.Second

// Fault is something that befalls nodes.
type Fault struct {
	// At and For place the fault in a plan.
	At     time.Duration `json:"at"`
	For    time.Duration `json:"for"`
	Do     Kind          `json:"do"`
	Target string        `json:"target"`

	// Peer is All or a number.
	Peer string        `json:"peer,omitempty"`
	By   time.Duration `json:"by,omitempty"`
	Age  time.Duration `json:"age,omitempty"`
	// Kbit is the speed of a Throttle, and Cores the allowance of a Starve.
	Kbit  float64 `json:"kbit,omitempty"`
	Cores float64 `json:"cores,omitempty"`
	// Total makes a PowerCut lose all that was not synced, where it would leave that to chance.
	Total bool `json:"total,omitempty"`
	// Reboot makes a Kill, Wipe or Rollback lose a rollback marker that is in memory, as a machine does that is restarted.
	Reboot    bool  `json:"reboot,omitempty"`
	FreeBytes int64 `json:"free_bytes,omitempty"`
	// In is a subdirectory of the node's data. The default is all of it for a Wipe or a FailRead, and otherwise that of the payloads.
	In string `json:"in,omitempty"`
	// Percent is 100 by default for a FailRead. A Steal needs one from 1 to 99.
	Percent int `json:"percent,omitempty"`
}

// hooksFor returns the hooks that a cluster's plan needs.
func hooksFor(o Options) hooks {
	h := hooks{Record: o.AllFaults, Trouble: o.AllFaults, Silence: o.AllFaults, Clock: o.AllFaults, Throttle: o.AllFaults}
	for _, f := range o.Plan {
		h.MaxAge = max(h.MaxAge, f.Age)
		if hook := h.of(f.Do); hook != nil {
			*hook = true
		}
	}
	return h
}

// of returns the hook that a kind needs, if any.
func (h *hooks) of(kind Kind) *bool {
	switch kind {
	case PowerCut, Rollback:
		return &h.Record
	case Slow, Hang, FailSync, SkipSync, FullDisk, FailRead, BadSector, NoDescriptors:
		return &h.Trouble
	case Isolate, Cut, BlackHole:
		return &h.Silence
	case Skew:
		return &h.Clock
	case Throttle:
		return &h.Throttle
	}
	return nil
}

// pick turns a target into nodes.
func (c *Cluster) pick(ctx context.Context, target string, random *rand.Rand) ([]*node, error) {
	nodes := c.all()
	numbers := strings.Split(target, ",")
	named := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !slices.Contains(numbers, strconv.Itoa(n.number)) })
	if len(named) == len(numbers) {
		return named, nil
	}
	shuffled := slices.Clone(nodes)
	random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	switch target {
	case All:
		return nodes, nil
	case Random:
		return shuffled[:1], nil
	case Minority:
		if zones := c.options.Zones; zones > 0 {
			lost := random.Perm(zones)[:zones/2]
			return slices.DeleteFunc(nodes, func(n *node) bool { return !slices.Contains(lost, (n.number-1)%zones) }), nil
		}
		return shuffled[:(len(nodes)-1)/2], nil
	case Leader:
		asking, cancel := context.WithTimeout(ctx, leaderTimeout)
		defer cancel()
		if leader, err := c.Leader(asking); err == nil {
			return c.all()[leader-1 : leader], nil
		}
		if i := slices.IndexFunc(shuffled, (*node).live); i >= 0 {
			return shuffled[i : i+1], ctx.Err()
		}
		return nil, ctx.Err()
	}
	return nil, fmt.Errorf("%q is not leader, random, minority, all, or a number from 1 to %d", target, len(nodes))
}
