package quality

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// A look at a site has two stages. Nearly every look ends after the first, which is why looks are cheap.
//
//  1. One upload is screened against screeningPeers peers, or more if those leave a doubt. If nothing seems odd,
//     the look is over.
//  2. Up to closeUploads uploads are each compared with up to closePeers peers. The look ends with a fault as soon as
//     one upload shows it plainly, and otherwise the uploads are judged together.
//
// A site that has a fault goes straight to the second stage, and begins with the upload that showed it.
const (
	screeningPeers = 3
	closePeers     = 7
	closeUploads   = 8
)

// A look is one examination of one site.
type look struct {
	source   Source
	exchange *exchange.Exchange
	shape    wire.Shape
	site     uint32
	// latestFirst says to begin with the site's latest upload, and not with one at random.
	latestFirst bool
	known       exchange.Fault

	// read counts the payloads that the look has asked for.
	read int
	// failed is true if some of them could not be had.
	failed bool
}

// A verdict is what a look has found.
type verdict struct {
	fault exchange.Fault
	// ratio is the site's disagreement, or 0 if it could not be measured well.
	ratio float64
	// settled is false if no upload had enough peers that agree with each other.
	settled bool
}

func (l *look) run(ctx context.Context) verdict {
	var first []uint32
	if l.known.Kind != "" {
		first = append(first, l.known.Shard)
	} else {
		// The first upload may be alone on its shard, so a second and a third are at hand.
		const tries = 3
		samples := l.samples(nil, tries, screeningPeers)
		c, sample, ok := l.screen(ctx, samples)
		if ok && c.doubtful && len(sample.Peers) == screeningPeers { // broken peers may be hiding a fault
			c, sample, ok = l.screen(ctx, l.samples([]uint32{sample.Shard}, 1, closePeers))
		}
		if !ok || len(c.faults(screening)) == 0 {
			return verdict{ratio: c.reliableRatio(), settled: ok && !c.doubtful}
		}
		first = append(first, sample.Shard)
	}
	return l.lookClosely(ctx, l.samples(first, closeUploads, closePeers))
}

// screen compares the first of the samples that can be compared.
func (l *look) screen(ctx context.Context, samples []exchange.Sample) (c comparison, of exchange.Sample, ok bool) {
	for _, sample := range samples {
		if c, ok := l.compare(ctx, &sample); ok {
			return c, sample, true
		}
	}
	return comparison{}, exchange.Sample{}, false
}

func (l *look) lookClosely(ctx context.Context, samples []exchange.Sample) verdict {
	type group struct {
		comparisons []comparison
		// suspect is the upload to name if the group as a whole has a fault.
		suspect *exchange.Sample
	}
	groups := map[basis]*group{}
	for i := range samples {
		sample := &samples[i]
		c, ok := l.compare(ctx, sample)
		showedFault := l.known.Kind != "" && sample.Shard == l.known.Shard && sample.Own.Version == l.known.Version
		if l.failed && l.known.Kind != "" {
			return verdict{fault: l.known} // a payload that cannot be had clears nobody
		}
		if !ok {
			continue
		}
		// A warning stands on less evidence than it took, so that it does not come and go.
		suspicions := c.faults(screening)
		if showedFault && slices.ContainsFunc(suspicions, func(f exchange.Fault) bool { return f.Kind == l.known.Kind }) {
			return verdict{fault: l.known, settled: true}
		}
		if faults := c.faults(oneUpload); len(faults) > 0 {
			return verdict{fault: placed(faults[0], sample), ratio: c.overall.ratio, settled: true}
		}
		if groups[c.basis] == nil {
			groups[c.basis] = new(group)
		}
		g := groups[c.basis]
		g.comparisons = append(g.comparisons, c)
		if g.suspect == nil && len(suspicions) > 0 {
			g.suspect = sample
		}
	}

	var v verdict
	for _, b := range slices.Backward(slices.Sorted(maps.Keys(groups))) { // the best basis first
		g := groups[b]
		pooled := pool(g.comparisons)
		v.settled = v.settled || !pooled.doubtful
		v.ratio = max(v.ratio, pooled.reliableRatio())
		if faults := pooled.faults(severalUploads); len(faults) > 0 && pooled.uploads > 1 && g.suspect != nil {
			return verdict{fault: placed(faults[0], g.suspect), ratio: pooled.overall.ratio, settled: true}
		}
	}
	return v
}

// reliableRatio is 0 unless the ratio compares like with like.
func (c *comparison) reliableRatio() float64 {
	if c.basis != basisSameModels {
		return 0
	}
	return c.overall.ratio
}

func placed(fault exchange.Fault, in *exchange.Sample) exchange.Fault {
	fault.Shard = in.Shard
	fault.Version = in.Own.Version
	fault.Revision = in.Own.Revision
	return fault
}

// samples picks so many of the site's live uploads that have peers: those of the first shards, and then by turns its
// latest ones and ones at random. The latest show a new fault soonest. The random ones cannot be foreseen by a liar.
func (l *look) samples(first []uint32, uploads, peers int) []exchange.Sample {
	var samples []exchange.Sample
	view(l.source, l.exchange, func(e *exchange.Exchange) {
		var tried []uint32
		try := func(shard uint32) {
			if len(samples) == uploads || slices.Contains(tried, shard) {
				return
			}
			tried = append(tried, shard)
			if sample, live := e.Sample(l.site, shard, peers); live && len(sample.Peers) > 0 {
				samples = append(samples, sample)
			}
		}
		tryAtRandom := func() {
			if len(samples) == uploads {
				return
			}
			if shard, found := e.NextShardOf(l.site, rand.Uint32N(e.Shards)); found {
				try(shard)
			}
		}
		for _, shard := range first {
			try(shard)
		}
		recent := e.RecentShards(l.site)
		if !l.latestFirst {
			rand.Shuffle(len(recent), func(i, j int) { recent[i], recent[j] = recent[j], recent[i] })
			tryAtRandom()
		}
		for _, shard := range recent {
			try(shard)
			tryAtRandom()
		}
	})
	return samples
}

// compare reads the payloads of a sample, and compares them. ok is false if that tells us nothing.
func (l *look) compare(ctx context.Context, sample *exchange.Sample) (c comparison, ok bool) {
	parties := []*party{{Sampled: sample.Own}}
	digests := []wire.Digest{sample.Own.Digest}
	for _, peer := range sample.Peers {
		parties = append(parties, &party{Sampled: peer})
		digests = append(digests, peer.Digest)
	}
	l.read += len(digests)
	classes := l.shape.Classes
	err := l.source.Contents(ctx, sample.Shard, digests, func(i int, content wire.Content) {
		upload := matrix{content.Values(classes), classes}.thinned(mostItems(classes))
		upload.values = slices.Clone(upload.values) // the content is valid only during this call
		parties[i].upload = upload
	})
	if err != nil {
		l.failed = true
		return comparison{}, false
	}
	return compare(parties[0], parties[1:])
}
