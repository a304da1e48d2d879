package replicate

import (
	"sync"
	"syscall"
	"testing"
	"time"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSave offers 25,000 uploads a second to three nodes, in batches of 16. Use -benchtime 200000x.
func BenchmarkSave(b *testing.B) {
	const batch, gap, warmUp = 16, 40 * time.Microsecond, 64_000
	nodes, items, start := startNodes(b, 3, b.TempDir()), newItems(batch, 7018), time.Now()
	var saves sync.WaitGroup
	var cpu time.Duration
	for n := 0; n < warmUp+b.N; n += batch {
		if n == warmUp {
			cpu = cpuTime()
			b.ResetTimer()
		}
		time.Sleep(time.Until(start.Add(time.Duration(n) * gap)))
		node, clock := nodes[n/batch%3], uint64(time.Since(start).Milliseconds())
		node.store.Collect(clock)
		saves.Go(func() {
			if _, err := node.Save(b.Context(), node.Membership(), items, clock+1000); err != nil {
				b.Error(err)
			}
		})
	}
	saves.Wait()
	b.StopTimer()
	b.ReportMetric(float64(cpuTime()-cpu)/float64(3*b.N), "cpu-ns/op/node")
}

// BenchmarkRepair fills an empty node from two peers. Use -benchtime 100000x.
func BenchmarkRepair(b *testing.B) {
	nodes, items := startNodes(b, 3, b.TempDir()), newItems(b.N, 7018)
	for at := 0; at < b.N; at += 1000 {
		must(b, nodes[1].store.Put(items[at:min(at+1000, b.N)], 1))
		must(b, nodes[2].store.Put(items[at:min(at+1000, b.N)], 1))
	}
	nodes[0].fenced.Store(true)
	b.SetBytes(7018)
	b.ResetTimer()
	nodes[0].hold(items)
	eventually(b, "whole", func() bool { return nodes[0].store.Whole(uint64(b.N)) })
	b.StopTimer()
}
