package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// problems gathers all that is wrong with a file, so that one attempt to run it shows everything.
type problems []error

func (p *problems) need(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func isShare(x float64) bool { return x >= 0 && x <= 1 }

// Check says what keeps w from running, if anything.
func (w *Workload) Check() error {
	var p problems
	x := w.Exchange
	p.need(w.Duration >= 0 && w.Drain >= 0, "duration and drain must not be negative")
	p.need(w.Cluster.Nodes >= 1, "cluster: nodes must be at least 1")
	p.need(slices.Contains([]int{0, 3, 5}, w.Cluster.Zones) && w.Cluster.Zones <= w.Cluster.Nodes, "cluster: zones must be 3 or 5, and at most nodes")
	p.link("cluster", w.Cluster.Link)
	p.need(w.Cluster.DiskMB >= 0, "cluster: disk_mb must not be negative")
	p.need(w.Cluster.DiskMBPerS >= 0, "cluster: disk_mb_s must not be negative")
	p.need(min(w.Cluster.DiskOperationsPerS, w.Cluster.CacheMB, w.Cluster.MemoryMB) >= 0, "cluster: disk_iops, cache_mb and memory_mb must not be negative")
	p.need(max(w.Cluster.DiskOperationsPerS, w.Cluster.CacheMB, w.Cluster.MemoryMB) <= 0 || w.Cluster.DiskMBPerS > 0, "cluster: disk_iops, cache_mb and memory_mb need disk_mb_s")
	p.need(min(w.Cluster.CacheMB, w.Cluster.MemoryMB) <= 0, "cluster: give cache_mb or memory_mb, and not both")
	p.need(x.Shards >= 1 && x.ItemsPerShard >= 1 && x.Classes >= 1, "exchange: shards, items_per_shard and classes must be at least 1")
	p.need(x.Generation >= 0 && x.Horizon >= 0 && x.StalenessBound >= 0 && x.Prefill >= 0,
		"exchange: generation, horizon, staleness_bound and prefill must not be negative")
	p.need(x.Values == "" || x.Values == Realistic, "exchange: values must be %q, or left out", Realistic)
	p.need(x.ValidationItems >= 0 && x.Regions >= 0, "exchange: validation_items and regions must not be negative")
	for i, g := range w.Sites {
		where := fmt.Sprintf("sites %q", g.Name)
		p.need(w.Group(g.Name) == i, "%s: two groups have this name", where)
		p.need(g.Count >= 0 && g.Rate >= 0 && g.Backlog >= 0 && g.Reads >= 0, "%s: count, rate, backlog and reads must not be negative", where)
		p.need(0 <= g.Lag[0] && g.Lag[0] <= g.Lag[1], "%s: lag must be [least, most], from 0", where)
		p.need(isShare(g.Resend) && isShare(g.Invalid), "%s: resend and invalid are shares, from 0 to 1", where)
		p.need(g.Online.Up >= 0 && g.Online.Down >= 0, "%s: online spells must not be negative", where)
		p.link(where, g.Link)
	}
	for i, r := range w.Readers {
		p.need(r.Count >= 0 && r.Rate >= 0, "readers %d: count and rate must not be negative", i+1)
	}
	for i, e := range w.Events {
		p.event(w, fmt.Sprintf("event %d (%s)", i+1, e.Do), e)
	}
	return errors.Join(p...)
}

func (p *problems) link(where string, l Link) {
	p.need(l.Kbit >= 0 && !math.IsInf(l.Kbit, 0) && l.RTT >= 0 && l.Jitter >= 0, "%s: a link's kbit, rtt and jitter must be finite and not negative", where)
	p.need(l.Loss >= 0 && l.Loss < 1, "%s: a link's loss must be from 0 to below 1", where)
}

func (p *problems) event(w *Workload, where string, e Event) {
	isNode := func(t Target) bool { return 1 <= t.Number() && t.Number() <= w.Cluster.Nodes }
	p.need(slices.Contains([]Action{Outage, Rollback, Kill, Powercut, Reboot, Pause, Isolate, Cut, BlackHole, Slow, Throttle, Starve, Steal, Skew, Wipe}, e.Do), "%s: no such action", where)
	p.need(e.At >= 0 && e.For >= 0 && e.Age >= 0, "%s: at, for and age must not be negative", where)
	if w.OnSites(e) {
		p.need(w.Group(string(e.Target)) >= 0, "%s: no site group is named %q", where, e.Target)
	} else {
		p.need(isNode(e.Target) || slices.Contains([]Target{Leader, Random, Minority, All}, e.Target),
			`%s: target %q must be "leader", "random", "minority", "all" or a number from 1 to %d`, where, e.Target, w.Cluster.Nodes)
	}
	hasPeer := e.Do == Cut || e.Do == BlackHole && e.Peer != ""
	p.need(!hasPeer || e.Peer == All || isNode(e.Peer), `%s: peer must be "all" or a number from 1 to %d`, where, w.Cluster.Nodes)
	p.need(e.Do != Slow || e.By >= 0, "%s: by must not be negative", where)
	p.need(e.Do != Throttle || e.Kbit > 0 && !math.IsInf(e.Kbit, 0), "%s: kbit must be finite and above 0", where)
	p.need(e.Do != Starve || e.Cores > 0 && !math.IsInf(e.Cores, 0), "%s: cores must be finite and above 0", where)
	p.need(e.Do != Steal || 1 <= e.Percent && e.Percent <= 99, "%s: percent must be from 1 to 99", where)
}
