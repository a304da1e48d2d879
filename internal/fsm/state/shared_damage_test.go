package state

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/base/sched"
)

// The limit L-4. A sum of hashes rebuilds no row.
func TestDamageToARowOnEveryStoreThatHasItLeavesAGap(t *testing.T) {
	a, b, empty := newFollower(t), newFollower(t), newFollower(t)
	a.advance(5)
	b.advance(5)
	empty.takeSnapshotOf(a)
	all := len(archiveOf(a.Store))
	var last []byte
	check(scan(a.db, kindArchived, func(k, _ []byte) error { last = slices.Clone(k); return nil }))
	for _, f := range []*follower{a, b} {
		check(f.db.Set(last, []byte("no row"), pebble.NoSync))
		f.condemnIfChanged(f.db, <-f.VerifyArchive(t.Context(), sched.Unlimited))
		f.takeSnapshotOf(empty)
	}
	for _, giver := range []*follower{b, empty} {
		if err := a.fetchFrom(t, giver); !errors.Is(err, ErrArchiveLacking) {
			check(err)
		}
	}
	if kept := len(archiveOf(a.Store)); kept >= all {
		t.Errorf("%d rows of %d are left, so the fault model is out of date", kept, all)
	}
}
