package compat

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

func (c *cluster) cutPower(numbers ...int) {
	for _, number := range numbers {
		c.stop(number, crash)
		require(c.t, os.RemoveAll(c.config(number).MarkerDir))
	}
}

func TestAMixedClusterTakesAVouchAndItsNodesCanGoBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, needReleases(t, level2), 3)
	c.found(3, c.old, []string{"init"}, c.old)
	c.install(1, c.new, restart)
	c.install(3, c.new, reboot)

	c.cutPower(1, 2, 3)
	for number, program := range []string{c.new, c.old, c.new} {
		c.start(number+1, program)
	}
	c.awaitHealth()

	c.cutPower(3, 1)
	c.start(1, c.new)
	c.run(c.new, "node", "vouch", "node1", "--confirm")
	eventually(t, func() error {
		log, err := c.try(nil, c.old, "audit-log")
		if err == nil && !strings.Contains(log, "that the disk of node1 was not restored") {
			err = os.ErrNotExist
		}
		return err
	})
	c.start(3, c.old)
	c.install(1, c.old, crash)
	c.expectAgreement()
}

func TestASoleNodeNeedsNoOperatorForGoingBackAndForth(t *testing.T) {
	forEachLevel(t, func(t *testing.T, commit string) {
		c := newCluster(t, needReleases(t, commit), 1)
		c.found(1, c.old, []string{"init"}, c.old)
		for _, program := range []string{c.new, c.old, c.new} {
			c.cutPower(1)
			c.start(1, program)
			c.awaitHealth()
		}
	})
}

// The old release notes no holder, and leaves the anchor as it was.
func TestAVouchAsksAboutADepositThatTheOldReleaseMade(t *testing.T) {
	t.Parallel()
	c := newCluster(t, needReleases(t, level0), 3)
	c.found(3, c.old, []string{"init"}, c.old)
	c.install(1, c.new, restart)
	time.Sleep(2 * time.Second) // for an anchor that names no holder
	c.install(1, c.old, restart)
	c.stop(1, reboot)
	log := string(must(os.ReadFile(c.logFile(1))))
	holder := 2
	if strings.Contains(log, `"holder":"node3"`) {
		holder = 3
	}
	c.stop(holder, crash)
	c.start(1, c.new)
	stopped := fmt.Sprint("node", holder)
	c.expectRefusal("--stopped "+stopped, c.new, "node", "vouch", "node1", "--confirm")
	c.run(c.new, "node", "vouch", "node1", "--stopped", stopped, "--confirm")
	c.start(holder, c.old)
	c.expectAgreement()
}
