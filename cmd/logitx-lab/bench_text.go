package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/bench"
)

// printResult writes a run's result for people.
func printResult(w io.Writer, r *bench.Result) error {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(w, "%-10s %s\n", label, fmt.Sprintf(format, args...))
	}
	line("workload", "%s: %s at scale %g, seed %d, %d nodes", r.Name, figure(r.DurationS, "s"), r.Scale, r.Seed, r.Nodes)
	line("counted", "%.0f a second; %d of %d uploads, %d missed", r.CountedPerS, r.Counted, r.Offered, r.Missed)
	line("readable", "p50 %s, p99 %s, max %s; hot shard p99 %s; receipts alone p99 %s (%d followed)", figure(r.P50Ms, "ms"),
		figure(r.P99Ms, "ms"), figure(r.MaxMs, "ms"), figure(r.HotShardP99Ms, "ms"), figure(r.ReceiptP99Ms, "ms"), r.Followed)
	line("reads", "%.0f a second, p99 %s", r.ReadsPerS, figure(r.ReadP99Ms, "ms"))
	line("gaps", "longest %s, at %s, of %s; repair lag %.2f s",
		figure(1000*r.LongestGapS, "ms"), figure(r.LongestGapAtS, "s"), cmp.Or(r.LongestGapSite, "no site"), r.RepairLagS)
	if !math.IsNaN(float64(r.ServerCPUS)) {
		line("nodes", "%s of CPU, %s written, at most %s in memory",
			figure(r.ServerCPUS, "s"), console.FormatBytes(int64(r.DiskWrittenBytes)), console.FormatBytes(int64(r.PeakRSSMB*1e6)))
	}
	line("generator", "%s of CPU, at most %s in memory, its own lag p99 %s",
		figure(r.GeneratorCPUS, "s"), console.FormatBytes(int64(r.GeneratorRSSMB*1e6)), figure(r.GeneratorLagP99Ms, "ms"))
	if r.GeneratorLimited {
		line("note", "the generator was itself short of processor time, so the waits may be its own; give it more cores")
	}
	line("checked", "%d versions recomputed, %d receipts' calibrations fitted again, %d violations", r.VersionsChecked, r.CalibrationsChecked, len(r.Violations))
	for _, note := range r.Notes {
		line("note", "%s", note)
	}
	for _, v := range r.Violations {
		line("VIOLATION", "%s", v)
	}
	fmt.Fprintln(w)
	return console.PrintTable(w, "GROUP,COUNTED,MISSED,P99,DRAIN,LINK TIME,PAYLOAD,OF SENT,REFUSED,RETRIED", slices.Sorted(maps.Keys(r.Groups)), func(name string) []any {
		g := r.Groups[name]
		share := bench.Figure(100*g.PayloadBytes) / bench.Figure(g.SentBytes)
		return []any{
			name, g.Counted, g.Missed, figure(g.P99Ms, "ms"), figure(g.DrainS, "s"), figure(g.LinkS, "s"),
			console.FormatBytes(g.PayloadBytes), figure(share, "%"), byReason(g.Refused), byReason(g.Retried),
		}
	})
}

func figure(f bench.Figure, unit string) string {
	switch {
	case math.IsNaN(float64(f)):
		return "-"
	case math.IsInf(float64(f), 0):
		return "never"
	case f >= 100:
		return fmt.Sprintf("%.0f %s", f, unit)
	}
	return fmt.Sprintf("%.1f %s", f, unit)
}

func byReason(counts map[wire.Reason]int) string {
	if len(counts) == 0 {
		return "-"
	}
	var parts []string
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[reason], reason))
	}
	return strings.Join(parts, ", ")
}
