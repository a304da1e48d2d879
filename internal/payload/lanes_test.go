package payload

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// fixLanes gives cohorts their own lanes for good, however slowly they arrive.
func (s *Store) fixLanes(own ...lane) {
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	s.queue.lanes.own, s.queue.lanes.reviewed = own, time.Now().Add(time.Hour)
}

// dealt returns new items, which belong to the cohorts in turn.
func dealt(count int, cohorts ...Cohort) []Item {
	items := newItems(count, 1000)
	for i := range items {
		items[i].Cohort = cohorts[i%len(cohorts)]
	}
	return items
}

func TestOnlyTheFastestCohortsGetLanes(t *testing.T) {
	now := time.Now()
	ls := lanes{segmentBytes: 2000, arrived: map[lane]int64{}, reviewed: now}
	second := func(bytes ...int) []lane {
		for cohort, n := range bytes {
			ls.of(&Item{Cohort: Cohort(cohort), Data: make([]byte, n)})
		}
		now = now.Add(time.Second)
		ls.review(now)
		return ls.own
	}
	if got := second(5000, 999, 1000); !slices.Equal(got, []lane{2}) {
		t.Errorf("got %v", got)
	}
	if got := second(0, 1001, 1002, 1003, 1004, 1005, 1006, 1007); !slices.Equal(got, []lane{7, 6, 5, 4, 3, 2}) {
		t.Errorf("of many, got %v", got)
	}
	if got := second(); len(got) > 0 {
		t.Errorf("after a lull, got %v", got)
	}
}

func TestACohortsSpaceReturnsAsSoonAsItDies(t *testing.T) {
	for _, c := range []struct {
		name                string
		dying               Cohort
		survivorIn, maxCopy int
	}{{"a generation", 1, 1000, 0}, {"the brief, of which some outlive the rest", Brief, 12, 20}} {
		t.Run(c.name, func(t *testing.T) {
			s := openStill(t, vfs.NewMem())
			s.fixLanes(lane(c.dying), 2)
			recount(s, 0)
			items := dealt(384, c.dying, 2)
			for part := range slices.Chunk(items, 72) {
				must(t, s.Put(part, 1))
			}
			var live []Item
			for i, item := range items {
				if s.Hold(item.Digest, 0, 1); item.Cohort == 2 || (i/2+1)%c.survivorIn == 0 {
					live = append(live, item)
				} else {
					s.Release(item.Digest, 1)
				}
			}
			s.Collect(2)
			s.settle()
			requireHas(t, s, true, live...)
			if stats := s.Stats(); stats.Payloads != len(live) || stats.Bytes > stats.LiveBytes*5/4 || stats.CompactedBytes > int64(c.maxCopy*(1000+headerBytes)) {
				t.Errorf("%d payloads are live: %+v", len(live), stats)
			}
		})
	}
}

func TestAPutAcrossLanesNeedsEveryOneSynced(t *testing.T) {
	for kind, failure := range map[errorfs.OpKind]error{errorfs.OpFileWrite: syscall.ENOSPC, errorfs.OpFileSyncData: syscall.EIO} {
		for n := int32(1); n <= 4; n++ {
			var seen atomic.Int32
			disk, items := vfs.NewCrashableMem(), dealt(9, 0, 1, 2)
			s := openStill(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == kind && strings.Contains(op.Path, segmentKind) && seen.Add(1) == n {
					return failure
				}
				return nil
			})))
			s.fixLanes(1, 2)
			if err := s.Put(items, 1); n <= 3 && !errors.Is(err, failure) {
				t.Errorf("with %v in lane %d of 3, Put gave %v", failure, n, err)
			} else if n > 3 {
				must(t, err)
				requireHas(t, openStill(t, crash(disk, 0, 0)), true, items...)
			}
		}
	}
}

func TestLanesThatEndLeaveFewSegmentsOpen(t *testing.T) {
	s := openStill(t, vfs.NewMem())
	for cohort := range Cohort(3 * maxIdle) {
		s.fixLanes(lane(cohort))
		must(t, s.Put(dealt(1, cohort), 1))
	}
	if stats := s.Stats(); stats.Segments > maxIdle {
		t.Errorf("%+v", stats)
	}
}
