package replicate

import (
	"context"
	"testing"
	"time"
)

func TestAReadOfAPayloadThatNoPeerGivesLeavesAHungDiskWhenItsContextEnds(t *testing.T) {
	nodes, disks := startOnSeekingDisks(t, 1)
	items := newItems(1, 100)
	must(t, nodes[0].store.Put(items, 1))
	disks[0].arm <- struct{}{}
	defer func() { <-disks[0].arm }()

	inContact, cutOff := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- nodes[0].ViewFromPeers(inContact, items, []int{0}, func(int, []byte) {}) }()
	eventually(t, "the read hangs", func() bool { return disks[0].count(0) > 0 })
	cutOff()
	select {
	case err := <-result:
		if err == nil {
			t.Error("the read has succeeded")
		}
	case <-time.After(20 * time.Second):
		t.Error("the read waits for as long as the disk hangs")
	}
}
