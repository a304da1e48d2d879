package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/node"
)

// Sums that have gone wrong in memory must not reach the disk again and again, or no restart would be rid of them.
func TestWrongSumsAreNotSavedForEver(t *testing.T) {
	t.Parallel()
	const sumsName, labelsName = "1-0.sums2", "1-0.labels1"
	want := blendedFromNothing(t, func(c *crowd) { c.upload(c.sites, 1, 7) })
	c := savedCrowdWith(t, 7, node.ListThresholds{SentAsChanges: savedSites, Followed: savedSites, SaveEvery: 10 * time.Millisecond})

	// These sums name the right uploads and hold the values of others.
	right, wrong := c.contentOf(7).Digest(), c.contentOf(90).Digest()
	theirs := savedCrowd(t, 90).Saved.Get(sumsName, nil)
	require(t, c.Saved.Put(sumsName, bytes.ReplaceAll(theirs, wrong[:], right[:])))
	c.upload(c.sites[:1], 2, 7)
	if bytes.Equal(c.mustRead(newestLabels).Labels, want) {
		t.Fatal("the node must follow the wrong sums")
	}

	// One saving in sixteen is made from nothing, so one of these is all but certain to be.
	const savings, enoughInARow = 400, 8
	c.saving.open()
	rightInARow := 0
	for revision := uint64(3); revision < savings && rightInARow < enoughInARow; revision++ {
		before := c.Saved.Get(labelsName, nil)
		c.upload(c.sites[:4], revision, 7) // which changes no label
		var saved []byte
		waitUntil(t, "the shard is saved again", func() bool {
			saved = c.Saved.Get(labelsName, nil)
			return len(saved) > 0 && !bytes.Equal(saved, before)
		})
		rightInARow++
		if !bytes.HasSuffix(saved, want) {
			rightInARow = 0
		}
		c.mustRead(newestLabels)
	}
	if rightInARow < enoughInARow {
		t.Errorf("the node still saves wrong labels after %d savings", savings)
	}
}
