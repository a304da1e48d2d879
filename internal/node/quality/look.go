package quality

import (
	"context"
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
// Finding nothing there does not clear it: see uphold.
const (
	screeningPeers = 3
	closePeers     = 7
	closeUploads   = 8
	// A look ends after mostDisputes uploads that the site's fellows bear out. They are the dearest to compare,
	// and every clinic may have them.
	mostDisputes = 2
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
	// screened is the shard that the site's last look screened, until this one has screened another.
	screened uint32

	// uploads has the payloads that the look has read, thinned.
	uploads map[wire.Digest]matrix
	// read counts the payloads that the look has asked for.
	read int
	// failedReads counts the times that some of them could not be had.
	failedReads int
	// namedIsLive is true once the upload that showed the known fault has been sampled.
	// acquitted is true if a comparison that could have found that fault again has not.
	namedIsLive, acquitted bool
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
		c, sample, ok := l.screenAny(ctx)
		l.screened = sample.Shard
		if ok && c.doubtful && len(sample.Peers) == screeningPeers { // broken peers may be hiding a fault
			c, sample, ok = l.screen(ctx, l.samples([]uint32{sample.Shard}, 1, closePeers))
		}
		if !ok || len(c.faults(screening)) == 0 {
			return verdict{ratio: c.reliableRatio(), settled: ok && !c.doubtful}
		}
		first = append(first, sample.Shard)
	}
	v := l.lookClosely(ctx, l.samples(first, closeUploads, closePeers))
	if l.known.Accuses() {
		return l.uphold(ctx, v)
	}
	return v
}

// uphold keeps a site's warning for as long as uploads of the models that earned it are live. A later score, an inherited
// one or a new validation set leaves those uploads in the consensus, and only makes them harder to judge.
func (l *look) uphold(ctx context.Context, v verdict) verdict {
	fault := l.known
	if l.acquitted && fault.FirstRevision == fault.LastRevision {
		return v
	}
	live := true
	var recent []uint32
	view(l.source, l.exchange, func(e *exchange.Exchange) {
		live, recent = e.HasSuspectUploads(l.site, &fault), e.RecentShards(l.site)
		if live && fault.Kind == wire.WarnOffset { // it says only that the site is far from other hospitals, so it goes with them
			live = !e.IsWithoutHospitals(l.site, fault.Shard)
		}
	})
	if !live {
		return v
	}
	first, last := fault.FirstRevision, fault.LastRevision
	if v.fault.Accuses() {
		first, last = min(first, v.fault.Revision), max(last, v.fault.Revision)
		// What is found with no predictions to go by says less than the warning does.
		if !l.namedIsLive && (basis(v.fault.Basis) != basisNone || v.fault.Kind == fault.Kind) {
			fault = v.fault
		}
	}
	// The site's latest model may have the fault too, and can be judged only until the next one is scored.
	for _, sample := range l.samples(recent, 1, closePeers) {
		if sample.Own.Revision <= last {
			continue
		}
		if c, ok := l.compare(ctx, &sample); ok && len(c.faults(severalUploads)) > 0 && !l.fellowsBearOut(ctx, &sample) {
			last = sample.Own.Revision
		}
	}
	fault.FirstRevision, fault.LastRevision = first, last
	if !sameUpload(fault, v.fault) {
		v.ratio = 0
	}
	return verdict{fault: fault, ratio: v.ratio, settled: true}
}

func sameUpload(a, b exchange.Fault) bool { return a.Shard == b.Shard && a.Version == b.Version }

// couldFind says whether a comparison is as telling as the one that found a fault.
func (c *comparison) couldFind(f *exchange.Fault) bool {
	switch {
	case f.Kind == wire.WarnOffset:
		return c.hasOffset
	case f.Kind == wire.WarnFarFromOthers && f.InOneClass:
		return slices.Contains(c.placesJudged, int(f.Class))
	case c.mayBeBehind && f.Kind == wire.WarnCannotBeJudged:
		return false
	case f.OnEarlierSet && basis(f.Basis) != basisNone:
		return false // predictions for the new set may have been made to match the fault
	case c.basis != basis(f.Basis) && f.Kind != wire.WarnCannotBeJudged && (basis(f.Basis) == basisInherited || basis(f.Basis) == basisNeverScored):
		return false // so may a late score, while the uploads keep the weights that they inherited
	case c.basis != basis(f.Basis) && c.basis != basisSameModels:
		return false
	case f.InOneClass || f.Kind == wire.WarnWildValues:
		return c.byClass[f.Class].ratio != 0 && !slices.Contains(c.withoutPeers, int(f.Class))
	}
	return true
}

// screenAny screens one of the site's uploads. If the first cannot be compared, it tries a second and a third.
// It takes those only then, since a sample tests the predictions of all its parties under the state's lock.
func (l *look) screenAny(ctx context.Context) (c comparison, of exchange.Sample, ok bool) {
	const tries = 3
	first := l.samples(nil, 1, screeningPeers)
	if len(first) == 0 {
		return c, of, false
	}
	shard := first[0].Shard
	isRepeat := !l.latestFirst && shard == l.screened // one sound upload must not stand for the site twice running
	if !isRepeat {
		if c, of, ok = l.screen(ctx, first); ok {
			return c, of, true
		}
	}
	others := slices.DeleteFunc(l.samples([]uint32{shard}, tries, screeningPeers), func(s exchange.Sample) bool { return s.Shard == shard })
	if isRepeat {
		others = slices.Insert(others, min(1, len(others)), first...)
	}
	return l.screen(ctx, others)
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
	var groups []*group
	// A dispute is the verdict only if nothing accuses the site itself.
	var disputes []exchange.Fault
	for i := 0; i < len(samples) && len(disputes) < mostDisputes; i++ {
		sample := &samples[i]
		failedBefore := l.failedReads
		c, ok := l.compare(ctx, sample)
		if ok && len(c.faults(screening)) > 0 {
			c.borneOutByFellows = l.fellowsBearOut(ctx, sample)
		}
		showedFault := l.known.Kind != "" && sample.Shard == l.known.Shard && sample.Own.Version == l.known.Version
		l.namedIsLive = l.namedIsLive || showedFault
		failed := l.failedReads > failedBefore
		if failed && l.known.Kind != "" {
			return verdict{fault: l.known} // a payload that cannot be had clears nobody
		}
		if failed || !ok {
			continue
		}
		suspicions := c.faults(screening)
		var found verdict
		showsItAgain := showedFault && slices.ContainsFunc(suspicions, func(f exchange.Fault) bool { return f.Kind == l.known.Kind })
		if showedFault && !showsItAgain {
			l.acquitted = c.couldFind(&l.known)
		}
		if showsItAgain {
			// A warning stands on less evidence than it took, so that it does not come and go.
			found = verdict{fault: l.known, settled: true}
		} else if faults := c.faults(oneUpload); len(faults) > 0 {
			found = verdict{fault: placed(faults[0], sample, c.basis), ratio: c.overall.ratio, settled: true}
		}
		if found.fault.Accuses() {
			return found
		}
		if found.fault.Kind != "" {
			disputes = append(disputes, found.fault)
			continue
		}

		at := slices.IndexFunc(groups, func(g *group) bool {
			return g.comparisons[0].basis == c.basis && g.comparisons[0].borneOutByFellows == c.borneOutByFellows
		})
		if at < 0 {
			at = len(groups)
			groups = append(groups, new(group))
		}
		g := groups[at]
		g.comparisons = append(g.comparisons, c)
		if g.suspect == nil && len(suspicions) > 0 {
			g.suspect = sample
		}
	}

	var v verdict
	slices.SortStableFunc(groups, func(a, b *group) int { return int(b.comparisons[0].basis - a.comparisons[0].basis) }) // the best first
	for _, g := range groups {
		pooled := pool(g.comparisons)
		v.settled = v.settled || !pooled.doubtful
		v.ratio = max(v.ratio, pooled.reliableRatio())
		faults := pooled.faults(severalUploads)
		if len(faults) == 0 || pooled.uploads == 1 || g.suspect == nil {
			continue
		}
		fault := placed(faults[0], g.suspect, pooled.basis)
		if fault.Accuses() {
			return verdict{fault: fault, ratio: pooled.overall.ratio, settled: true}
		}
		disputes = append(disputes, fault)
	}
	if len(disputes) > 0 {
		return verdict{fault: disputes[0], settled: true}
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

func placed(fault exchange.Fault, in *exchange.Sample, b basis) exchange.Fault {
	fault.Shard = in.Shard
	fault.Version = in.Own.Version
	fault.Revision = in.Own.Revision
	fault.FirstRevision, fault.LastRevision = fault.Revision, fault.Revision
	fault.Basis = uint8(b)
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
//
// In a class that too few of the peers answer, such as one that only clinics know, the fellows take their place.
func (l *look) compare(ctx context.Context, sample *exchange.Sample) (c comparison, ok bool) {
	c, ok = compare(l.parties(ctx, sample, sample.Peers))
	unjudged := classesWithoutPeers(sample)
	c.withoutPeers = unjudged
	if ok && c.basis == basisOwnModel && !sample.Own.Hospital && len(c.faults(screening)) > 0 {
		c.mayBeBehind = !c.unlikeItsModel && !l.fellowsFindFault(ctx, sample)
	}
	if len(unjudged) == 0 || len(sample.Fellows) < fewestPeers {
		return c, ok
	}
	amongFellows, okAmongFellows := compare(l.parties(ctx, sample, sample.Fellows))
	if !ok {
		return amongFellows, okAmongFellows
	}
	if okAmongFellows && amongFellows.misfit.evidence > c.misfit.evidence && amongFellows.misfit.involves(unjudged) {
		c.misfit = amongFellows.misfit
	}
	for _, class := range amongFellows.placesJudged {
		if slices.Contains(unjudged, class) {
			c.placesJudged = append(c.placesJudged, class)
		}
	}
	if okAmongFellows && amongFellows.basis >= c.basis && c.basis != basisNone {
		c.doubtful = c.doubtful || amongFellows.doubtful
		c.withoutPeers = nil
		for _, class := range unjudged {
			c.byClass[class] = amongFellows.byClass[class]
		}
	}
	return c, true
}

// fellowsFindFault says whether an upload is too far from its fellows' too, where those are from their scored models.
func (l *look) fellowsFindFault(ctx context.Context, sample *exchange.Sample) bool {
	if len(sample.Fellows) < fewestPeers {
		return false
	}
	c, ok := compare(l.parties(ctx, sample, sample.Fellows))
	return ok && c.basis == basisSameModels && len(c.faults(severalUploads)) > 0
}

// classesWithoutPeers lists the classes that a sample's own upload answers, and too few of its peers do.
func classesWithoutPeers(sample *exchange.Sample) (classes []int) {
	for class, code := range sample.Own.Positives {
		answering := 0
		for _, peer := range sample.Peers {
			if canJudge(&peer, class) {
				answering++
			}
		}
		if code != 0 && answering < fewestPeers {
			classes = append(classes, class)
		}
	}
	return classes
}

// canJudge is false for a peer that abstains from a class, and for a hospital that may have yielded it.
func canJudge(peer *exchange.Sampled, class int) bool {
	mayHaveYielded := peer.Hospital && peer.Positives[class] == wire.OnePositiveCode
	return peer.Positives[class] != 0 && !mayHaveYielded
}

// fellowsBearOut says whether an upload that is at odds with its peers agrees with its fellows, and most of those are at
// odds with the peers too. Without the second test, very weak fellows would bear out anything.
//
// Nothing then says which group is right. A hospital needs only one fellow for that, and a clinic needs two.
func (l *look) fellowsBearOut(ctx context.Context, sample *exchange.Sample) bool {
	fellows := sample.Fellows
	if sample.Own.Hospital {
		fellows = slices.Repeat(fellows, fewestPeers) // compare would not go by a single one
	}
	if len(fellows) < fewestPeers {
		return false
	}
	c, ok := compare(l.parties(ctx, sample, fellows))
	if !ok || len(c.faults(screening)) > 0 {
		return false
	}
	otherKind := slices.DeleteFunc(slices.Clone(sample.Peers), func(p exchange.Sampled) bool { return p.Hospital == sample.Own.Hospital })
	atOdds := 0
	for _, fellow := range fellows {
		c, ok := compare(l.parties(ctx, &exchange.Sample{Shard: sample.Shard, Own: fellow}, otherKind[:min(len(otherKind), screeningPeers)]))
		if ok && len(c.faults(screening)) > 0 {
			atOdds++
		}
	}
	return 2*atOdds > len(fellows)
}

// parties gives the sides of a comparison of a sample's own upload with others. It reads the payloads that the look
// has not read yet. If it cannot, the parties have nothing to compare.
func (l *look) parties(ctx context.Context, sample *exchange.Sample, others []exchange.Sampled) (own *party, peers []*party) {
	all := append([]exchange.Sampled{sample.Own}, others...)
	var unread []wire.Digest
	for _, s := range all {
		if _, known := l.uploads[s.Digest]; !known {
			unread = append(unread, s.Digest)
		}
	}
	if err := l.readUploads(ctx, sample.Shard, unread); err != nil {
		l.failedReads++
		return &party{Sampled: sample.Own, upload: matrix{classes: l.shape.Classes}}, nil
	}
	for _, s := range all {
		peers = append(peers, &party{Sampled: s, upload: l.uploads[s.Digest]})
	}
	return peers[0], peers[1:]
}

func (l *look) readUploads(ctx context.Context, shard uint32, digests []wire.Digest) error {
	if len(digests) == 0 {
		return nil
	}
	if l.uploads == nil {
		l.uploads = map[wire.Digest]matrix{}
	}
	l.read += len(digests)
	classes := l.shape.Classes
	return l.source.Contents(ctx, shard, digests, func(i int, content wire.Content) {
		upload := matrix{content.Widened(l.shape).Values(classes), classes}.thinned(mostItems(classes))
		upload.values = slices.Clone(upload.values) // the content is valid only during this call
		l.uploads[digests[i]] = upload
	})
}
