package node_test

import (
	"bytes"
	"testing"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// The tests of flips_test.go ask again if they are told to. Here the very read that finds the flip must succeed.
func TestAReadThatFindsAFlipInWhatWasKeptMakesASecondAttempt(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const sites = 160 // ten in each pool, so that every pool has sums
	shape := wire.Shape{Classes: 2, Items: 3}
	for name, lists := range map[string]node.ListThresholds{
		"sums and a list": {SentAsChanges: sites, Followed: sites},
		"sums alone":      {SentAsChanges: 2 * sites, Followed: sites},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			corrupt, intact := newCrowd(startNodes(t, 1, lists)[0], sites, 1, shape), newCrowd(startNodes(t, 1, lists)[0], sites, 1, shape)
			revision := uint64(0)
			uploadAndCompare := func(count int, when string) {
				revision++
				for _, c := range []*crowd{corrupt, intact} {
					c.upload(c.sites[:count], revision, byte(revision))
				}
				q := node.Query{Labels: wire.ExactLabels, List: true}
				if got, err := corrupt.read(q); err != nil || !bytes.Equal(got.Labels, intact.mustRead(q).Labels) {
					t.Fatalf("%s, the read gives the labels %x, and %v", when, got.Labels, err)
				}
			}
			uploadAndCompare(sites, "at first")
			for _, path := range corrupt.FlipKept("") {
				corrupt.FlipKept(path)
				uploadAndCompare(2, "after a flip in "+path)
			}
		})
	}
}
