package payload

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/wire"
)

func everyGroup(uint32) bool { return true }

func TestADeferredPayloadKeepsTheStoreFromBeingWhole(t *testing.T) {
	s := openStill(t, vfs.NewMem())
	recount(s, 0)
	items := newItems(3, 10)
	s.AllowDeferringAfter(0)
	s.NoteStamp(1)
	s.Defer(everyGroup)
	for i, item := range items {
		s.Hold(item.Digest, item.Group, uint64(10+i))
	}
	if stats := s.Stats(); stats.Deferred != 3 || stats.Missing != 0 || stats.Payloads != 0 || s.CountOverdue(0) != 0 || len(s.Missing(0)) != 0 {
		t.Fatalf("%+v", stats)
	}
	if !s.Whole(9) || s.Whole(10) || s.LacksNothing(10) || !s.IsMissing(items[0].Digest) || !s.Lacks(items[0].Digest) {
		t.Fatal("a deferred payload is taken to be here")
	}
	if first := s.OldestDeferred(2, 0); len(first) != 2 || first[0].Digest != items[0].Digest || len(s.OldestDeferred(2, time.Hour)) != 0 {
		t.Fatalf("the oldest are %v", first)
	}

	must(t, s.Put(items[:1], 1))
	s.Release(items[1].Digest, 0)
	if !s.Whole(11) || s.Whole(12) || s.CountDeferred() != 1 {
		t.Fatalf("one has arrived and one has been released, which leaves %+v", s.Stats())
	}
	s.Resume()
	if !s.Whole(11) || s.Whole(12) || s.CountDeferred() != 0 || s.CountOverdue(0) != 1 {
		t.Fatalf("the last has been resumed, which leaves %+v", s.Stats())
	}
}

// The node may have been counted for such a payload before its copy went.
func TestWhatAnEarlierProcessMayHaveStoredIsNeverDeferred(t *testing.T) {
	s := openStill(t, vfs.NewMem())
	s.Defer(everyGroup)
	s.NoteStamp(500)
	s.Hold(numbered(1), 0, 8)
	s.AllowDeferringAfter(500)
	s.Hold(numbered(2), 0, 9)
	if stats := s.Stats(); stats.Deferred != 0 || stats.Missing != 2 {
		t.Fatalf("%+v", stats)
	}
	s.NoteStamp(501)
	s.Hold(numbered(3), 0, 10)
	if s.CountDeferred() != 1 {
		t.Fatal("a payload that was saved after the start is not deferred")
	}
	s.Recount(0, func(hold func(wire.Digest, uint32, uint64)) { hold(numbered(3), 0, 0) })
	if stats := s.Stats(); stats.Deferred != 0 || stats.Missing != 1 {
		t.Fatalf("after a recount: %+v", stats)
	}
}

// Two stores have the same history, but only one of them defers.
func TestDeferringNeverMakesAStoreWholeSooner(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	plain, deferring := NewFileless(), NewFileless()
	both := func(do func(*Fileless)) {
		do(plain)
		do(deferring)
	}
	both(func(f *Fileless) { recount(f.Store, 0) })
	deferring.AllowDeferringAfter(0)
	deferring.NoteStamp(1)
	var held []int
	for index := uint64(1); index < 20_000; index++ {
		// A payload is seldom used again much later.
		n := int(index/8) + random.IntN(12)
		switch choice := random.IntN(100); {
		case choice < 35:
			both(func(f *Fileless) { f.Hold(numbered(n), uint32(n), index) })
			held = append(held, n)
		case choice < 37:
			both(func(f *Fileless) { f.Hold(numbered(n), uint32(n), 0) })
			held = append(held, n)
		case choice < 80 && len(held) > 0:
			i := random.IntN(len(held))
			both(func(f *Fileless) { f.Release(numbered(held[i]), 0) })
			held = slices.Delete(held, i, i+1)
		case choice < 88:
			both(func(f *Fileless) { f.Place(numbered(n), uint32(n)) })
		case choice < 90:
			both(func(f *Fileless) { f.Lose(numbered(n)) })
		case choice < 96:
			deferring.Defer(func(group uint32) bool { return group%3 != 0 })
		case choice < 98:
			deferring.Defer(nil)
		default:
			deferring.Resume()
		}
		want, got := plain.Stats(), deferring.Stats()
		if got.Missing+got.Deferred != want.Missing || got.Payloads != want.Payloads || deferring.IsMissing(numbered(n)) != plain.IsMissing(numbered(n)) {
			t.Fatalf("at %d: %+v, and without deferring %+v", index, got, want)
		}
		asked := index - random.Uint64N(min(index, 20))
		if deferring.Whole(asked) && !plain.Whole(asked) || want.Missing == 0 && !deferring.Whole(asked) {
			t.Fatalf("at %d: whole up to %d is %v", index, asked, deferring.Whole(asked))
		}
	}
}
