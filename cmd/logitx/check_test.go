package main

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

func TestFaultsPlantedInARealRecordAreFound(t *testing.T) {
	d := newDesk(t)
	d.installLab()
	d.run("bench " + must(filepath.Abs("../../test/lab/bench/testdata/steady.toml")) + " --duration 2s --history real.zst")
	d.run("check real.zst", " 0 violations")

	// Each plant gets a shard that has had several versions, and the last read of its labels and list.
	for rule, plant := range map[string]func(*history.Shard, *history.Read){
		"P3 never-dropped": func(_ *history.Shard, r *history.Read) {
			r.List = history.NewList(r.List.Append(nil)[1:])
			r.Number, r.Receipts = r.Number+1, r.Receipts-1
		},
		"P1 same-receipt": func(s *history.Shard, r *history.Read) {
			again := s.Attempts[slices.IndexFunc(s.Attempts, func(a history.Attempt) bool { return a.Outcome == history.OK })]
			again.Version = r.Number + 1
			s.Attempts = append(s.Attempts, again)
		},
		"P2 versions-only-increase": func(s *history.Shard, r *history.Read) {
			late := history.Call{Sent: r.Done + 1, Done: r.Done + 2, Outcome: history.OK}
			s.Reads = append(s.Reads, history.Read{Call: late, Number: r.Number - 1, Generation: r.Generation})
		},
		"P2 labels": func(s *history.Shard, r *history.Read) {
			for i := range s.Reads { // every node agrees, and is wrong
				s.Reads[i].Labels ^= 1
			}
		},
	} {
		record := must(history.Load(d.file("real.zst")))
		var shard *history.Shard
		var last *history.Read
		for i := range record.Shards {
			s := &record.Shards[i]
			for j := range s.Reads {
				if r := &s.Reads[j]; r.Asked == 0 && r.HasList && r.Form == wire.ExactLabels && (last == nil || r.Number > last.Number) {
					shard, last = s, r
				}
			}
		}
		plant(shard, last)
		ensure(history.Save(d.file("planted"), record))
		d.contains("the verdict", d.fails("check planted", "breaks these rules"), rule)
	}
}
