package cluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

// moreScenes are played only when they are named. At the usual rates no log is ever trimmed and no state is flushed,
// so "trim" and the "snapshot" scenes first fill the log with large commands.
var moreScenes = map[string]func(*scene){
	"trim":            func(s *scene) { s.pump(s.all()) },
	"snapshot":        func(s *scene) { s.snapshot(func() {}) },
	"snapshot-kill":   func(s *scene) { s.snapshot(func() { s.stumble(s.victims) }) },
	"snapshot-sender": func(s *scene) { s.snapshot(func() { s.stumble(s.all()) }) },
	"term":            (*scene).term,
	"crash-loop":      func(s *scene) { s.crashLoop(reboot) },
	"wipe-loop":       func(s *scene) { s.crashLoop(wipeReboot) },
	"resets":          (*scene).resets,
	"ring":            (*scene).ring,
	"mayhem":          func(s *scene) { s.mayhem(50) },
	"mayhem-members":  (*scene).mayhemOfMembers,
}

var pumped int

// pump puts 110 MB into the log, which is trimmed from 96 MB on. No time limit applies meanwhile.
func (s *scene) pump(at []int) {
	s.during(record.Fault{Name: ": the log is filled", Down: s.all(), NoMajority: true}, func() {
		ctx, cancel := context.WithTimeout(context.Background(), 150*time.Second)
		defer cancel()
		labels := make([]byte, 1<<20)
		for i := range labels {
			labels[i] = byte(rand.IntN(2))
		}
		ask := func(method, path string, body api.Object) {
			s.keep(s.Admin.Insist(ctx, 0, func(n int) error { return s.Admin.JSON(at[n%len(at)], method, path, body, nil) }))
		}
		if pumped == 0 {
			ask("POST", "/v1/exchanges", api.Object{"name": "pump", "classes": []string{"a"}, "shards": 1, "items_per_shard": 1})
		}
		for range 80 {
			pumped++
			ask("PUT", "/v1/exchanges/pump/validation", api.Object{"name": fmt.Sprint("set", pumped), "labels": labels})
		}
		time.Sleep(2 * time.Second)
	})
}

// snapshot leaves the victims so far behind that they need a snapshot.
func (s *scene) snapshot(meanwhile func()) {
	paused := s.random.IntN(2) == 0
	if paused {
		s.signal(s.victims, syscall.SIGSTOP)
	} else {
		s.kill(s.victims)
	}
	s.hold(record.Fault{Down: s.victims}, short/2)
	s.pump(s.rest)
	s.during(record.Fault{Name: ": catching up", Down: s.all(), NoMajority: true}, func() {
		if paused {
			s.signal(s.victims, syscall.SIGCONT)
		} else {
			s.start(s.victims)
		}
		meanwhile()
		s.awaitHealth()
	})
}

// fell kills nodes, and takes their unsynced writes if they have disks of their own.
func (s *scene) fell(nodes []int) {
	if _, err := os.Stat(s.path(0, ".disk")); err == nil && s.random.IntN(2) == 0 {
		s.cutPower(nodes)
	} else {
		s.kill(nodes)
	}
}

func (s *scene) stumble(nodes []int) {
	for range 6 {
		time.Sleep(time.Duration(100+s.random.IntN(700)) * time.Millisecond)
		n := []int{nodes[s.random.IntN(len(nodes))]}
		s.fell(n)
		s.start(n)
	}
}

// term stops the victims as an init system would.
func (s *scene) term() {
	s.during(record.Fault{Down: s.victims}, func() {
		s.signal(s.victims, syscall.SIGTERM)
		for _, n := range s.victims {
			s.keep(s.nodes[n].Wait())
			s.nodes[n] = nil
		}
		time.Sleep(short)
	})
	s.start(s.victims)
}

// crashLoop has the victims ask for readmission again and again, and each time that voids the records under way.
func (s *scene) crashLoop(h harm) {
	s.kill(s.victims)
	s.during(record.Fault{Down: s.victims}, func() {
		for range 20 {
			s.inflict(s.victims, h)
			s.start(s.victims)
			time.Sleep(time.Duration(100+s.random.IntN(500)) * time.Millisecond)
			s.kill(s.victims)
		}
	})
	s.start(s.victims)
}

// resets breaks the victims' connections to their peers several times a second.
func (s *scene) resets() {
	s.during(record.Fault{Down: s.victims}, func() {
		for range 25 {
			for _, n := range s.victims {
				_ = s.network.command(n, "ss", "-K", "-t", "sport = :7444 or dport = :7444").Run()
			}
			time.Sleep(time.Duration(50+s.random.IntN(400)) * time.Millisecond)
		}
	})
}

// ring breaks random links, but leaves those within the rest, which must so go on.
func (s *scene) ring() {
	for range 3 {
		for _, v := range s.victims {
			for _, n := range s.all() {
				if n != v {
					s.sever([]int{v}, []int{n}, s.random.IntN(3) == 0, s.random.IntN(3) == 0)
				}
			}
		}
		s.hold(record.Fault{Down: s.all()}, short)
		s.keep(s.network.heal())
	}
}

// mayhem is a storm with clean reboots, power cuts, nodes that stay down, and old copies of the victims' disks or of their folders.
func (s *scene) mayhem(steps int) {
	s.during(record.Fault{Down: s.all(), NoMajority: true}, func() {
		copied := map[int]bool{}
		var story []string
		for range steps {
			zone := s.zones[s.random.IntN(len(s.zones))]
			n := zone[s.random.IntN(len(zone))]
			one, victim, what := []int{n}, slices.Contains(s.victims, n), s.random.IntN(12)
			story = append(story, fmt.Sprint(what, "@", n))
			switch running := s.nodes[n] != nil; {
			case !running:
				if victim && what < 8 {
					h := []harm{wipe, wipeReboot, {wipe: true, part: "/payloads"}, {wipe: true, part: "/ledger"}}[what%4]
					if copied[n] {
						h = []harm{rollback, rollbackReboot, {wipe: true, old: true, part: "/state"}, {wipe: true, old: true, part: "/ledger"}}[what%4]
						if _, err := os.Stat(s.path(n, "/old"+h.part)); err != nil {
							h = wipe
						}
						copied[n] = false
					}
					_ = os.MkdirAll(s.path(n, "/data"), 0o700)
					s.inflict(one, h)
				}
				s.start(one)
			case what < 3:
				s.fell(one)
			case what < 5:
				s.signal(one, syscall.SIGCONT)
				s.signal(one, []syscall.Signal{syscall.SIGUSR2, syscall.SIGTERM}[what-3])
				_ = s.nodes[n].Wait() // one that has only just started may not handle the signal yet
				s.nodes[n] = nil
				if s.random.IntN(2) == 0 {
					s.inflict(one, reboot)
				}
			case what == 5:
				s.signal(one, syscall.SIGSTOP)
			case what == 6:
				s.sever(one, s.zones[s.random.IntN(len(s.zones))], true, s.random.IntN(2) == 0)
			case what == 7 && victim:
				if _, err := os.Stat(s.path(n, "/data/ledger")); err == nil {
					s.copyDisks(one)
					copied[n] = true
				}
			case what == 8:
				s.startAll()
			default:
				s.signal(s.all(), syscall.SIGCONT)
				s.keep(s.network.heal())
			}
			time.Sleep(time.Duration(s.random.IntN(900)) * time.Millisecond)
		}
		fmt.Println("mayhem:", strings.Join(story, " "))
		s.signal(s.all(), syscall.SIGCONT)
		s.keep(s.network.heal())
		s.startAll()
	})
}

func (s *scene) startAll() {
	for _, n := range s.all() {
		if s.nodes[n] == nil {
			s.start([]int{n})
		}
	}
}

// mayhemOfMembers removes a node and adds another, each in the midst of mayhem.
func (s *scene) mayhemOfMembers() {
	node, zone := s.victims[s.random.IntN(len(s.victims))], ""
	if len(s.zones) < len(s.nodes) {
		zone = fmt.Sprintf("@%c", 'a'+node%len(s.zones))
	}
	s.during(record.Fault{Down: s.all(), NoMajority: true}, func() {
		removed := make(chan error)
		go func() {
			var err error
			for range 200 {
				time.Sleep(300 * time.Millisecond)
				if err = run(s.binary, "node", "remove", nodeName(node), "--credentials", filepath.Join(s.dir, "admin.json")); err == nil {
					break
				}
			}
			removed <- err
		}()
		s.mayhem(20)
		s.keep(<-removed)
		s.awaitGone(node, s.rest[0])
		if s.Err != nil {
			return
		}
		s.enlist("add", node, zone)
		s.renew(node)
		s.mayhem(20)
	})
}
