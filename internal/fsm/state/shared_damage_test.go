package state

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/test/knownbug"
)

func TestAReplacedReceiptOutlivesDamageToItsRowOnEveryStoreThatHasIt(t *testing.T) {
	if knownbug.Expect(t, "L-4", "the gap stays once every member has given what it has") {
		return
	}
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
	if kept := len(archiveOf(a.Store)); kept < all {
		t.Errorf("the gap stays once every member has given what it has: %d rows of %d are left", kept, all)
	}
}
