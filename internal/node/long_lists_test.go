package node_test

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// A node keeps what it has worked out for a shard with a long list, and moves it on by what has changed. These tests
// look only at what its reads give, so that they hold however that is done.

const (
	crowdExchange   = "crowd"
	validationItems = 20
	regions         = 16
	// longList is the default length from which a list is long.
	longList = 1024
)

var oneValue = wire.Shape{Classes: 1, Items: 1}

// crowd is an exchange in which every site uploads every shard.
type crowd struct {
	*testNode
	shape  wire.Shape
	shards uint32
	sites  []exchange.Principal
}

// newCrowd enrols so many clinics, spread over the regions. Each one's name is its token.
func newCrowd(n *testNode, sites int, shards uint32, shape wire.Shape) *crowd {
	c := &crowd{testNode: n, shape: shape, shards: shards}
	settings := wire.Settings{Name: crowdExchange, Shards: shards, ItemsPerShard: uint32(shape.Items)}
	for class := range shape.Classes {
		settings.Classes = append(settings.Classes, fmt.Sprint("c", class))
	}
	labels := slices.Repeat([]byte{0, 1}, shape.Classes*validationItems/2)
	n.administer("", exchange.AdminOp{Create: &wire.NewExchange{Settings: settings, ValidationLabels: labels}})
	list := make([]wire.Enrolment, sites)
	for i := range list {
		name := fmt.Sprint("site", i)
		list[i] = wire.Enrolment{Name: name, TokenHash: wire.HashToken(name), Region: fmt.Sprint("region", i%regions)}
	}
	n.administer(crowdExchange, exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: list}})
	for _, site := range list {
		p, _ := n.Known(site.TokenHash)
		c.sites = append(c.sites, p)
	}
	return c
}

func (c *crowd) contentOf(value byte) wire.Content {
	return wire.NewContent(1, bytes.Repeat([]byte{1}, c.shape.Classes), bytes.Repeat([]byte{value}, c.shape.Values()))
}

// upload has some sites send one value for every item of every shard, and waits for the receipts.
func (c *crowd) upload(sites []exchange.Principal, revision uint64, value byte) {
	const atOnce = 4096
	content := c.contentOf(value)
	for some := range slices.Chunk(sites, max(atOnce/int(c.shards), 1)) {
		var sent []sentFrame
		for _, site := range some {
			for shard := range c.shards {
				sent = append(sent, c.send(site, c.shape.Classes, wire.Frame{Shard: shard, Revision: revision, Content: content}))
			}
		}
		for _, frame := range sent {
			c.awaitReceipt(frame)
		}
	}
}

// recordWithoutPayload gives some sites receipts for shard 0, whose payload is on no node.
func (c *crowd) recordWithoutPayload(sites []exchange.Principal, revision uint64, value byte) {
	records := c.appliedRecords()
	record := records[len(records)-1]
	upload := record.Uploads[0]
	upload.Shard = 0
	upload.Revision = revision
	upload.Digest = c.contentOf(value).Digest()
	record.Uploads = nil
	for _, site := range sites {
		upload.Site = site.ID
		record.Uploads = append(record.Uploads, upload)
	}
	c.commit(exchange.Command{Record: &record})
}

// read returns the parts of a version that outlast the read.
func (c *crowd) read(q node.Query) (kept wire.Version, err error) {
	barrier := c.barrier()
	err = c.Version(barrier, node.Caller{Principal: c.sites[0], Of: crowdExchange}, q, func(v *wire.Version) {
		kept = wire.Version{Number: v.Number, Receipts: v.Receipts, Labels: bytes.Clone(v.Labels)}
	})
	return kept, err
}

func (c *crowd) mustRead(q node.Query) wire.Version {
	c.t.Helper()
	v, err := c.read(q)
	require(c.t, err)
	return v
}

// checkNewest compares the labels of shard 0 with those that the same version has once it is an earlier one.
// After one more upload they come from the same sums as the newest's, and would share any mistake in those.
// So it asks again when the version is so far behind that it is blended from its whole list.
func (c *crowd) checkNewest() {
	c.t.Helper()
	newest := c.mustRead(node.Query{Labels: wire.ExactLabels})
	for i, changed := range []int{1, len(c.sites) / 8} {
		c.upload(c.sites[len(c.sites)-changed:], newest.Number+uint64(i), 1)
		earlier := c.mustRead(node.Query{Number: newest.Number, Labels: wire.ExactLabels})
		if earlier.Number != newest.Number || !bytes.Equal(earlier.Labels, newest.Labels) {
			c.t.Errorf("version %d had the labels %v as the newest. After %d more uploads, asking for it by its number gives version %d, with %v",
				newest.Number, newest.Labels, changed, earlier.Number, earlier.Labels)
		}
	}
}

func TestTheLabelsOfALongListAreCalibrated(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], longList, 1, oneValue)
	for _, site := range c.sites[:regions] {
		caller := node.Caller{Principal: site, Of: crowdExchange}
		set, shape, _, err := c.ValidationSet(caller, wire.InitialValidationSet)
		require(t, err)
		shifted := wire.NewContent(1, []byte{1}, slices.Repeat([]byte{30, 70}, validationItems/2))
		_, err = c.Score(caller, set, shape, wire.Frame{Revision: 1, Content: shifted})
		require(t, err)
	}
	c.upload(c.sites, 1, 50)
	c.checkNewest()
}

func TestAReadThatLackedAPayloadLeavesNoTraceInLaterLabels(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], longList, 1, oneValue)
	c.upload(c.sites, 1, 7)
	c.checkNewest()

	// So many, and in every pool, that no vote or rounding can hide a wrong sum.
	const late = longList / 4
	c.recordWithoutPayload(c.sites[:late], 2, 90)
	if _, err := c.read(node.Query{Labels: wire.ExactLabels}); err == nil {
		t.Fatal("labels were given without one of their payloads")
	}
	c.upload(c.sites[late:late+1], 2, 90) // the same values, so the payload arrives
	c.checkNewest()
}

func TestALongListCanBeReadWhileOneOfItsPayloadsIsMissing(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], longList, 1, oneValue)
	c.upload(c.sites, 1, 7)
	c.recordWithoutPayload(c.sites[:1], 2, 90)
	if v := c.mustRead(node.Query{Labels: wire.NoLabels, List: true}); v.Receipts != longList {
		t.Errorf("the list has %d receipts", v.Receipts)
	}
}

// The state that replaces the node's own gives the same version numbers to other uploads, so nothing that was
// worked out before may be used again.
func TestNothingOfALongListOutlivesAStateThatIsReplaced(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], longList, 1, oneValue)
	other := newCrowd(startNodes(t, 1, node.ListThresholds{})[0], longList, 1, oneValue)
	c.upload(c.sites, 1, 90)
	c.upload(c.sites, 2, 7)
	c.mustRead(node.Query{Labels: wire.ExactLabels})
	other.upload(other.sites, 1, 7)
	other.upload(other.sites, 2, 90)
	want := other.mustRead(node.Query{Labels: wire.ExactLabels})

	barrier := c.barrier()
	c.applying.shut()
	waitUntil(t, "the node has stopped applying", c.applying.holdsSomeone)
	_, rows, err := other.Machine.Snapshot()
	require(t, err)
	defer rows.Close()
	_, err = c.Machine.Restore(rows)
	require(t, err)

	caller := node.Caller{Principal: c.sites[0], Of: crowdExchange}
	require(t, c.Version(barrier, caller, node.Query{Labels: wire.ExactLabels}, func(v *wire.Version) {
		if v.Number != want.Number || !bytes.Equal(v.Labels, want.Labels) {
			t.Errorf("got version %d with the labels %v, want %d with %v", v.Number, v.Labels, want.Number, want.Labels)
		}
	}))
}

// blendedAgain reads every shard twice, and counts those whose labels were not the very same memory the second time.
func (c *crowd) blendedAgain(q node.Query) (again int) {
	labelsOf := func(shard uint32) (first *byte) {
		barrier := c.barrier()
		q.Shard = shard
		require(c.t, c.Version(barrier, node.Caller{Principal: c.sites[0], Of: crowdExchange}, q, func(v *wire.Version) { first = &v.Labels[0] }))
		return first
	}
	var firstPass []*byte
	for shard := range c.shards {
		firstPass = append(firstPass, labelsOf(shard))
	}
	for shard := range c.shards {
		if labelsOf(shard) != firstPass[shard] {
			again++
		}
	}
	return again
}

// The labels of all these shards take 5 MB, and their sums more than there is room for. A student goes through them in turn,
// and nothing changes meanwhile.
func TestLabelsThatHaveNotChangedAreNotBlendedAgainHoweverManySitesAShardHas(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const shards = 250
	c := newCrowd(startCluster(t, 1)[0], longList, shards, wire.Shape{Classes: 14, Items: 500})
	for _, sites := range [][]exchange.Principal{c.sites[:longList-1], c.sites[longList-1:]} {
		c.upload(sites, 1, 7)
		for _, withList := range []bool{false, true} {
			if again := c.blendedAgain(node.Query{Labels: wire.ExactLabels, List: withList}); again != 0 {
				t.Errorf("after the uploads of %d more sites, %d of %d shards were blended again (with lists: %t)", len(sites), again, shards, withList)
			}
		}
	}
}

// A read that finds no sums copies the whole list and blends it from nothing. The node must be able to refuse that
// for lack of memory, as it can any other large read.
func TestTheFirstReadOfACrowdedShardAsksForItsMemory(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], longList, 1, oneValue)
	c.upload(c.sites, 1, 7)
	asked := 0
	refuse := func(_ wire.Shape, receipts int) error {
		asked = receipts
		return wire.Refuse(wire.Overloaded, "no memory")
	}
	if _, err := c.read(node.Query{Labels: wire.ExactLabels, Reserve: refuse}); asked != longList || !wire.IsRefusal(err, wire.Overloaded) {
		t.Errorf("a read of %d uploads asked for the memory of %d, and ended with %v", longList, asked, err)
	}
	c.checkNewest()
}

// This test runs alone, since it looks at the heap of the whole process.
func TestWhatIsKeptForLongListsStaysWithinItsMemory(t *testing.T) {
	const (
		shards = 100
		// Sixteen pools of eight take about a megabyte for each shard, and the labels of all the shards 1.4 MB.
		sites       = 128
		limitBytes  = 4 << 20
		marginBytes = 20 << 20
	)
	n := startNodes(t, 1, node.ListThresholds{Followed: sites, FollowedBytes: limitBytes})[0]
	c := newCrowd(n, sites, shards, wire.Shape{Classes: 14, Items: 500})
	c.upload(c.sites, 1, 7)
	before := liveHeapBytes()
	for shard := range c.shards {
		c.mustRead(node.Query{Shard: shard, Labels: wire.ExactLabels})
	}
	if grown := liveHeapBytes() - before; grown > limitBytes+marginBytes {
		t.Errorf("reading %d shards has taken %d MB for good", shards, grown>>20)
	}
}

func liveHeapBytes() int64 {
	runtime.GC()
	runtime.GC() // the first only moves what is in pools aside
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
