package main

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

// The survivor was down while node4 was added. Its file names node4, and its ledger does not.
func TestTheSurvivorOfAnOverrideServesAfterARebootThoughItsFileNamesALaterNode(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"removed", "running"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			d := anotherDesk(t)
			nodes, site := d.foundThree(), d.client("site.json")
			d.upload(site, 0, 0, 1)
			end(nodes[0], syscall.SIGKILL)
			fourth := d.place("add", 4)
			await(t, "node4 to follow", func() bool { return strings.Contains(d.read("node4.log"), "is sound") })
			end(nodes[1], syscall.SIGKILL)
			end(nodes[2], syscall.SIGKILL)
			end(fourth, syscall.SIGKILL)
			survivor := d.serve(1)
			d.overrideAt(1)
			d.run("node remove node2")
			d.run("node remove node3")
			if how == "removed" {
				d.run("node remove node4") // as status advises
			} else {
				d.serve(4)
			}
			d.upload(site, 0, 1, 1)

			d.reboot(1, survivor)
			served := within(20*time.Second, func() bool {
				_, err := d.uploadAt(site, 0, 2, 1)
				return err == nil
			})
			if !served {
				t.Errorf("no receipt in 20 s after a clean reboot:\n%s", d.summary())
			}
		})
	}
}
