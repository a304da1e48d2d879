package payload

import (
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/wire"
)

const uploadBytes = 7018

// numbered stands in for a digest, so that benchmarks do not time SHA-256.
func numbered(n int) (d wire.Digest) {
	le.PutUint64(d[:], uint64(n+1)*0x9e3779b97f4a7c15>>8)
	le.PutUint64(d[8:], uint64(n))
	return d
}

func openOnDisk(b *testing.B, dir string) *Store {
	s, err := Open(vfs.Default, dir, Options{Log: slog.New(slog.DiscardHandler)})
	must(b, err)
	return s
}

// feed appends and holds count payloads in batches of 16, and calls after with the number of each.
func feed(b *testing.B, s *Store, from, count, size int, stamp func() uint64, after func(n int)) {
	items := newItems(16, size)
	var synced sync.WaitGroup
	for n := from; n < from+count; n += len(items) {
		for i := range items {
			items[i].Digest = numbered(n + i)
		}
		synced.Add(1)
		must(b, s.Append(b.Context(), items, stamp(), func(error) { synced.Done() }))
		for i := range items {
			s.Hold(items[i].Digest, 0, 1)
			after(n + i)
		}
	}
	synced.Wait()
}

// spent is the process's processor time, and the bytes that the kernel says it has written.
func spent() (cpuNs, writtenBytes int64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Utime.Nano() + usage.Stime.Nano(), 512 * int64(usage.Oublock)
}

// BenchmarkChurn is a payload's whole life, with 60,000 live at a time. Use -benchtime 250000x.
func BenchmarkChurn(b *testing.B) {
	const live = 60_000
	for name, gap := range map[string]time.Duration{"25000 a second": 40 * time.Microsecond, "flat out": 0} {
		b.Run(name, func(b *testing.B) {
			s, start := openOnDisk(b, b.TempDir()), time.Now()
			defer s.Close()
			recount(s, 0)
			clock := func() uint64 { return uint64(time.Since(start).Milliseconds()) }
			age := func(n int) {
				if n >= live {
					s.Release(numbered(n-live), clock())
					s.Collect(clock())
				}
				if n%16 == 0 {
					time.Sleep(time.Until(start.Add(time.Duration(n) * gap)))
				}
			}
			feed(b, s, 0, 2*live, uploadBytes, clock, age)
			cpu, written := spent()
			b.ResetTimer()
			feed(b, s, 2*live, b.N, uploadBytes, clock, age)
			b.StopTimer()
			cpuAfter, writtenAfter := spent()
			b.ReportMetric(float64(cpuAfter-cpu)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(writtenAfter-written)/float64(b.N*uploadBytes), "written/byte")
		})
	}
}

func BenchmarkView(b *testing.B) {
	const count = 64_000
	s := openOnDisk(b, b.TempDir())
	defer s.Close()
	feed(b, s, 0, count, uploadBytes, func() uint64 { return 1 }, func(int) {})
	for b.Loop() {
		must(b, s.View(numbered(rand.IntN(count)), func([]byte) {}))
	}
}

// BenchmarkStart opens and recounts 2.5 million payloads. They are small, since only indexes are read.
func BenchmarkStart(b *testing.B) {
	const count = 2_500_000
	dir := b.TempDir()
	s, err := Open(vfs.Default, dir, Options{SegmentBytes: 1})
	must(b, err)
	for n := 0; n < count; n += 10_000 {
		feed(b, s, n, 10_000, 8, func() uint64 { return 1 }, func(int) {})
	}
	must(b, s.Close())
	for b.Loop() {
		start := time.Now()
		s = openOnDisk(b, dir)
		b.ReportMetric(time.Since(start).Seconds(), "open-s")
		s.Recount(0, func(hold func(wire.Digest, uint32, uint64)) {
			for n := range count {
				hold(numbered(n), 0, 1)
			}
		})
		must(b, s.Close())
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(float64(s.Stats().Segments), "segments")
}
