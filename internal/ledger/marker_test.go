package ledger_test

import "testing"

// systemd's RemoveIPC does this to /dev/shm when the last session of the node's user ends.
func TestAMarkerThatIsDeletedUnderARunningNodeIsWrittenAgain(t *testing.T) {
	c := newCluster(t, 3, 0)
	c.settle()
	c.nodes[2].powerCut()
	n := c.nodes[0]
	c.must(n.disk.RemoveAll("/witness"))
	c.until("the marker is back", func() bool {
		info, err := n.disk.Stat("/witness/witness")
		return err == nil && info.Size() > 0
	})
	n.write(10)
	n.kill()
	n.start()
	c.settle() // without its marker, the node would wait for the dead one
}
