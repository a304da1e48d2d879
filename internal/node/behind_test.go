package node_test

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// Two nodes that have both fallen behind may each ask the other for a shard's labels. If a job waited for the
// read that is under way at its node, the two reads would wait for each other until their jobs were given up.
func TestAJobDoesNotWaitForAReadThatWaitsForAPeer(t *testing.T) {
	t.Parallel()
	// A job that waits for the read is never in time. One that does not can still meet a machine that stalls for its whole second.
	// Each try has new nodes, since a node that has done one job does not look at the turn for the next.
	const tries = 4
	for range tries {
		if jobIsDoneBesideARead(t) {
			return
		}
	}
	t.Error("the second node's job was done only after the first node had given up on its own")
}

func jobIsDoneBesideARead(t *testing.T) bool {
	const sites = 300 // whose payloads are enough for a node that lacks them to be behind
	nodes := startNodes(t, 3, node.ListThresholds{SentAsChanges: sites, Followed: sites})
	c := newCrowd(nodes[0], sites, 2, wire.Shape{Classes: 1, Items: 2})
	c.upload(c.sites, 1, 7)
	c.upload(c.sites[:1], 2, 40)
	slices.SortFunc(nodes, func(a, b *testNode) int { return strings.Compare(a.Self.Name, b.Self.Name) })
	a, b := *c, *c
	a.testNode, b.testNode = nodes[0], nodes[1]
	withList := node.Query{Labels: wire.ExactLabels, List: true}
	a.mustRead(withList)
	b.mustRead(withList)

	// Only the third node has the next payloads of shard 1, and the others cannot store them.
	for _, n := range nodes[:2] {
		waitUntil(t, "the node has every payload so far", func() bool { return n.Payloads.Stats().Missing == 0 })
		n.syncs.shut()
	}
	records := c.appliedRecords()
	record := records[len(records)-1]
	upload := record.Uploads[0]
	record.Uploads = nil
	record.StampMs = c.Machine.Clock().Ms
	var items []payload.Item
	for i, site := range c.sites {
		content := wire.NewContent(1, []byte{1}, []byte{byte(i % 100), byte(100 + i/100)})
		items = append(items, payload.Item{Digest: content.Digest(), Group: 1, Data: content})
		upload.Site, upload.Serial, upload.Shard, upload.Revision, upload.Digest = site.ID, site.Serial, 1, 3, content.Digest()
		record.Uploads = append(record.Uploads, upload)
	}
	require(t, nodes[2].Payloads.Put(items, record.StampMs))
	c.commit(exchange.Command{Record: &record})
	c.recordWithoutPayload(c.sites[1:2], 4, 40) // a new version of shard 0, whose payload every node has already
	waitUntil(t, "each of the two would ask the other", func() bool {
		ofA, ofB := a.Copies.Keeper(0), b.Copies.Keeper(0)
		return ofA != nil && ofA.Name == b.Self.Name && ofB != nil && ofB.Name == a.Self.Name
	})

	b.readsForJobs.shut()
	var reading sync.WaitGroup
	defer reading.Wait()
	defer b.readsForJobs.open()
	readsBefore := a.readsForVersions.Load()
	reading.Go(func() {
		if _, err := a.read(withList); err != nil {
			t.Error(err)
		}
	})
	waitUntil(t, "the second node is doing the first one's job", b.readsForJobs.holdsSomeone)
	b.mustRead(withList)
	return a.readsForVersions.Load() == readsBefore
}
