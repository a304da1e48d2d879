package workload

import (
	"fmt"
	"strconv"
	"time"
)

// Event is a fault that begins At, counted from the start of the clock, and lasts For.
type Event struct {
	At     time.Duration `toml:"at"`
	Do     Action        `toml:"do"`
	Target Target        `toml:"target"`
	For    time.Duration `toml:"for"`
	// Age is how far a Rollback goes back.
	Age time.Duration `toml:"age"`
	// By is the delay of Slow, or the signed shift of Skew.
	By time.Duration `toml:"by"`
	// Kbit is the speed of Throttle, each way.
	Kbit float64 `toml:"kbit"`
	// Cores is the processor time that Starve leaves.
	Cores float64 `toml:"cores"`
	// Percent is the share of the time that Steal takes.
	Percent int `toml:"percent"`
	// Peer is whose packets a Cut drops: a number, or All. A BlackHole without one drops large packets both ways.
	Peer Target `toml:"peer"`
}

// Action is what an event does.
type Action string

// The actions. Outage befalls sites, Rollback sites or nodes, and the others nodes.
const (
	Outage    Action = "outage"
	Rollback  Action = "rollback"
	Kill      Action = "kill"
	Powercut  Action = "powercut"
	Reboot    Action = "reboot"
	Pause     Action = "pause"
	Isolate   Action = "isolate"
	Cut       Action = "cut"
	BlackHole Action = "blackhole"
	Slow      Action = "slow"
	Throttle  Action = "throttle"
	Starve    Action = "starve"
	Steal     Action = "steal"
	Skew      Action = "skew"
	Wipe      Action = "wipe"
)

// Target is a site group's name, one of the words below, or a node's number from 1 in decimal.
type Target string

// The words that stand for nodes.
const (
	Leader   Target = "leader"
	Random   Target = "random"
	Minority Target = "minority"
	All      Target = "all"
)

// Node is the target for the node with this number, from 1.
func Node(number int) Target { return Target(strconv.Itoa(number)) }

// Number returns the node's number from 1, or 0 if the target is not a number.
func (t Target) Number() int {
	n, _ := strconv.Atoi(string(t))
	return n
}

// UnmarshalTOML takes a string or a number.
func (t *Target) UnmarshalTOML(value any) error {
	switch v := value.(type) {
	case string:
		*t = Target(v)
	case int64:
		*t = Node(int(v))
	default:
		return fmt.Errorf("%v is neither a name nor a node's number", value)
	}
	return nil
}

// OnSites says whether e befalls a site group, not nodes.
func (w *Workload) OnSites(e Event) bool {
	return e.Do == Outage || e.Do == Rollback && w.Group(string(e.Target)) >= 0
}

// NodeEvents returns the events that befall nodes.
func (w *Workload) NodeEvents() []Event {
	var events []Event
	for _, e := range w.Events {
		if !w.OnSites(e) {
			events = append(events, e)
		}
	}
	return events
}
