package bench

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/history"
	"github.com/lanternway/logitx/test/lab/link"
	"github.com/lanternway/logitx/test/lab/load"
	"github.com/lanternway/logitx/test/lab/workload"
)

func (r *run) plan() (plan []cluster.Fault) {
	for _, e := range r.w.NodeEvents() {
		plan = append(plan, cluster.Fault{
			At: e.At, For: e.For, Do: cluster.Kind(e.Do), Target: string(e.Target), Peer: string(e.Peer), By: e.By, Age: e.Age,
			Kbit: e.Kbit, Cores: e.Cores, Percent: e.Percent,
		})
	}
	return plan
}

func (r *run) startCluster(ctx context.Context) (err error) {
	o := cluster.Options{Nodes: r.w.Cluster.Nodes, Zones: r.w.Cluster.Zones, Link: link.Spec(r.w.Cluster.Link), Plan: r.plan(), Seed: uint64(r.w.Seed)}
	o.DiskBytesPerS = r.w.Cluster.DiskMBPerS * 1e6
	o.DiskOperationsPerS = r.w.Cluster.DiskOperationsPerS
	o.CacheBytes = int64(r.w.Cluster.CacheMB * 1e6)
	o.MemoryBytes = int64(r.w.Cluster.MemoryMB * 1e6)
	o.DiskBytes = int64(r.w.Cluster.DiskMB * 1e6)
	if r.Configure != nil {
		r.Configure(&o)
	}
	r.cluster, err = cluster.Start(ctx, o)
	return err
}

// playFaults plays the node events, and adds them to the record.
func (r *run) playFaults(ctx context.Context) (err error) {
	if r.Faults != nil {
		r.spans, err = r.Faults(ctx, r.cluster, r.start)
	} else {
		r.spans, err = r.cluster.Play(ctx, r.start, r.plan())
	}
	recorder := r.load.Recorder()
	for _, s := range r.spans {
		for _, node := range s.Nodes {
			recorder.Fault(history.Fault{
				Do: string(s.Fault.Do), Node: uint16(node), Note: s.Fault.Peer, From: recorder.At(s.InForce), To: recorder.At(s.Lifting),
			})
		}
	}
	if ctx.Err() != nil {
		return nil // the drain is over, and what was left of the plan with it
	}
	return err
}

// returnTime is how long a node may take to be healthy again once a fault is lifted.
const returnTime = 10 * time.Second

// excusesNothing has the faults under which a node still counts as healthy.
var excusesNothing = []cluster.Kind{cluster.Slow, cluster.Throttle, cluster.Starve, cluster.Steal, cluster.Skew, history.Membership}

// withoutMajority returns the times when, by the faults alone, no majority of the nodes need have been healthy.
// With zones, each of them stands for a node, and is out if any of its nodes is.
func withoutMajority(c workload.Cluster, spans []cluster.Span, start time.Time) []load.Span {
	nodes := cmp.Or(c.Zones, c.Nodes)
	out := map[int][]load.Span{} // by node
	var edges []time.Duration
	for _, s := range spans {
		if slices.Contains(excusesNothing, s.Fault.Do) {
			continue
		}
		span := load.Span{From: s.Began.Sub(start), To: s.Ended.Sub(start)}
		if !s.Removed {
			span.To += returnTime
		}
		for _, node := range s.Nodes {
			if c.Zones > 0 {
				node %= c.Zones
			}
			out[node] = append(out[node], span)
		}
		edges = append(edges, span.From, span.To)
	}
	slices.Sort(edges)
	var excused []load.Span
	for i := 1; i < len(edges); i++ {
		at, healthy := edges[i-1], nodes
		for _, spans := range out {
			if slices.ContainsFunc(spans, func(s load.Span) bool { return s.From <= at && at < s.To }) {
				healthy--
			}
		}
		if 2*healthy <= nodes {
			excused = append(excused, load.Span{From: at, To: edges[i]})
		}
	}
	return load.Merged(excused)
}

// longestGap returns the longest gap that is not excused, and when its silence began, in seconds, and whose it was.
// The figures are unmeasured if no site waited for anything at a time that can be judged.
func longestGap(silences []load.Silence, excused []load.Span) (gapS, atS Figure, site string) {
	var pieces []load.Silence
	for _, silence := range silences {
		pieces = append(pieces, silence.Without(excused)...)
	}
	if len(pieces) == 0 {
		return unmeasured, unmeasured, ""
	}
	longest := slices.MaxFunc(pieces, func(a, b load.Silence) int { return cmp.Compare(a.Gap(), b.Gap()) })
	return seconds(longest.Gap()), seconds(longest.From), longest.Site
}
