package bench

import (
	"math"
	"strconv"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/check"
	"github.com/lanternway/logitx/test/lab/history"
	"github.com/lanternway/logitx/test/lab/load"
	"github.com/lanternway/logitx/test/lab/workload"
)

// Figure is a measurement. One that is infinite, or was not measured (NaN), is null in JSON.
type Figure float64

var unmeasured = Figure(math.NaN())

// MarshalJSON implements json.Marshaler.
func (f Figure) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(f), 0) || math.IsNaN(float64(f)) {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, math.Round(float64(f)*1000)/1000, 'f', -1, 64), nil
}

// Result is what a run found. docs/reference/workloads.md defines each field.
type Result struct {
	Name      string  `json:"name"`
	Seed      int64   `json:"seed"`
	Scale     float64 `json:"scale"`
	Nodes     int     `json:"nodes"`
	DurationS Figure  `json:"duration_s"`
	ElapsedS  Figure  `json:"elapsed_s"`

	Offered     int    `json:"offered"`
	Counted     int    `json:"counted"`
	CountedPerS Figure `json:"counted_per_s"`
	Missed      int    `json:"missed"`

	Followed      int    `json:"followed"`
	P50Ms         Figure `json:"p50_ms"`
	P99Ms         Figure `json:"p99_ms"`
	MaxMs         Figure `json:"max_ms"`
	ReceiptP99Ms  Figure `json:"receipt_p99_ms"`
	HotShard      uint32 `json:"hot_shard"`
	HotShardP99Ms Figure `json:"hot_shard_p99_ms"`
	ReadsPerS     Figure `json:"reads_per_s"`
	ReadP99Ms     Figure `json:"read_p99_ms"`
	LongestGapS   Figure `json:"longest_gap_s"`
	LongestGapAtS Figure `json:"longest_gap_at_s"`
	// LongestGapSite names the site that waited so long.
	LongestGapSite string `json:"longest_gap_site,omitempty"`
	// Sustained is true if the p99 is within the target: overall, for each group, on the hot shard, and for readers.
	Sustained bool `json:"sustained"`

	Groups map[string]Group `json:"groups"`

	ServerCPUS       Figure `json:"server_cpu_s"`
	PeakRSSMB        Figure `json:"peak_rss_mb"`
	DiskWrittenBytes Figure `json:"disk_written_bytes"`
	GeneratorCPUS    Figure `json:"generator_cpu_s"`
	RepairLagS       Figure `json:"repair_lag_s"`

	GeneratorLagP99Ms Figure `json:"generator_lag_p99_ms"`
	GeneratorRSSMB    Figure `json:"generator_rss_mb"`
	// GeneratorLimited is true if the waits may be the generator's own, so that they show only the least that the cluster can do.
	GeneratorLimited bool `json:"generator_limited"`

	CalibrationsChecked int               `json:"calibrations_checked"`
	VersionsChecked     int               `json:"versions_checked"`
	VersionsUnchecked   int               `json:"versions_unchecked"`
	Violations          []check.Violation `json:"violations"`
	Notes               []string          `json:"notes,omitempty"`
	// Probes holds all the runs of FindMax.
	Probes []Probe `json:"probes,omitempty"`

	Record *history.Record `json:"-"`
	// LongestHang is that of check.Result.
	LongestHang time.Duration `json:"-"`
}

// Group is the result of one group of sites.
type Group struct {
	Offered      int                 `json:"offered"`
	Counted      int                 `json:"counted"`
	Missed       int                 `json:"missed"`
	Resent       int                 `json:"resent"`
	P99Ms        Figure              `json:"p99_ms"`
	ReadP99Ms    Figure              `json:"read_p99_ms"`
	Refused      map[wire.Reason]int `json:"refused"`
	Retried      map[wire.Reason]int `json:"retried"`
	DrainS       Figure              `json:"drain_s"`
	LinkS        Figure              `json:"link_s"`
	PayloadBytes int64               `json:"payload_bytes"`
	SentBytes    int64               `json:"sent_bytes"`
}

// mostGeneratorLag would explain most of a wait as long as the target. Between being due and being read back,
// an upload waits about eight times for one of the generator's goroutines to run.
const mostGeneratorLag = load.Target / 10

func quantileMs(waits []load.Wait, q float64) Figure { return Figure(1000 * load.Quantile(waits, q)) }

func seconds(d time.Duration) Figure { return Figure(d.Seconds()) }

func (r *run) summarise(m load.Measures) *Result {
	w := r.w
	perS := func(n int) Figure { return Figure(float64(n) / max(min(w.Duration, m.Elapsed).Seconds(), 1e-9)) }
	gapS, gapAtS, gapSite := longestGap(m.Silences, withoutMajority(workload.Cluster{Nodes: r.admin.Nodes(), Zones: r.w.Cluster.Zones}, r.spans, r.start))
	result := &Result{
		Name: w.Name, Seed: w.Seed, Scale: r.Scale, Nodes: r.admin.Nodes(), DurationS: seconds(w.Duration), ElapsedS: seconds(m.Elapsed),
		HotShard: m.HotShard, HotShardP99Ms: quantileMs(m.Hot, 0.99), ReadsPerS: perS(m.ReadsInTime), ReadP99Ms: quantileMs(m.Reads, 0.99),
		LongestGapS: gapS, LongestGapAtS: gapAtS, LongestGapSite: gapSite, Groups: map[string]Group{},
		ServerCPUS: unmeasured, PeakRSSMB: unmeasured, DiskWrittenBytes: unmeasured,
		GeneratorCPUS: seconds(r.generatorCPU), RepairLagS: Figure(r.repairLagS), Notes: r.notes,
	}
	result.GeneratorLagP99Ms = quantileMs(m.Lags, 0.99)
	result.GeneratorLimited = result.GeneratorLagP99Ms > 1000*seconds(mostGeneratorLag)
	result.GeneratorRSSMB = Figure(ownUsage().Maxrss) * 1024 / 1e6
	if r.cluster != nil {
		result.ServerCPUS, result.PeakRSSMB = seconds(r.usage.CPU), Figure(r.usage.PeakRSSBytes)/1e6
		result.DiskWrittenBytes = Figure(r.usage.WrittenBytes)
	}

	var readable, receipted, siteReads []load.Wait
	inTime, worstP99 := 0, max(result.HotShardP99Ms, result.ReadP99Ms)
	for i, gm := range m.Groups {
		g := r.group(i, gm)
		result.Groups[w.Sites[i].Name] = g
		result.Offered += g.Offered
		result.Counted += g.Counted
		result.Missed += g.Missed
		result.Followed += gm.Followed
		result.MaxMs = max(result.MaxMs, 1000*seconds(gm.Slowest))
		inTime, worstP99 = inTime+gm.CountedInTime, max(worstP99, g.P99Ms)
		readable, receipted, siteReads = append(readable, gm.Readable...), append(receipted, gm.Receipted...), append(siteReads, gm.Reads...)
	}
	if len(m.Reads) == 0 {
		result.ReadP99Ms = quantileMs(siteReads, 0.99)
	}
	result.CountedPerS, result.ReceiptP99Ms = perS(inTime), quantileMs(receipted, 0.99)
	result.P50Ms, result.P99Ms = quantileMs(readable, 0.5), quantileMs(readable, 0.99)
	result.MaxMs = max(result.MaxMs, quantileMs(readable, 1))
	result.Sustained = max(worstP99, result.P99Ms) <= 1000*seconds(load.Target)
	return result
}

func (r *run) group(index int, gm load.GroupMeasures) Group {
	spec, values := r.w.Sites[index], int64(r.w.Exchange.Classes*r.w.Exchange.ItemsPerShard)
	g := Group{
		Offered: gm.Offered, Counted: gm.Counted, Missed: gm.Missed, Resent: gm.Resent,
		P99Ms: quantileMs(gm.Readable, 0.99), ReadP99Ms: quantileMs(gm.Reads, 0.99), Refused: gm.Refused, Retried: gm.Retried,
		DrainS: Figure(gm.Drain), LinkS: unmeasured, PayloadBytes: int64(gm.Counted) * values, SentBytes: gm.SentBytes,
	}
	if spec.Link.Kbit > 0 {
		// The time that drain_s is to be compared with, or with no backlog, an average site's.
		bytes := float64(int64(spec.Backlog) * values)
		if spec.Backlog == 0 {
			bytes = float64(g.PayloadBytes) / float64(max(gm.Sites, 1))
		}
		g.LinkS = Figure(8 * bytes / (1000 * spec.Link.Kbit))
	}
	return g
}
