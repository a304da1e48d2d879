package load

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/test/lab/uploader"
	"github.com/lanternway/logitx/test/lab/workload"
)

// group is what the sites of one [[sites]] table share.
type group struct {
	workload.Sites
	sites   []*site
	curve   curve
	path    uploader.Path
	stripes int
	events  []workload.Event
	// memory is the longest that a rollback of these sites goes back.
	memory time.Duration
	// scoreBytes bounds the request that has a model scored. It is 0 if there is no validation set.
	scoreBytes int

	// expected is about how many uploads this machine's sites will make.
	expected float64
	// cold and hot choose which uploads are followed by a read: on any other shard, and on the busiest.
	cold, hot sampler
}

func (l *Load) newGroup(spec workload.Sites) *group {
	g := &group{
		Sites: spec, curve: newCurve(spec.Pick, len(l.ranks)),
		path: uploader.Path{BytesPerS: spec.Link.Kbit * 1000 / 8, RTT: spec.Link.RTT + spec.Link.Jitter},
	}
	g.scoreBytes = l.header.ValidationShape().Values()
	if g.stripes = 1; spec.Backlog > 0 || spec.Rate*float64(l.frameBytes()) > g.path.BytesPerS/2 {
		g.stripes = g.path.Stripes()
	}
	for _, e := range l.w.Events {
		if l.w.OnSites(e) && string(e.Target) == spec.Name {
			g.events = append(g.events, e)
			if e.Do == workload.Rollback {
				g.memory = max(g.memory, e.Age)
			}
		}
	}
	return g
}

// limited is true if the sites' link limits them in any way.
func (g *group) limited() bool { return g.Link != workload.Link{} }

func (g *group) closedLoop() bool { return math.IsInf(g.Rate, 1) }

// repeats says whether the sites ever send an upload again.
func (g *group) repeats() bool { return g.Resend > 0 || g.memory > 0 }

// sockets is how many connections one of the sites keeps open, apart from that for its repeats.
func (g *group) sockets() (n int) {
	for _, needed := range []bool{
		g.Rate > 0 || g.Backlog > 0,
		g.stripes > 1,
		g.Reads > 0 || g.limited() || g.scoreBytes > 0 || g.Pick.Order == workload.Assigned,
	} {
		if needed {
			n++
		}
	}
	return n
}

// sampler chooses one upload at random from each run of stride, before anything is known of its fate.
type sampler struct {
	stride int
	seen   atomic.Uint64
}

// weight returns how many uploads the next one stands for; 0 if it is not chosen.
func (s *sampler) weight() int {
	n, stride := s.seen.Add(1)-1, uint64(s.stride)
	if rand.NewPCG(n/stride, stride).Uint64()%stride == n%stride {
		return s.stride
	}
	return 0
}

// planSamples finds the busiest shard, and samples it and every group densely enough for a 99th percentile.
func (l *Load) planSamples() {
	load := make([]float64, len(l.ranks))
	for _, g := range l.groups {
		rate := g.Rate
		if g.closedLoop() {
			rate = 1000
			if g.path.BytesPerS > 0 {
				rate = min(rate, g.path.BytesPerS/float64(l.frameBytes()))
			}
		}
		each := rate*l.w.Duration.Seconds() + float64(g.Backlog)
		g.expected = each * float64(len(g.sites))
		g.spread(load, each, l.ranks)
	}
	for shard := range load {
		if load[shard] > load[l.hot] {
			l.hot = uint32(shard)
		}
	}
	wanted := min(max(200, 100*l.w.Duration.Seconds()), 2000)
	stride := func(expected float64) int { return int(min(max(1, expected/wanted), maxStride)) }
	for _, g := range l.groups {
		g.cold.stride = stride(g.expected)
		g.hot.stride = min(g.cold.stride, stride(load[l.hot]))
	}
}

// maxStride keeps the share of uploads that are followed above 1%, even with an unfinished run in each sampler.
const maxStride = 96

// spread adds to each shard's load its share of so many uploads by each site.
func (g *group) spread(load []float64, each float64, ranks []uint32) {
	all, shards := each*float64(len(g.sites)), float64(len(load))
	switch g.Pick.Order {
	case workload.Assigned:
		for _, s := range g.sites {
			assigned := *s.assigned.Load()
			for _, shard := range assigned {
				load[shard] += each / float64(len(assigned))
			}
		}
	case workload.Zipf:
		below := 0.0
		for rank, upTo := range g.curve {
			load[ranks[rank]] += all * (upTo - below)
			below = upTo
		}
	case workload.Sequential:
		for shard := range load {
			load[shard] += float64(len(g.sites)) * math.Ceil(max(0, each-float64(shard))/shards)
		}
	case workload.Uniform:
		for shard := range load {
			load[shard] += all / shards
		}
	}
}
