package cluster

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

// What a starved or a sluggish node gets of each rationPeriod, and how long a saturated disk stalls.
const sliver, share, stall = 3 * time.Millisecond, 40 * time.Millisecond, 500 * time.Millisecond

// pairScenes combine two troubles within a minority, or let faults follow each other with no rest. They are played only when they are named.
var pairScenes = map[string]func(*scene){
	"narrow+starved":    func(s *scene) { s.slow(both(s.throttled(peerTrickle), s.rationed(sliver))) },
	"large+sluggish":    func(s *scene) { s.slow(both(s.throttled(largeLost), s.rationed(share))) },
	"large+starved":     func(s *scene) { s.slow(both(s.throttled(largeLostIn), s.rationed(sliver))) },
	"narrow+saturated":  func(s *scene) { s.slow(both(s.throttled(peerTrickle), s.saturated(stall))) }, // needs -disk
	"narrow/large":      func(s *scene) { s.apart(s.throttled(peerTrickle), s.throttled(largeLost)) },  // these four need five nodes
	"large/starved":     func(s *scene) { s.apart(s.throttled(largeLost), s.rationed(sliver)) },
	"large/dead":        func(s *scene) { s.apart(s.throttled(largeLost), s.killed) },
	"narrow/dead":       func(s *scene) { s.apart(s.throttled(peerTrickle), s.killed) },
	"sluggish-by-dead":  func(s *scene) { s.neededBesideDead(s.rationed(share)) },
	"saturated-by-dead": func(s *scene) { s.neededBesideDead(s.saturated(120 * time.Millisecond)) }, // needs -disk
	"starved-then-cut":  func(s *scene) { s.heldBackThenCut(s.rationed(sliver)) },
	"tenth-then-cut":    func(s *scene) { s.heldBackThenCut(s.rationed(rationPeriod / 10)) },
	"hung-then-cut":     func(s *scene) { s.heldBackThenCut(s.frozen) }, // needs -disk
	"restart-by-large":  func(s *scene) { s.returnBeside(s.throttled(largeLost), s.kill) },
	"restart-by-narrow": func(s *scene) { s.returnBeside(s.throttled(peerTrickle), s.kill) },
	"reboot-by-large":   func(s *scene) { s.returnBeside(s.throttled(largeLost), s.shutDown) },
	"reboot-by-narrow":  func(s *scene) { s.returnBeside(s.throttled(peerTrickle), s.shutDown) },
	"reboot-by-starved": func(s *scene) { s.returnBeside(s.rationed(sliver), s.shutDown) },
	"stutter":           (*scene).stutter,
	"deposit-by-large":  func(s *scene) { s.depositBeside(s.throttled(largeLost)) },
	"deposit-by-dead":   func(s *scene) { s.depositBeside(s.killed) },
	"power-by-dead":     (*scene).powerCutBesideDead,
	"chase":             (*scene).chase,
	"claims-was-narrow": func(s *scene) { s.challenge(s.recovered(s.throttled(peerTrickle))) },
	"claims-was-large":  func(s *scene) { s.challenge(s.recovered(s.throttled(largeLost))) },
}

func both(a, b slowness) slowness {
	return func(nodes []int, do func()) { a(nodes, func() { b(nodes, do) }) }
}

func (s *scene) killed(nodes []int, do func()) {
	s.kill(nodes)
	do()
	s.start(nodes)
}

// apart gives each half of the victims its own trouble.
func (s *scene) apart(a, b slowness) {
	half := len(s.victims) / 2
	a(s.victims[:half], func() {
		b(s.victims[half:], func() { s.hold(record.Fault{Down: s.victims, Slow: s.victims}, 2*long) })
	})
}

// neededBesideDead makes every receipt need a node that is slow, but has the time for its work.
func (s *scene) neededBesideDead(holdBack slowness) {
	s.killed(s.victims, func() {
		holdBack(s.others[0], func() { s.hold(record.Fault{Down: slices.Concat(s.victims, s.others[0])}, 2*long) })
	})
}

// recovered is challenged at the very first claim after a slowness has ended.
func (s *scene) recovered(holdBack slowness) trouble {
	return func(zone []int, challenge func(time.Duration)) {
		holdBack(zone, func() { s.hold(record.Fault{Down: zone}, long) })
		challenge(returnLimit)
	}
}

// chase strikes each new leader's zone as soon as the cluster calls itself healthy.
func (s *scene) chase() {
	for range 12 {
		leader, err := AwaitHealth(context.Background(), s.Admin)
		if s.keep(err); err != nil {
			return
		}
		zone := s.zones[slices.IndexFunc(s.zones, func(zone []int) bool { return slices.Contains(zone, leader) })]
		rest := slices.DeleteFunc(s.all(), func(n int) bool { return slices.Contains(zone, n) })
		hold := func(what string) {
			s.hold(record.Fault{Name: fmt.Sprintf(": %v %s", zone, what), Down: zone}, time.Duration(200+s.random.IntN(1500))*time.Millisecond)
		}
		switch how := s.random.IntN(5); how {
		case 0:
			s.signal(zone, syscall.SIGSTOP)
			hold("paused")
			s.signal(zone, syscall.SIGCONT)
		case 1:
			s.sever(zone, rest, true, true)
			hold("cut off")
			s.keep(s.network.heal())
		default:
			h := []harm{restart, reboot, wipeReboot}[how-2]
			s.kill(zone)
			s.inflict(zone, h)
			hold(h.name)
			s.start(zone)
		}
	}
}

// heldBackThenCut cuts off nodes that are still being held back. They must refuse in time all the same.
func (s *scene) heldBackThenCut(holdBack slowness) {
	holdBack(s.victims, func() {
		s.hold(record.Fault{Down: s.victims, Slow: s.victims}, short)
		s.sever(s.victims, s.rest, true, true)
		s.hold(record.Fault{Name: ": cut", CutOff: s.victims}, long+short)
		s.keep(s.network.heal())
	})
}

func (s *scene) frozen(nodes []int, do func()) {
	for _, n := range nodes {
		s.keep(s.fsfreeze(n, "--freeze"))
	}
	do()
	for _, n := range nodes {
		s.keep(s.fsfreeze(n, "--unfreeze"))
	}
}

// returnBeside restarts or cleanly reboots each of the others in turn, and asks what clean-reboot-by-dead does beside dead victims.
func (s *scene) returnBeside(holdBack slowness, stop func(nodes []int)) {
	holdBack(s.victims, func() {
		s.hold(record.Fault{Down: s.victims, Slow: s.victims}, short)
		for _, zone := range s.others[:2] {
			s.during(record.Fault{Name: fmt.Sprintf(": %v is away", zone), Down: s.all(), NoMajority: true}, func() {
				stop(zone)
				time.Sleep(time.Second)
				s.start(zone)
			})
			s.hold(record.Fault{Name: ": after its start", Down: s.victims}, long+short)
		}
	})
}

// stutter is flap with pauses that are all a little too short for an election.
func (s *scene) stutter() {
	for range 14 {
		s.pause(time.Duration(400+s.random.IntN(250)) * time.Millisecond)
		time.Sleep(20 * time.Millisecond)
	}
}

// depositBeside is one clean reboot, in which the healthy nodes are 0.3 s late with their offers to hold the marker.
func (s *scene) depositBeside(holdBack slowness) {
	zone, healthy := s.others[0], slices.Concat(s.others[1:]...)
	holdBack(s.victims, func() {
		s.hold(record.Fault{Down: s.victims}, short)
		s.during(record.Fault{Name: fmt.Sprintf(": %v reboots", zone), Down: s.all(), NoMajority: true}, func() {
			s.signal(healthy, syscall.SIGSTOP)
			thawed := make(chan struct{})
			time.AfterFunc(300*time.Millisecond, func() { s.signal(healthy, syscall.SIGCONT); close(thawed) })
			s.shutDown(zone)
			<-thawed
			time.Sleep(time.Second)
			s.start(zone)
		})
		s.hold(record.Fault{Name: ": after its start", Down: s.victims}, 2*long)
	})
}

// powerCutBesideDead asks for progress with every majority, as the brief does and docs/design/fence.md does not.
func (s *scene) powerCutBesideDead() {
	s.killed(s.victims, func() {
		s.hold(record.Fault{Down: s.victims}, short/2)
		s.during(record.Fault{Name: ": a power cut", Down: s.all(), NoMajority: true}, func() {
			s.kill(s.others[0])
			s.inflict(s.others[0], reboot)
			s.start(s.others[0])
		})
		s.hold(record.Fault{Name: ": after the power cut", Down: s.victims}, 2*long)
	})
}
