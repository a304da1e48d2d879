package main

import (
	"slices"
	"strconv"

	"github.com/lanternway/logitx/internal/consensus/schedule"
)

// A policy's function lists the shards that a site should run now.
var policies = []struct {
	name  string
	start func(*world) func(*site) []uint32
}{
	{"sequential", sequential},
	{"random, drawn each time", func(w *world) func(*site) []uint32 { return w.drawShards }},
	{"random, drawn once", drawnOnce},
	{"logitx", advised},
}

// sequential starts every site at shard 0, and goes on from where it stopped.
func sequential(w *world) func(*site) []uint32 {
	next := make([]uint32, len(w.sites))
	return func(s *site) []uint32 {
		for start := next[s.id]; s.model > 0 && s.uploaded[next[s.id]] == s.model && next[s.id] != (start+uint32(s.capacity))%shards; {
			next[s.id] = (next[s.id] + 1) % shards
		}
		list := make([]uint32, s.capacity)
		for i := range list {
			list[i] = (next[s.id] + uint32(i)) % shards
		}
		return list
	}
}

func (w *world) drawShards(s *site) []uint32 {
	list := make([]uint32, 0, s.capacity)
	var drawn [shards]bool
	for len(list) < s.capacity {
		if shard := w.choices.Uint32N(shards); !drawn[shard] {
			drawn[shard], list = true, append(list, shard)
		}
	}
	return list
}

// drawnOnce is as sticky as can be. A site runs its oldest upload first.
func drawnOnce(w *world) func(*site) []uint32 {
	lists := make([][]uint32, len(w.sites))
	return func(s *site) []uint32 {
		if lists[s.id] == nil {
			lists[s.id] = w.drawShards(s)
		}
		slices.SortStableFunc(lists[s.id], func(a, b uint32) int { return int(s.uploaded[a]) - int(s.uploaded[b]) })
		return lists[s.id]
	}
}

func advised(w *world) func(*site) []uint32 {
	board := schedule.NewBoard(shards)
	plans := make([]schedule.Plan, len(w.sites))
	describe := func(s *site) schedule.Site {
		plan := plans[s.id]
		return schedule.Site{ID: uint32(s.id), Hospital: s.hospital(), Region: strconv.Itoa(s.region),
			Present: plan.Present(s.model, w.oldestAccepted()), Plan: plan}
	}
	return func(s *site) []uint32 {
		for _, other := range w.sites {
			board.Put(describe(other))
		}
		plans[s.id] = board.Advise(describe(s), schedule.Request{Capacity: uint32(s.capacity)}, w.generation)
		board.Put(describe(s))
		var needs []schedule.Need
		for shard := range plans[s.id].Shards.All() {
			need := schedule.Need{Shard: shard, Live: w.live[shard]}
			if s.uploaded[shard] >= w.oldestAccepted() {
				need.Own = s.uploaded[shard]
			}
			needs = append(needs, need)
		}
		return board.Order(uint32(s.id), needs)
	}
}
