package cluster

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

// backUp copies the disks of some nodes, if the harm needs that, and lets the copies grow old.
func (s *scene) backUp(nodes []int, h harm) {
	if h.old {
		s.during(record.Fault{Name: ": paused for a copy", Down: nodes}, func() { s.copyDisks(nodes) })
		time.Sleep(time.Second)
		_, err := AwaitHealth(context.Background(), s.Admin)
		s.keep(err)
	}
}

func (s *scene) crash(h harm) {
	s.backUp(s.victims, h)
	s.kill(s.victims)
	// A node that is back before the others have missed it is the harder case.
	s.hold(record.Fault{Down: s.victims}, []time.Duration{0, short}[s.random.IntN(2)])
	s.inflict(s.victims, h)
	s.start(s.victims)
}

func (s *scene) pause(d time.Duration) {
	s.signal(s.victims, syscall.SIGSTOP)
	s.hold(record.Fault{Down: s.victims}, d)
	s.signal(s.victims, syscall.SIGCONT)
}

func (s *scene) sever(nodes, from []int, out, in bool) {
	if out {
		s.keep(s.network.drop(nodes, from, ""))
	}
	if in {
		s.keep(s.network.drop(from, nodes, ""))
	}
}

func (s *scene) cut(out, in bool) {
	s.sever(s.victims, s.rest, out, in)
	s.hold(record.Fault{CutOff: s.victims}, long)
	s.keep(s.network.heal())
}

// flap lets the victims be heard just often enough to be taken for alive. Each pause is a fault, and may cost a failover.
func (s *scene) flap() {
	for range 10 {
		s.pause(time.Duration(300+s.random.IntN(600)) * time.Millisecond)
		time.Sleep(20 * time.Millisecond)
	}
}

// crawl starves the victims of processor time, in pauses too short for an election. The others could do without them all along.
func (s *scene) crawl() {
	s.during(record.Fault{Down: s.all()}, func() {
		for range 25 {
			s.signal(s.victims, syscall.SIGSTOP)
			time.Sleep(350 * time.Millisecond)
			s.signal(s.victims, syscall.SIGCONT)
			time.Sleep(20 * time.Millisecond)
		}
	})
}

// loosen breaks only some links. A majority is left, but which nodes it has is the cluster's choice.
func (s *scene) loosen(from, to []int, only string) {
	s.keep(s.network.drop(from, to, only))
	s.hold(record.Fault{Down: s.all()}, long)
	s.keep(s.network.heal())
}

// slowCommits makes every commit slow, and then quick again,
// which the ledger's clock must not turn into a short retention or short generations.
func (s *scene) slowCommits() {
	s.during(record.Fault{Down: s.all(), NoMajority: true}, func() {
		for range 3 {
			for range 3 {
				s.signal(s.rest, syscall.SIGSTOP)
				time.Sleep(450 * time.Millisecond)
				s.signal(s.rest, syscall.SIGCONT)
				time.Sleep(50 * time.Millisecond)
			}
			time.Sleep(time.Second)
		}
	})
}

func (s *scene) blackout() {
	s.during(record.Fault{Down: s.all(), NoMajority: true}, func() {
		s.kill(s.all())
		s.inflict(s.all(), reboot)
		s.start(s.rest)
		time.Sleep(time.Second)
		s.start(s.victims)
	})
}

// restartBesideDead must need no operator: the majority serves again while the victims are still dead.
func (s *scene) restartBesideDead() {
	s.kill(s.victims)
	s.hold(record.Fault{Down: s.victims}, short/2)
	s.during(record.Fault{Name: ": a restart", Down: s.all(), NoMajority: true}, func() {
		s.kill(s.others[0])
		s.start(s.others[0])
		time.Sleep(short / 2)
	})
	s.hold(record.Fault{Name: ": after the restart", Down: s.victims}, short)
	s.start(s.victims)
}

// trap leaves receipts on a bare majority. One of it forgets them and the others freeze, just as those who never had them return.
func (s *scene) trap(h harm) {
	s.backUp(s.others[0], h)
	s.springTrap(h)
}

// springTrap is the trap once the old disk, if the harm needs one, has been copied.
func (s *scene) springTrap(h harm) {
	forgetful, frozen := s.others[0], slices.Concat(s.others[1:]...)
	s.sever(s.victims, s.rest, true, true)
	s.hold(record.Fault{CutOff: s.victims}, short)
	s.during(record.Fault{Name: ": the others freeze", Down: s.all(), NoMajority: true}, func() {
		s.signal(frozen, syscall.SIGSTOP)
		s.kill(forgetful)
		s.inflict(forgetful, h)
		s.keep(s.network.heal())
		s.start(forgetful)
	})
	s.hold(record.Fault{Name: fmt.Sprintf(": %v back with %s", forgetful, h.name), Down: frozen, CutOff: slices.Concat(s.victims, forgetful), NoMajority: true}, long)
	s.signal(frozen, syscall.SIGCONT)
}

// relay wipes each zone as soon as the cluster says that it is healthy again, until no first copy of anything is left.
func (s *scene) relay() {
	for _, zone := range s.zones {
		s.kill(zone)
		s.during(record.Fault{Name: fmt.Sprintf(": %v wiped", zone), Down: zone}, func() { s.inflict(zone, wipeReboot) })
		s.start(zone)
		_, err := AwaitHealth(context.Background(), s.Admin)
		if s.keep(err); err != nil {
			return
		}
	}
	time.Sleep(long) // for readers to ask for what was there before
}

// storm strikes any zone or part of one, several times a second, without waiting for anything. Only the victims lose their disks.
func (s *scene) storm() {
	s.during(record.Fault{Down: s.all(), NoMajority: true}, func() {
		for range 24 {
			zone := s.zones[s.random.IntN(len(s.zones))]
			zone = zone[s.random.IntN(len(zone)):]
			switch s.random.IntN(6) {
			case 0, 1:
				harms := []harm{restart, reboot}
				if slices.Contains(s.victims, zone[0]) {
					harms = append(harms, wipe, wipeReboot)
				}
				s.kill(zone)
				s.inflict(zone, harms[s.random.IntN(len(harms))])
				s.start(zone)
			case 2:
				s.signal(zone, syscall.SIGSTOP)
			case 3:
				s.sever(zone, s.zones[s.random.IntN(len(s.zones))], true, false)
			default:
				s.signal(s.all(), syscall.SIGCONT)
				s.keep(s.network.heal())
			}
			time.Sleep(time.Duration(s.random.IntN(900)) * time.Millisecond)
		}
		s.signal(s.all(), syscall.SIGCONT)
		s.keep(s.network.heal())
	})
}

// plantedRollback does what docs/design/fence.md says that the fence cannot see. Receipts are lost, and the judge must say so.
func (s *scene) plantedRollback() {
	s.during(record.Fault{Down: s.all(), NoMajority: true}, func() {
		s.copyDisks(s.all())
		time.Sleep(short)
		s.kill(s.all())
		s.inflict(s.all(), rollbackReboot)
		s.start(s.all())
	})
}
