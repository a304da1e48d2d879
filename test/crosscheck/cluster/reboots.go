package cluster

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

// rebootScenes announce a reboot as an init system would. They are played only when they are named.
var rebootScenes = map[string]func(*scene){
	"clean-reboot":         (*scene).cleanReboot,
	"clean-reboot-by-dead": (*scene).cleanRebootBesideDead,
	"trap-deposit":         (*scene).trapWithDeposit,
}

// shutDown tells nodes that their machines are going down, waits for them to end, and takes away their memory.
func (c *Cluster) shutDown(nodes []int) {
	c.signal(nodes, syscall.SIGUSR2)
	for _, n := range nodes {
		err := c.nodes[n].Wait()
		if err != nil {
			c.keep(fmt.Errorf("%s did not shut down cleanly: %w", nodeName(n), err))
		}
		c.nodes[n] = nil
	}
	c.inflict(nodes, reboot)
}

func (s *scene) awaitHealth() {
	_, err := AwaitHealth(context.Background(), s.Admin)
	s.keep(err)
}

func (s *scene) cleanReboot() {
	s.during(record.Fault{Down: s.victims}, func() {
		s.shutDown(s.victims)
		time.Sleep(short)
	})
	s.start(s.victims)
}

// cleanRebootBesideDead reboots each of the others in turn. The docs say that the cluster resumes a second or two after
// the node starts, so the majority is required from that moment on, with the usual 3 s to serve again.
func (s *scene) cleanRebootBesideDead() {
	s.kill(s.victims)
	s.hold(record.Fault{Down: s.victims}, short/2)
	for _, zone := range s.others {
		s.during(record.Fault{Name: fmt.Sprintf(": %v reboots", zone), Down: s.all(), NoMajority: true}, func() {
			s.shutDown(zone)
			time.Sleep(time.Second)
			s.start(zone)
		})
		s.hold(record.Fault{Name: ": after the reboot", Down: s.victims}, long)
	}
	s.start(s.victims)
}

// trapWithDeposit is the trap with a disk that was copied during a clean reboot, so that it matches the marker that was left
// with a victim. If the victim gave that marker out a second time, the two would serve without the newest receipts.
func (s *scene) trapWithDeposit() {
	forgetful := s.others[0]
	s.during(record.Fault{Name: ": a copy during a clean reboot", Down: s.all(), NoMajority: true}, func() {
		s.sever(forgetful, slices.Concat(s.others[1:]...), true, true) // so that only a victim can offer to hold the marker
		s.shutDown(forgetful)
		s.copyDisks(forgetful)
		s.keep(s.network.heal())
		s.start(forgetful)
	})
	time.Sleep(time.Second)
	s.awaitHealth()
	s.springTrap(rollbackReboot)
}
